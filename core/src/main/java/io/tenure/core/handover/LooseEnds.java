package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.move.Arrivals;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finishes, a little later, what a call left behind: has a moved object collected, tells all of the
 * directory's keepers of an erasure, whose tombstone may one day be lost, and removes a deleted
 * minted id from every seat that it visited. What does not fit or keeps failing is found again by
 * the {@link Housekeeper}: garbage within the hour, and the rest, which is owed, at once.
 */
public final class LooseEnds {
  /** Long enough that a mint sent before this one, by the same session, has arrived or given up. */
  private static final long DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  /** With the id of a minted object, as most are. */
  private static final int END_BYTES = 140;

  private static final int MAX_AT_ONCE = 1024;
  private static final int MAX_TRIES = 5;

  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Arrivals arrivals;
  private final Directory directory;
  private final ArrayDeque<End> queue = new ArrayDeque<>();
  private Consumer<PrimaryHandle> sweepAgain = _ -> {};
  private int running;
  private boolean timerSet;

  private record End(
      ServedShard served, int seat, String id, boolean isOwed, long dueNanos, int tries) {}

  public LooseEnds(
      Ports ports,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Arrivals arrivals,
      Directory directory) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.arrivals = arrivals;
    this.directory = directory;
    records.onChange(this::noteChange);
    rpc.serve(ClusterRequest.KindCase.FORGET, this::forget);
  }

  /** The listener is told of a shard with something owed for which there was no room. */
  public void onDropped(Consumer<PrimaryHandle> listener) {
    sweepAgain = listener;
  }

  /** For a sweep. A reservation may be from when its standbys had to take it for an object. */
  void noteStored(ServedShard served, int seat, String id, Head head) {
    if (head.getReserved()) {
      enqueue(served, seat, id, false, 0);
    } else if (isUnnotedErasure(head)) {
      enqueue(served, seat, id, true, 0);
    } else {
      note(served, seat, id, head);
    }
  }

  private void noteChange(SeatRecord record) {
    note(record.served(), record.seat(), record.id(), record.head());
    if (record.head().getKind() == Head.Kind.DELETED && isUnnotedErasure(record.head())) {
      enqueue(record.served(), record.seat(), record.id(), true, 0);
    }
  }

  /** The name's next object has the mark too, and may be made before the directory has heard. */
  private boolean isUnnotedErasure(Head head) {
    return !head.getErasureNoted()
        && head.getKind() != Head.Kind.MOVED
        && Stamps.of(head).getErasedMs() > 0;
  }

  /** No turn lasts while the keepers are asked, so that no claimant waits for a silent one. */
  private Async<Done> noteErasure(ServedShard served, int seat, String id) {
    var fence = EraFence.begin(configView);
    Access inThisEra = Access.Current.of(IfOwned.FAIL, fence);
    return records
        .enter(served, seat, id, inThisEra, record -> Async.of(record.head()))
        .then(
            head ->
                !isUnnotedErasure(head)
                    ? Async.DONE
                    : directory
                        .noteErasure(served.table(), id, fence.era(), Stamps.of(head).getErasedMs())
                        .then(
                            _ ->
                                records.enter(
                                    served,
                                    seat,
                                    id,
                                    inThisEra,
                                    record -> markNoted(record, head))));
  }

  private Async<Done> markNoted(SeatRecord record, Head told) {
    Head head = record.head();
    return isUnnotedErasure(head) && Stamps.of(head).getErasedMs() == Stamps.of(told).getErasedMs()
        ? record.changeAtHome(head.toBuilder().setErasureNoted(true).build())
        : Async.DONE;
  }

  private void note(ServedShard served, int seat, String id, Head head) {
    boolean isOwed = head.getCarrying() != Head.Kind.NONE;
    if (isOwed || isForgettable(id, head) || isUnclaimed(head)) {
      enqueue(served, seat, id, isOwed, 0);
    }
  }

  /** An erased id keeps its tombstone and the pointers to it, for a restore to find. */
  private boolean isForgettable(String id, Head head) {
    return head.getKind() == Head.Kind.DELETED
        && !head.getLost()
        && !head.getReserved()
        && configView.minted(id).isPresent()
        && !Stamps.isErased(head);
  }

  /** A reservation that its session can no longer use. */
  private boolean isUnclaimed(Head head) {
    return head.getReserved() && configView.view().sessions().live(head.getSession()) == null;
  }

  /**
   * Sends a reservation to the standbys again. One that is unclaimed becomes a plain tombstone,
   * which is then forgotten like any other.
   */
  private Async<Done> review(SeatRecord record) {
    if (!record.head().getReserved()) {
      return Async.DONE;
    }
    if (!isUnclaimed(record.head())) {
      return record.change(record.head().toBuilder(), ByteString.EMPTY);
    }
    ports.probe().count("reservation_cancelled");
    return record.change(record.head().toBuilder().clearReserved(), ByteString.EMPTY);
  }

  /** What is owed is tried for as long as it takes, while half of the room is free for new work. */
  private void enqueue(ServedShard served, int seat, String id, boolean isOwed, int tries) {
    if (!served.serving()) {
      return;
    }
    long room = Memory.mostNotes(ports.heapBytes(), END_BYTES);
    if (tries < MAX_TRIES ? queue.size() < room : isOwed && queue.size() < room / 2) {
      long dueNanos = ports.scheduler().nowNanos() + DELAY_NANOS;
      queue.add(new End(served, seat, id, isOwed, dueNanos, tries));
      setTimer();
    } else if (isOwed) {
      sweepAgain.accept(served.primary());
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
      tied.whenDone(
          done -> {}, refusal -> enqueue(end.served, end.seat, end.id, end.isOwed, end.tries + 1));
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
    long version = configView.version();
    return records
        .enter(end.served, end.seat, end.id, Access.CURRENT, record -> Async.of(record.head()))
        .then(
            head -> {
              if (head.getCarrying() != Head.Kind.NONE) {
                return ask(request(end, head.getMovedTo()).setCollectFrom(end.seat));
              }
              if (head.getReserved()) {
                return records.enter(end.served, end.seat, end.id, Access.CURRENT, this::review);
              }
              if (isUnnotedErasure(head)) {
                return noteErasure(end.served, end.seat, end.id);
              }
              if (!isForgettable(end.id, head)) {
                return Async.DONE;
              }
              return forgetAlong(head.getTrailList(), end, head.getGeneration(), version)
                  .then(
                      done ->
                          records.enter(end.served, end.seat, end.id, Access.CURRENT, this::purge));
            });
  }

  /**
   * In the order of the trail, so that no seat forgets while another could still send it the state.
   */
  private Async<Done> forgetAlong(List<Integer> trail, End end, long generation, long version) {
    requireVersion(version);
    return trail.isEmpty()
        ? Async.DONE
        : ask(request(end, trail.getFirst()).setForget(generation))
            .then(done -> forgetAlong(trail.subList(1, trail.size()), end, generation, version));
  }

  private Async<ClusterAnswer> forget(ServedShard served, ClusterRequest remote) {
    return records.enter(
        served,
        remote,
        Access.CURRENT,
        record -> {
          requireVersion(remote.getVersion());
          Head head = record.head();
          var tombstone =
              Head.newBuilder().setKind(Head.Kind.DELETED).setGeneration(remote.getForget());
          boolean pointer =
              head.getKind() == Head.Kind.MOVED && head.getGeneration() <= remote.getForget();
          boolean lostPointer = head.getKind() == Head.Kind.NONE && record.afterLoss();
          return (pointer || lostPointer
                  ? record.change(tombstone, ByteString.EMPTY)
                  : Custody.secure(record))
              .map(done -> ClusterRpc.DONE);
        });
  }

  /** The tombstone may have been written off since, and the object started again. */
  private void requireVersion(long version) {
    if (version != configView.version()) {
      throw Refusals.superseded();
    }
  }

  private Async<Done> purge(SeatRecord record) {
    return isForgettable(record.id(), record.head())
        ? barMintingAgain(record).then(barred -> purgeIfLastTrace(record))
        : Async.DONE;
  }

  private Async<Done> purgeIfLastTrace(SeatRecord record) {
    // Where records may have been lost, only a tombstone tells a deleted object from a lost one.
    if (record.afterLoss()) {
      return Async.DONE;
    }
    if (arrivals.isExpected(record.served(), record.id())) {
      throw Refusals.unavailable("an older copy of the object may still turn up");
    }
    return record
        .purge()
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
    Ids.Minted minted = configView.minted(record.id()).orElseThrow();
    if (Ids.seatOf(minted.session()) != record.seat()
        || configView.view().sessions().live(minted.session()) == null) {
      return Async.DONE;
    }
    return record
        .served()
        .raise(
            ServedShard.sessionMark(minted.session()),
            true,
            mark ->
                Long.compareUnsigned(minted.request(), mark.getForgottenRequest()) >= 0
                    ? mark.setForgottenRequest(minted.request())
                    : mark);
  }

  private static ClusterRequest.Builder request(End end, int seat) {
    return ClusterRpc.request(end.served.table(), seat, end.id);
  }

  private Async<Done> ask(ClusterRequest.Builder remote) {
    return rpc.askHolder(remote).map(answer -> Done.DONE);
  }
}
