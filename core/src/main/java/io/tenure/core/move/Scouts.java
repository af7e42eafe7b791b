package io.tenure.core.move;

import io.tenure.core.port.Probe;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.Fetch;
import io.tenure.core.wire.Seat;
import java.util.List;

/**
 * Saves the trip to the directory. While a search finds out where a name lives, every other joined
 * cluster is asked to send the object if it has it and it is free.
 *
 * <p>Scouts only ever bring an object sooner. Nothing waits for them, their silence means nothing,
 * and they disturb no owner. A host sends at most one for each activation that it has served, so a
 * rush of roamers or of new names goes by the directory alone.
 */
public final class Scouts {
  private final Probe probe;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final SeatRecords records;
  private final Allowance allowance = new Allowance();

  /** The answer with which a seat sent the object. */
  record Find(int seat, ClusterAnswer answer) {}

  public Scouts(Probe probe, ConfigView configView, ClusterRpc rpc, SeatRecords records) {
    this.records = records;
    this.probe = probe;
    this.configView = configView;
    this.rpc = rpc;
  }

  void earn() {
    allowance.earn();
  }

  /** Completes only if one of them brings the object. */
  Async<Find> send(ServedShard served, int forSeat, String id, EraFence fence) {
    var find = new Async<Find>();
    List<Integer> seats =
        configView.joined().stream()
            .filter(seat -> seat.getId() != forSeat)
            .map(Seat::getId)
            .toList();
    if (!allowance.trySpend(seats.size())) {
      probe.count("scouts_withheld");
      return find;
    }
    var fetch = Fetch.newBuilder().setForSeat(forSeat).build();
    for (int seat : seats) {
      Async.attempt(
              () -> {
                records.requireRoom(served, forSeat);
                return rpc.askHolder(fence.request(served.table(), seat, id).setScout(fetch));
              })
          .whenDone(
              answer -> {
                if (answer.hasHead()) {
                  probe.count("scout_brought_object");
                  find.complete(new Find(seat, answer));
                }
              },
              unanswered -> {});
    }
    return find;
  }
}
