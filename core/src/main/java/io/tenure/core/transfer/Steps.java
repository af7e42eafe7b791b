package io.tenure.core.transfer;

import io.tenure.core.ownership.Owners;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.ListChain;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Commits the steps that hosts make on an object, with all the checks of a write. Each rewrites the
 * whole body, so those that wait for one object share a commit.
 */
final class Steps {
  private final Scheduler scheduler;
  private final ConfigView configView;
  private final ClosableSessions sessions;
  private final SeatRecords records;
  private final Owners owners;

  /** The places that have a turn under way, each with the steps for its next. */
  private final Map<Place, List<Waiting<?>>> lines = new HashMap<>();

  private Listener listener = (_, _, _) -> {};

  /** Told of an envelope that has just been committed or confirmed. */
  interface Listener {
    void saw(Place place, Envelope envelope, EraFence fence);
  }

  private static final class Waiting<T> {
    final Async<T> result = new Async<>();
    private final EraFence fence;
    private final Function<Draft, T> step;
    private Async<T> outcome = new Async<>();

    Waiting(EraFence fence, Function<Draft, T> step) {
      this.fence = fence;
      this.step = step;
    }

    void makeOn(Draft draft) {
      outcome =
          Async.attempt(
              () -> {
                fence.check();
                return Async.of(step.apply(draft));
              });
    }

    void answer() {
      outcome.forwardTo(result);
    }
  }

  Steps(
      Scheduler scheduler,
      ConfigView configView,
      ClosableSessions sessions,
      SeatRecords records,
      Owners owners) {
    this.scheduler = scheduler;
    this.configView = configView;
    this.sessions = sessions;
    this.records = records;
    this.owners = owners;
  }

  void onMade(Listener next) {
    listener = next;
  }

  /** Whether the seat is retired, and its own cluster has yet to hand all its records over. */
  static boolean mayStillOwn(ConfigView configView, int table, int seat) {
    return configView.seat(seat).getRemovedVersion() != 0
        && configView.unfinished(configView.chain(table, seat)).stream()
            .anyMatch(list -> list.getHolderSince() == 0 && !list.getAbandoned());
  }

  /** False once the record is for good another cluster's business. */
  boolean mayServe(Place place) {
    ListChain chain = configView.findChain(place.served().table(), place.seat());
    return chain == null
        || configView.isOurs(ConfigView.holder(ConfigView.current(chain)))
        || hasOwnersHere(place);
  }

  /** The step's value or refusal, once what it saw and did is certain. */
  <T> Async<T> make(Place place, EraFence fence, Function<Draft, T> step) {
    var waiting = new Waiting<>(fence, step);
    List<Waiting<?>> line = lines.get(place);
    if (line == null) {
      lines.put(place, new ArrayList<>());
      makeAll(place, List.of(waiting));
    } else {
      line.add(waiting);
    }
    return waiting.result;
  }

  /**
   * A turn on the true record. While an object of a retired cluster has its owner, that is the one
   * which the owner writes to: the heir gets it only after the last save, which may wait for this.
   */
  <T> Async<T> enter(Place place, Function<SeatRecord, Async<T>> work) {
    Supplier<Async<T>> atHolder =
        () ->
            records.enter(
                place.served(),
                place.seat(),
                place.id(),
                new Access.Step(EraFence.begin(configView)),
                work);
    if (!hasOwnersHere(place)) {
      return Async.attempt(atHolder);
    }
    var entered = new Async<Done>();
    Function<SeatRecord, Async<T>> ifOwned =
        record -> {
          if (!record.head().getOwned() || sessions.live(record.head().getSession()) == null) {
            throw Refusals.superseded();
          }
          entered.complete(Done.DONE);
          return Custody.secureIfShort(record).then(_ -> work.apply(record));
        };
    return Async.attempt(
            () ->
                records.enter(place.served(), place.seat(), place.id(), Access.Owner.SAVE, ifOwned))
        .recover(refusal -> entered.isDone() ? Async.refused(refusal) : atHolder.get());
  }

  private boolean hasOwnersHere(Place place) {
    return configView.findChain(place.served().table(), place.seat()) != null
        && configView.isOurs(place.seat())
        && mayStillOwn(configView, place.served().table(), place.seat());
  }

  private void makeAll(Place place, List<Waiting<?>> steps) {
    enter(place, record -> commit(new Draft(record), steps))
        .whenDone(
            _ -> finish(place, () -> steps.forEach(Waiting::answer)),
            refusal -> finish(place, () -> steps.forEach(each -> each.result.refuse(refusal))));
  }

  private Async<Done> commit(Draft draft, List<Waiting<?>> steps) {
    var fence = EraFence.begin(configView);
    steps.forEach(step -> step.makeOn(draft));
    return draft
        .commit()
        .map(
            done -> {
              if (draft.hasNewMail()) {
                owners.tellMail(draft.record);
              }
              listener.saw(Place.of(draft.record), draft.envelope.build(), fence);
              return done;
            });
  }

  private void finish(Place place, Runnable answer) {
    answer.run();
    scheduler.soon(
        () -> {
          List<Waiting<?>> next = Objects.requireNonNull(lines.remove(place));
          if (!next.isEmpty()) {
            lines.put(place, new ArrayList<>());
            makeAll(place, next);
          }
        });
  }
}
