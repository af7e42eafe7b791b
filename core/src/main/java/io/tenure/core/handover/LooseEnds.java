package io.tenure.core.handover;

import com.google.protobuf.ByteString;
import io.tenure.core.directory.Directory;
import io.tenure.core.move.Arrivals;
import io.tenure.core.port.Probe;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Custody;
import io.tenure.core.record.Debt;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Key;
import io.tenure.core.record.OwedWork;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;
import java.util.function.BiPredicate;

/**
 * Finishes, a little later, what a call left behind: has a moved object collected, tells all of the
 * directory's keepers of an erasure, whose tombstone may one day be lost, and removes a deleted
 * minted id from every seat that it visited. Each is a {@link Debt}.
 */
public final class LooseEnds {
  /** Long enough that a mint sent before this one, by the same session, has arrived or given up. */
  private static final long DELAY_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int MOST_AT_ONCE = 512;

  private final Probe probe;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Arrivals arrivals;
  private final Directory directory;

  public LooseEnds(
      Probe probe,
      ConfigView configView,
      ClusterRpc rpc,
      SeatRecords records,
      Arrivals arrivals,
      Directory directory) {
    this.probe = probe;
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    this.arrivals = arrivals;
    this.directory = directory;
  }

  public void serve(OwedWork owed) {
    Debt collecting =
        owed.open(
            Debt.Stake.AWAITED,
            MOST_AT_ONCE,
            later((_, head) -> head.getCarrying() != Head.Kind.NONE),
            this::haveCollected);
    Debt noting =
        owed.open(
            Debt.Stake.AWAITED,
            MOST_AT_ONCE,
            later((_, head) -> isUnnotedErasure(head)),
            (served, key) -> noteErasure(served, key.subject(), key.id()));
    Debt forgetting =
        owed.open(
            Debt.Stake.GARBAGE, MOST_AT_ONCE, later(this::isForgettable), this::forgetEverywhere);
    // Scans take any reservation: it may be from when its standbys had to take it for an object.
    Debt reviewing =
        owed.open(
            Debt.Stake.GARBAGE,
            MOST_AT_ONCE,
            later((_, head) -> head.getReserved()),
            (served, key) ->
                records.enter(served, key.subject(), key.id(), Access.CURRENT, this::review));
    records.onChange(
        record -> {
          collecting.review(record);
          forgetting.review(record);
          if (record.head().getKind() == Head.Kind.DELETED) {
            noting.review(record);
          }
          if (isUnclaimed(record.head())) {
            reviewing.review(record);
          }
        });
    rpc.serve(ClusterRequest.KindCase.FORGET, this::forget);
  }

  private static Debt.Due later(BiPredicate<String, Head> isOwed) {
    return (key, head) -> isOwed.test(key.id(), head) ? DELAY_NANOS : Debt.NEVER;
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
    probe.count("reservation_cancelled");
    return record.change(record.head().toBuilder().clearReserved(), ByteString.EMPTY);
  }

  private Async<Head> currentHead(ServedShard served, Key key) {
    return records.enter(
        served, key.subject(), key.id(), Access.CURRENT, record -> Async.of(record.head()));
  }

  private Async<Done> haveCollected(ServedShard served, Key key) {
    return currentHead(served, key)
        .then(
            head ->
                head.getCarrying() == Head.Kind.NONE
                    ? Async.DONE
                    : ask(request(served, head.getMovedTo(), key).setCollectFrom(key.subject())));
  }

  /**
   * In the order of the trail, so that no seat forgets while another could still send it the state.
   */
  private Async<Done> forgetEverywhere(ServedShard served, Key key) {
    long version = configView.version();
    return currentHead(served, key)
        .then(
            head -> {
              if (!isForgettable(key.id(), head)) {
                return Async.DONE;
              }
              Async<Done> told = stillIn(version);
              for (int seat : head.getTrailList()) {
                told =
                    told.then(_ -> ask(request(served, seat, key).setForget(head.getGeneration())))
                        .then(_ -> stillIn(version));
              }
              return told.then(
                  _ -> records.enter(served, key.subject(), key.id(), Access.CURRENT, this::purge));
            });
  }

  private Async<Done> stillIn(long version) {
    requireVersion(version);
    return Async.DONE;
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
              head.getKind() == Head.Kind.MOVED
                  && head.getGeneration() <= remote.getForget()
                  && !head.hasSetAside();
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
              probe.count("minted_id_forgotten");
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

  private static ClusterRequest.Builder request(ServedShard served, int seat, Key key) {
    return ClusterRpc.request(served.table(), seat, key.id());
  }

  private Async<Done> ask(ClusterRequest.Builder remote) {
    return rpc.askHolder(remote).map(answer -> Done.DONE);
  }
}
