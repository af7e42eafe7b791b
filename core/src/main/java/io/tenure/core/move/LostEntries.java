package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Peek;
import java.util.List;

/**
 * Finds an object whose directory entry may have been lost with its only copy. Were the name taken
 * for a new one, the object would live twice. So the seats from before the loss are asked first:
 * each keeps a record of every name that has been there.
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

  /** If the name's own shard went too, nothing can tell a new name from a lost one. */
  private int whereItMayHaveBeen(int table, String id, List<Survey.Sighting> blanks) {
    int seat = 0;
    for (Survey.Sighting blank : blanks) {
      if (blank.refusal() != null) {
        throw blank.refusal();
      }
      if (configView.losses().ofOnlyCopy(table, blank.seat(), id) != null) {
        seat = Math.max(seat, blank.seat());
      }
    }
    return seat;
  }
}
