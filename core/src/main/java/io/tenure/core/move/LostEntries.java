package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Peek;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;

/**
 * Finds an object whose directory entry may have been lost. Were the name taken for a new one, the
 * object would live twice. So the seats from before the loss are asked first: each keeps a record
 * of every name that has been there.
 */
public final class LostEntries implements Directory.Finder {
  private final ConfigView configView;
  private final Survey survey;

  public LostEntries(ConfigView configView, Survey survey) {
    this.configView = configView;
    this.survey = survey;
  }

  @Override
  public Async<Integer> find(int table, String id, long lostInVersion) {
    return survey
        .ask(table, id, Peek.getDefaultInstance())
        .map(
            sightings -> {
              List<Survey.Sighting> earlier =
                  sightings.all().stream()
                      .filter(
                          each -> configView.seat(each.seat()).getJoinedVersion() < lostInVersion)
                      .toList();
              return new Survey.Sightings(earlier)
                  .latest()
                  .map(Survey.Sighting::seat)
                  .orElseGet(() -> whereItMayHaveBeen(table, id, earlier));
            });
  }

  /** If a seat's record may have gone too, nothing can tell a new name from a lost one. */
  private int whereItMayHaveBeen(int table, String id, List<Survey.Sighting> blanks) {
    int seat = 0;
    for (Survey.Sighting blank : blanks) {
      if (blank.refusal() != null) {
        // Nothing says that the name was ever in use, let alone stranded there.
        throw blank.refusal().code() != ErrorCode.STRANDED
            ? blank.refusal()
            : Refusals.unavailable(
                ("the name's directory entry may have been lost, and cluster %s, which may have the"
                        + " object, is retired and dark; bring it back, or abandon it")
                    .formatted(configView.seat(blank.seat()).getCluster()));
      }
      if (configView.losses().mayHaveTaken(table, blank.seat(), id)) {
        seat = Math.max(seat, blank.seat());
      }
    }
    return seat;
  }
}
