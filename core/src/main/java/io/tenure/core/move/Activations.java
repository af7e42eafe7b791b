package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Announcements;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Owners;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;

/**
 * An activation goes straight to its grant at {@link Home}, and only if the object is elsewhere
 * becomes a {@link Search}, which works with these parts.
 */
public record Activations(
    Ports ports,
    ConfigView configView,
    ClusterRpc rpc,
    SeatRecords records,
    Waiters waiters,
    Grants grants,
    Owners owners,
    Directory directory,
    Arrivals arrivals,
    Detours detours,
    Scouts scouts,
    Announcements announcements) {

  public Async<Grant.Builder> activate(ServedShard served, Activate claim) {
    earn();
    return pursue(served, claim, grants.admit(claim.getSession()));
  }

  /** Each activation allows searches a little more that they could do without. */
  public void earn() {
    scouts.earn();
    detours.earn();
  }

  /** Of an activation or a prefetch that has been admitted. */
  Async<Grant.Builder> pursue(ServedShard served, Activate claim, int seat) {
    long beganNanos = ports.scheduler().nowNanos();
    var fence = EraFence.begin(configView);
    return home()
        .visit(served, seat, claim, fence, false, null)
        .then(
            visit ->
                visit.grant() != null
                    ? Async.of(visit.grant())
                    : new Search(this, served, claim, seat, fence, beganNanos).start(visit));
  }

  Home home() {
    return new Home(records, waiters, grants, owners, arrivals, announcements);
  }
}
