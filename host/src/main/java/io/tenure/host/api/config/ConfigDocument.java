package io.tenure.host.api.config;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.Seats;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.PastChange;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of the configuration. Before the first there is version 0, with no clusters.
 *
 * @param timestamp in UTC, always of the same length, so that text order is time order
 * @param summary what changed
 * @param effects only in the answer to a change
 */
public record ConfigDocument(
    long version,
    String timestamp,
    String comment,
    List<String> clusters,
    boolean settled,
    String author,
    String summary,
    @Nullable Effects effects) {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

  /**
   * What a change does, or in a dry run would do.
   *
   * @param handovers how many lists it replaces
   * @param stranded what it puts out of reach, in words
   * @param lost what it gives up for good, in words
   */
  public record Effects(boolean dryRun, int handovers, List<String> stranded, List<String> lost) {}

  /** The latest versions, oldest first. */
  public record History(List<ConfigDocument> versions) {}

  static ConfigDocument of(Configuration configuration, boolean settled) {
    return of(configuration, latest(configuration), settled, null);
  }

  static ConfigDocument of(ChangeOutcome outcome, boolean dryRun, boolean settled) {
    var effects = new Effects(dryRun, outcome.listsChanged(), outcome.stranded(), outcome.lost());
    return of(outcome.configuration(), latest(outcome.configuration()), settled, effects);
  }

  static History history(Configuration configuration, boolean settled) {
    long version = configuration.getVersion();
    return new History(
        configuration.getHistoryList().stream()
            .map(past -> of(configuration, past, settled || past.getVersion() < version, null))
            .toList());
  }

  private static PastChange latest(Configuration configuration) {
    List<PastChange> history = configuration.getHistoryList();
    return history.isEmpty() ? PastChange.getDefaultInstance() : history.getLast();
  }

  private static ConfigDocument of(
      Configuration configuration, PastChange change, boolean settled, @Nullable Effects effects) {
    return new ConfigDocument(
        change.getVersion(),
        TIME.format(Instant.ofEpochMilli(change.getTimestampMs())),
        change.getComment(),
        Seats.names(Seats.joinedIn(configuration, change.getVersion())),
        settled,
        change.getAuthor(),
        change.getSummary(),
        effects);
  }
}
