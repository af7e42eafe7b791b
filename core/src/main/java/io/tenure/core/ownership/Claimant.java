package io.tenure.core.ownership;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.IfOwned;

/** What all the copies and repeats of one claim have in common. */
public record Claimant(long session, long request) {
  public static Claimant of(Activate claim) {
    return new Claimant(claim.getSession(), claim.getRequest());
  }

  public Activate toWire(IfOwned ifOwned) {
    return Activate.newBuilder()
        .setSession(session)
        .setRequest(request)
        .setIfOwned(ifOwned)
        .build();
  }
}
