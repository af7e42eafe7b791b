package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Courier;
import io.tenure.core.record.Desk;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;

/** The entry to activation, and the parts that each {@link Search} works with. */
public record Activations(
    Ports ports,
    Atlas atlas,
    Courier courier,
    SeatRecords records,
    Waiters waiters,
    Grants grants,
    Directory directory,
    Arrivals arrivals,
    Detours detours,
    Scouts scouts) {

  public Async<Grant.Builder> activate(Desk desk, Activate claim) {
    scouts.earn();
    detours.earn();
    return new Search(this, desk, claim, grants.admit(claim.getSession())).start();
  }
}
