package io.tenure.core.handover;

import static java.util.Objects.requireNonNull;

import io.tenure.core.config.change.Gate;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Recall;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardMark;
import io.tenure.core.wire.Waiver;
import org.jspecify.annotations.Nullable;

/**
 * An only copy that is sent unasked is just lent, and its heir tells the lender before it first
 * uses it. So if the heir is lost, the lender's record is still good unless one of these is noted:
 *
 * <ul>
 *   <li>at the lender, that the heir has used it;
 *   <li>at the lender, that its shard is swept, after which it may be switched off at any time;
 *   <li>at a third cluster, the witness, that the heir could not reach the lender and goes on
 *       alone.
 * </ul>
 *
 * <p>Heirs are named by their first lists.
 */
public final class Lending {
  private final Probe probe;
  private final ConfigView configView;
  private final ClusterRpc rpc;

  public Lending(Probe probe, ConfigView configView, ClusterRpc rpc) {
    this.probe = probe;
    this.configView = configView;
    this.rpc = rpc;
    rpc.serve(ClusterRequest.KindCase.WAIVER, this::asWitness);
  }

  /** Whether the list's records can be lent to the seat's present holder. */
  boolean applies(ListChain chain, KeeperList from) {
    KeeperList to = ConfigView.current(chain);
    return from.getMembersCount() == 1
        && Gate.isOpen(configView.group().configuration())
        && !configView.isOurs(ConfigView.holder(to))
        && witness(from, to) != null;
  }

  /** At the lender, before it reports a shard as swept. */
  static Async<Done> giveForGood(ConfigView configView, ServedShard served, Duty duty) {
    if (!duty.mayLend() || !Gate.isOpen(configView.group().configuration())) {
      return Async.DONE;
    }
    int heir = ConfigView.current(configView.chain(duty.table(), duty.subject())).getHolderSince();
    return served.raise(
        ServedShard.seatMark(duty.subject()),
        mark -> mark.setGivenThrough(Math.max(mark.getGivenThrough(), heir)));
  }

  /** The lender's head as a later heir must see it. */
  static Head shown(Head head, ShardMark mark) {
    Head.Builder shown = head.toBuilder();
    head.getLentToList().stream()
        .filter(heir -> heir <= mark.getGivenThrough())
        .forEach(shown::addReadBy);
    return shown.build();
  }

  /** At the heir: whether a later heir might still believe the lender's record. */
  boolean isOnLoan(SeatRecord record) {
    if (!record.head().hasBorrowedFrom()) {
      return false;
    }
    KeeperList from = ConfigView.list(record.chain(), record.head().getBorrowedFrom());
    return from != null
        && !from.getAbandoned()
        && configView.unfinished(record.chain()).contains(from)
        && record.served().mark(ServedShard.seatMark(record.seat())).getWaivedBy()
            < record.list().getHolderSince();
  }

  /** Completes once none will. The record {@link #isOnLoan}. */
  Async<Done> beforeUse(SeatRecord record) {
    KeeperList from =
        requireNonNull(ConfigView.list(record.chain(), record.head().getBorrowedFrom()));
    KeeperList own = record.list();
    probe.count("handover_loan_used");
    var recall = Recall.newBuilder().setIndex(from.getIndex()).setHasState(true);
    return rpc.ask(
            ConfigView.holder(from), record.request().setList(own.getIndex()).setRecall(recall))
        .handle(noted -> Async.DONE, unheard -> waive(record, from, own));
  }

  private Async<Done> waive(SeatRecord record, KeeperList from, KeeperList own) {
    Seat witness = witness(from, own);
    if (witness == null) {
      return Async.DONE;
    }
    probe.count("handover_loans_waived");
    return ask(witness, record, Waiver.newBuilder().setHeir(own.getHolderSince()))
        .then(noted -> note(record.served(), record.seat(), own.getHolderSince()));
  }

  /** At a later heir: whether a lost one is sure not to have used what it was lent. */
  Async<Boolean> wentUnused(SeatRecord record, KeeperList from, KeeperList lost) {
    Seat witness = witness(from, lost);
    return witness == null
        ? Async.of(false)
        : ask(witness, record, Waiver.newBuilder())
            .map(answer -> answer.getWaivedBy() < lost.getHolderSince());
  }

  /** One mark serves all of a seat's names in a class. */
  private Async<ClusterAnswer> ask(Seat witness, SeatRecord record, Waiver.Builder waiver) {
    ClusterRequest.Builder request =
        ClusterRpc.request(record.served().table(), record.seat(), "")
            .setHash(0)
            .setList(record.list().getIndex())
            .setWaiver(waiver);
    return rpc.ask(witness.getId(), request)
        .recover(
            refusal -> {
              throw Refusals.unavailable(
                  "the object is being handed over, and waits for cluster %s to answer or be retired: %s"
                      .formatted(witness.getCluster(), refusal.reason()));
            });
  }

  /** Only the present holder is answered, so no waiver is made after a later heir has asked. */
  private Async<ClusterAnswer> asWitness(ServedShard served, ClusterRequest request) {
    requireCurrent(request);
    int seat = request.getSubject();
    return served
        .pin(configView.version())
        .then(pinned -> note(served, seat, request.getWaiver().getHeir()))
        .then(noted -> served.confirm())
        .map(
            confirmed -> {
              requireCurrent(request);
              int waivedBy = served.mark(ServedShard.seatMark(seat)).getWaivedBy();
              return ClusterAnswer.newBuilder().setWaivedBy(waivedBy).build();
            });
  }

  private void requireCurrent(ClusterRequest request) {
    ListChain chain = configView.chain(request.getTable(), request.getSubject());
    if (ConfigView.current(chain).getIndex() != request.getList()
        || configView.seat(request.getToSeat()).getRemovedVersion() != 0) {
      throw Refusals.superseded();
    }
  }

  private static Async<Done> note(ServedShard served, int seat, int heir) {
    return served.raise(
        ServedShard.seatMark(seat), mark -> mark.setWaivedBy(Math.max(mark.getWaivedBy(), heir)));
  }

  /**
   * Null if there is none, or its seat has ended: it may be gone or have forgotten, so no loan is
   * believed any more, and none needs a waiver.
   */
  private @Nullable Seat witness(KeeperList from, KeeperList to) {
    Configuration configuration = configView.group().configuration();
    Seat lender = configView.seat(ConfigView.holder(from));
    Seat heir = configView.seat(ConfigView.holder(to));
    return Seats.joinedIn(configuration, lender.getRemovedVersion()).stream()
        .filter(seat -> seat.getClusterId() != heir.getClusterId())
        .findFirst()
        .filter(seat -> seat.getRemovedVersion() == 0)
        .orElse(null);
  }
}
