package io.tenure.core.session;

import io.tenure.core.controller.Batches;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.RelayCalls;
import io.tenure.core.controller.RelayGroups;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.SessionLeases;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionRenewals;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Takes renewals to the leader in batches: a host gathers its own, and its relay those of its
 * group. A batch brings back only leases that have nothing to tell. A renewal that is refused, has
 * notices or is late goes to the leader by itself, so a batch may be lost or repeated at no cost.
 */
final class GatheredRenewals {
  /** With fewer, a batch would seldom have two. */
  static final int LEAST_SESSIONS = 1_000;

  /** In place of a lease. */
  static final Lease ALONE = Lease.getDefaultInstance();

  private static final long OWN_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** So the leader gets about 3,000 batches a second at most, however many relays there are. */
  private static final long REST_PER_RELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final Messenger messenger;
  private final Controller controller;
  private final RelayCalls<SessionLeases> relayCalls;
  private final Function<SessionRenewal, Async<Lease>> asLeader;
  private final Batches<SessionRenewal, Lease> own;
  private final Batches<SessionRenewal, Lease> passing;

  /**
   * @param asLeader renews here, or gives {@link #ALONE}
   */
  GatheredRenewals(
      Ports ports,
      Messenger messenger,
      Controller controller,
      Function<SessionRenewal, Async<Lease>> asLeader) {

    this.messenger = messenger;
    this.controller = controller;
    this.asLeader = asLeader;
    relayCalls =
        new RelayCalls<>(
            ports,
            messenger,
            controller,
            SessionLeases.class,
            LEAST_PATIENCE_NANOS,
            () -> RelayGroups.areNeeded(controller) ? messenger.allowanceNanos() / 2 : 0);
    own =
        new Batches<>(
            ports.scheduler(),
            () -> OWN_REST_NANOS + RelayGroups.extraRestNanos(controller),
            ALONE,
            this::toRelay);
    passing =
        new Batches<>(
            ports.scheduler(),
            () ->
                (long) (REST_PER_RELAY_NANOS * Math.sqrt(controller.hostCount()))
                    + RelayGroups.extraRestNanos(controller),
            ALONE,
            all -> toLeader(all).map(SessionLeases::getLeasesList));
    messenger.serve(SessionRenewals.class, Messenger.Scope.CLUSTER, (_, batch) -> serve(batch));
  }

  /** The lease, or {@link #ALONE}. */
  Async<Lease> renew(SessionRenewal renewal) {
    return own.add(renewal);
  }

  private Async<SessionLeases> serve(SessionRenewals batch) {
    Function<SessionRenewal, Async<Lease>> step = batch.getPassedOn() ? asLeader : passing::add;
    return Async.each(batch.getRenewalsList(), step)
        .map(leases -> SessionLeases.newBuilder().addAllLeases(leases).build());
  }

  private Async<List<Lease>> toRelay(List<SessionRenewal> renewals) {
    var batch = SessionRenewals.newBuilder().addAllRenewals(renewals).build();
    return relayCalls
        .call(relayCalls.relays(), batch, () -> toLeader(renewals))
        .map(SessionLeases::getLeasesList);
  }

  private Async<SessionLeases> toLeader(List<SessionRenewal> renewals) {
    Address leader = controller.leader();
    if (leader == null) {
      return Async.of(SessionLeases.getDefaultInstance());
    }
    return messenger.call(
        leader,
        SessionRenewals.newBuilder().addAllRenewals(renewals).setPassedOn(true).build(),
        SessionLeases.class,
        Timings.RENEWAL_FORWARD_NANOS);
  }
}
