package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.move.Arrivals;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.session.Sessions;
import io.tenure.core.wire.Errand;
import io.tenure.core.wire.ErrandAnswer;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Finishes, a little later, what a call left behind: has a moved object collected, and removes a
 * deleted minted id from every seat that it visited. What does not fit or keeps failing is found
 * again by the {@link Housekeeper}.
 */
public final class LooseEnds {
  /** Long enough that a mint sent before this one, by the same session, has arrived or given up. */
  private static final long DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int MAX_QUEUED = 500_000;
  private static final int MAX_AT_ONCE = 1024;
  private static final int MAX_TRIES = 5;

  private final Ports ports;
  private final Atlas atlas;
  private final Courier courier;
  private final Sessions sessions;
  private final SeatRecords records;
  private final Arrivals arrivals;
  private final ArrayDeque<End> queue = new ArrayDeque<>();
  private int running;
  private boolean timerSet;

  private record End(Desk desk, int seat, String id, long dueNanos, int tries) {}

  public LooseEnds(
      Ports ports,
      Atlas atlas,
      Courier courier,
      Sessions sessions,
      SeatRecords records,
      Arrivals arrivals) {
    this.ports = ports;
    this.atlas = atlas;
    this.courier = courier;
    this.sessions = sessions;
    this.records = records;
    this.arrivals = arrivals;
    records.onChange(record -> note(record.desk(), record.seat(), record.id(), record.head()));
    courier.serve(Errand.KindCase.FORGET, this::forget);
  }

  void note(Desk desk, int seat, String id, Head head) {
    if (head.getCarrying() != Head.Kind.NONE || isForgettable(id, head)) {
      enqueue(desk, seat, id, 0);
    }
  }

  private boolean isForgettable(String id, Head head) {
    return head.getKind() == Head.Kind.DELETED && !head.getLost() && atlas.minted(id).isPresent();
  }

  private void enqueue(Desk desk, int seat, String id, int tries) {
    if (queue.size() < MAX_QUEUED && tries < MAX_TRIES && desk.serving()) {
      queue.add(new End(desk, seat, id, ports.scheduler().nowNanos() + DELAY_NANOS, tries));
      setTimer();
    }
  }

  private void setTimer() {
    if (!timerSet && running < MAX_AT_ONCE && !queue.isEmpty()) {
      timerSet = true;
      long delayNanos = queue.element().dueNanos() - ports.scheduler().nowNanos();
      ports.scheduler().after(Math.max(delayNanos, 5_000_000), this::startDue);
    }
  }

  private void startDue() {
    long now = ports.scheduler().nowNanos();
    // A few dozen at a time, so that a backlog does not stall clients.
    for (int i = 0; i < 64 && !queue.isEmpty() && queue.element().dueNanos() - now <= 0; i++) {
      End end = queue.remove();
      running++;
      Async<Done> tied = Async.attempt(() -> tie(end));
      tied.whenDone(done -> {}, refusal -> enqueue(end.desk, end.seat, end.id, end.tries + 1));
      tied.always(
          () -> {
            running--;
            setTimer();
          });
    }
    timerSet = false;
    setTimer();
  }

  private Async<Done> tie(End end) {
    return records
        .current(end.desk, end.seat, end.id, IfOwned.FAIL, record -> Async.of(record.head()))
        .then(
            head -> {
              if (head.getCarrying() != Head.Kind.NONE) {
                return ask(errand(end, head.getMovedTo()).setCollectFrom(end.seat));
              }
              if (!isForgettable(end.id, head)) {
                return Async.DONE;
              }
              return forgetAlong(head.getTrailList(), end, head.getGeneration())
                  .then(
                      done ->
                          records.current(end.desk, end.seat, end.id, IfOwned.FAIL, this::purge));
            });
  }

  /**
   * In the order of the trail, so that no seat forgets while another could still send it the state.
   */
  private Async<Done> forgetAlong(List<Integer> trail, End end, long generation) {
    return trail.isEmpty()
        ? Async.DONE
        : ask(errand(end, trail.getFirst()).setForget(generation))
            .then(done -> forgetAlong(trail.subList(1, trail.size()), end, generation));
  }

  private Async<ErrandAnswer> forget(Desk desk, Errand errand) {
    return records.current(
        desk,
        errand,
        record -> {
          Head head = record.head();
          var tombstone =
              Head.newBuilder().setKind(Head.Kind.DELETED).setGeneration(errand.getForget());
          boolean pointer =
              head.getKind() == Head.Kind.MOVED && head.getGeneration() <= errand.getForget();
          return (pointer ? record.change(tombstone, ByteString.EMPTY) : desk.confirm())
              .map(done -> Courier.DONE);
        });
  }

  private Async<Done> purge(SeatRecord record) {
    // Where records may have been lost, only a tombstone tells a deleted object from a lost one.
    if (!isForgettable(record.id(), record.head()) || record.afterLoss()) {
      return Async.DONE;
    }
    if (!atlas.unfinished(record.chain()).isEmpty()
        || arrivals.isExpected(record.desk(), record.id())) {
      throw Refusals.unavailable("an older copy of the object may still turn up");
    }
    return barMintingAgain(record)
        .then(barred -> record.purge())
        .map(
            purged -> {
              ports.probe().count("minted_id_forgotten");
              return purged;
            });
  }

  /**
   * A late repeat of the mint would find no tombstone, so its session's mark refuses it instead.
   */
  private Async<Done> barMintingAgain(SeatRecord record) {
    Ids.Minted minted = atlas.minted(record.id()).orElseThrow();
    if (Ids.seatOf(minted.session()) != record.seat() || sessions.live(minted.session()) == null) {
      return Async.DONE;
    }
    return record
        .desk()
        .raise(
            Desk.sessionMark(minted.session()),
            mark ->
                Long.compareUnsigned(minted.request(), mark.getForgottenRequest()) >= 0
                    ? mark.setForgottenRequest(minted.request())
                    : mark);
  }

  private static Errand.Builder errand(End end, int seat) {
    return Courier.errand(end.desk.table(), seat, end.id);
  }

  private Async<Done> ask(Errand.Builder errand) {
    return courier.askHolder(errand).map(answer -> Done.DONE);
  }
}
