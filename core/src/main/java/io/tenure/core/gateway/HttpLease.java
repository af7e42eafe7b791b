package io.tenure.core.gateway;

import io.tenure.protocol.wire.Lease;

/** How a lease is put to a game server on HTTP, which may go by each grant's flag alone. */
public final class HttpLease {
  private HttpLease() {}

  /** If a grant's flag may be out of date, the whole lease ends with the standing. */
  public static int ttlMs(Lease lease) {
    return lease.getGrantsMayLackStanding()
        ? Math.min(lease.getTtlMs(), lease.getStandingMs())
        : lease.getTtlMs();
  }
}
