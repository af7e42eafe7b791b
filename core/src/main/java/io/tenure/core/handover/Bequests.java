package io.tenure.core.handover;

import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Bequest;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Recall;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashSet;
import java.util.Set;

/**
 * Has a seat's present holder adopt the records of a superseded list. A retired holder puts the
 * {@link Heir}'s recall to itself and sends the answer along. So the rules of handover stand once,
 * and the heir holds no key's lock across a round trip.
 */
final class Bequests {
  private record Taker(int table, int seat, int list) {}

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;

  /**
   * The lists whose holder took the last record that it was offered. A record that was sent cannot
   * be trusted again if that holder is abandoned, so a silent one is only invited to ask.
   */
  private final Set<Taker> taking = new HashSet<>();

  Bequests(ConfigView configView, ClusterRpc rpc, SeatRecords records) {
    this.configView = configView;
    this.rpc = rpc;
    this.records = records;
    configView
        .group()
        .onChange(
            () ->
                taking.removeIf(
                    t ->
                        configView.findChain(t.table, t.seat) == null
                            || currentList(t.table, t.seat) != t.list));
    rpc.serve(ClusterRequest.KindCase.ADOPT, this::adopt);
  }

  /** Completes once the seat's present holder has the record, or a later one. */
  Async<Done> bequeath(ServedShard served, Key key, Duty duty, int bytes) {
    var taker =
        new Taker(served.table(), key.subject(), currentList(served.table(), key.subject()));
    var request = ClusterRpc.request(taker.table, taker.seat, key.id()).setList(taker.list);
    Async<ClusterRequest.Builder> ready =
        taking.contains(taker) && isFreeAndUnread(served, key)
            ? withBequest(request, duty)
            : Async.of(request.setToFetch(bytes));
    Async<ClusterAnswer> adopted =
        ready.then(
            whole ->
                rpc.askHolder(
                    whole
                        .setPriority(ClusterRequest.Priority.SWEEP)
                        .setAdopt(Empty.getDefaultInstance())));
    adopted.whenDone(
        done -> taking.add(taker),
        refusal -> {
          if (refusal.code() != ErrorCode.OWNED) {
            taking.remove(taker);
          }
        });
    return adopted.map(done -> Done.DONE);
  }

  /** An heir that has read the record most likely has it, so its state is not sent again. */
  private static boolean isFreeAndUnread(ServedShard served, Key key) {
    if (key.kind() != Key.Kind.HOME) {
      return false;
    }
    Head head = served.read(key.bytes(), Head.getDefaultInstance());
    return !head.getOwned() && head.getReadByCount() == 0;
  }

  private Async<ClusterRequest.Builder> withBequest(ClusterRequest.Builder request, Duty duty) {
    return rpc.ask(
            duty.member(), request.clone().setRecall(Recall.newBuilder().setIndex(duty.index())))
        .map(
            answer ->
                request.setBequest(
                    Bequest.newBuilder().setHolderSince(duty.holderSince()).setAnswer(answer)));
  }

  private Async<ClusterAnswer> adopt(ServedShard served, ClusterRequest request) {
    // The old holder has noted whom it gave the record to, so no other may take it.
    boolean meantForUs = request.getList() == currentList(served.table(), request.getSubject());
    return records.inBackground(
        served,
        request.getSubject(),
        request.getId(),
        meantForUs && request.hasBequest() ? request.getBequest() : null,
        inherited -> Async.of(ClusterRpc.DONE));
  }

  private int currentList(int table, int seat) {
    return ConfigView.current(configView.chain(table, seat)).getIndex();
  }
}
