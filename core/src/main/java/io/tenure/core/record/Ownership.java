package io.tenure.core.record;

import io.tenure.core.wire.Head;
import io.tenure.core.wire.HeadOrBuilder;
import io.tenure.protocol.wire.Hold;

/**
 * The part of a head that an activation, a write and a release change, and the rules by which they
 * do. The fields are those of {@link Head}.
 */
public record Ownership(
    long generation,
    int grant,
    long version,
    long session,
    long request,
    boolean owned,
    boolean created) {

  public static Ownership of(HeadOrBuilder head) {
    return new Ownership(
        head.getGeneration(),
        head.getGrant(),
        head.getVersion(),
        head.getSession(),
        head.getRequest(),
        head.getOwned(),
        head.getCreated());
  }

  public Head.Builder applyTo(Head.Builder head) {
    return head.setGeneration(generation)
        .setGrant(grant)
        .setVersion(version)
        .setSession(session)
        .setRequest(request)
        .setOwned(owned)
        .setCreated(created);
  }

  public long epoch() {
    return Epochs.of(generation, grant);
  }

  /** Whether the hold names the latest grant, which may have been released. */
  public boolean isNamedBy(Hold hold) {
    return session == hold.getSession() && epoch() == hold.getEpoch();
  }

  /** When a generation's grants run out, the next begins. */
  public Ownership grantedTo(long claimant, long number, boolean creates) {
    return grant < Epochs.LAST_GRANT
        ? new Ownership(generation, grant + 1, version, claimant, number, true, creates)
        : new Ownership(generation + 1, 1, version, claimant, number, true, creates);
  }

  /**
   * A grant to no session, a write and a release. It never takes a generation's first grant, which
   * a retired holder may have {@linkplain SeatRecord#isStillCarried given} unknown to its heir.
   */
  public Ownership updated() {
    Ownership next = grantedTo(0, 0, false);
    return next.grant == 1 ? next.updated() : next.written(version + 1, true);
  }

  public Ownership written(long next, boolean release) {
    return new Ownership(generation, grant, next, session, request, !release, created);
  }

  public Ownership released() {
    return written(version, true);
  }

  /** Whether this may come after that in one record, without ever showing two owners one epoch. */
  boolean mayFollow(Ownership before) {
    if (!owned) {
      return true;
    }
    return epoch() == before.epoch()
        ? before.owned && session == before.session && request == before.request
        : epoch() > before.epoch() && session != 0 && grant > 0;
  }
}
