package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Announcements;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;

/** The entry to activation, and the parts that each {@link Search} works with. */
public record Activations(
    Ports ports,
    ConfigView configView,
    ClusterRpc rpc,
    SeatRecords records,
    Waiters waiters,
    Grants grants,
    Directory directory,
    Arrivals arrivals,
    Detours detours,
    Scouts scouts,
    Announcements announcements) {

  public Async<Grant.Builder> activate(ServedShard served, Activate claim) {
    scouts.earn();
    detours.earn();
    return new Search(this, served, claim, grants.admit(claim.getSession())).start();
  }
}
