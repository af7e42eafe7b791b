package io.tenure.core.ownership;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.IfOwned;

/** What all the copies and repeats of one claim have in common. */
record Claimant(long session, long request) {
  /** Stands for every claim that an heir passes on, as it does not say whose they are. */
  static final Claimant HEIR = new Claimant(-1, 0);

  static Claimant of(Activate claim) {
    return new Claimant(claim.getSession(), claim.getRequest());
  }

  Activate toWire(IfOwned ifOwned) {
    return Activate.newBuilder()
        .setSession(session)
        .setRequest(request)
        .setIfOwned(ifOwned)
        .build();
  }
}
