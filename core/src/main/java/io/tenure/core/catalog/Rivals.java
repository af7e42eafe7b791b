package io.tenure.core.catalog;

import io.tenure.core.move.Survey;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Peek;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows an operator what a recovery has left of an id beside its one object: states that were set
 * aside, and second objects that a release before 0.5.1 made. It neither claims nor moves any.
 */
public record Rivals(ConfigView configView, Survey survey) {
  /** One state of the id. Unless it is set aside, claims are granted it. */
  public record Rival(boolean setAside, ObjectInfo object) {}

  /** Every state of the id, unless it has just one, which is held. */
  public record Found(List<Rival> rivals) {}

  /** Refused unless every seat answers. */
  public Async<Found> of(String className, String id, boolean states) {
    Refusals.checkId(id);
    configView.requireNoRewriting();
    int table = configView.objectClass(className).getTable();
    Peek peek = Peek.newBuilder().setState(states).build();
    // An object that moves during one survey shows at both ends, but leaves the first for good.
    return askAll(table, id, Peek.getDefaultInstance())
        .then(
            earlier ->
                askAll(table, id, peek).map(later -> found(table, id, states, earlier, later)));
  }

  private Async<List<Survey.Sighting>> askAll(int table, String id, Peek peek) {
    return survey
        .ask(table, id, peek)
        .map(
            sightings -> {
              for (Survey.Sighting each : sightings.all()) {
                if (each.refusal() != null) {
                  throw Refusals.unavailable(
                      "every cluster must answer: " + each.refusal().reason());
                }
              }
              return sightings.all();
            });
  }

  private Found found(
      int table,
      String id,
      boolean states,
      List<Survey.Sighting> earlier,
      List<Survey.Sighting> later) {
    var rivals = new ArrayList<Rival>();
    for (Survey.Sighting each : later) {
      if (each.head().hasSetAside()) {
        Head aside = each.head().getSetAside().toBuilder().setKind(Head.Kind.HELD).build();
        rivals.add(new Rival(true, describe(table, id, states, each, aside)));
      } else if (holds(id, each.head()) && wasThere(each, earlier)) {
        rivals.add(new Rival(false, describe(table, id, states, each, each.head())));
      }
    }
    boolean isSound = rivals.size() == 1 && !rivals.getFirst().setAside();
    return new Found(isSound ? List.of() : rivals);
  }

  /** A name can be made again over its tombstone. A minted id has one at each seat of its trail. */
  private boolean holds(String id, Head head) {
    return head.getKind() == Head.Kind.HELD
        || (head.getKind() == Head.Kind.DELETED && configView.minted(id).isEmpty());
  }

  private static boolean wasThere(Survey.Sighting now, List<Survey.Sighting> earlier) {
    return earlier.stream()
        .filter(each -> each.seat() == now.seat())
        .anyMatch(each -> each.head().getGeneration() == now.head().getGeneration());
  }

  private ObjectInfo describe(int table, String id, boolean state, Survey.Sighting at, Head head) {
    int holder = ConfigView.holder(ConfigView.current(configView.chain(table, at.seat())));
    return ObjectInfo.of(
        id,
        configView.seat(holder).getCluster(),
        head,
        at.head().getOwned() ? at.answer().getOwnerLabel() : null,
        state ? at.answer().getBody() : null,
        null);
  }
}
