package io.tenure.core.session;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Paced;
import io.tenure.core.controller.RelayCalls;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.SessionLeases;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionRenewals;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.Lease;
import java.util.ArrayList;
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

  private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Controller controller;
  private final RelayCalls<SessionLeases> relayCalls;
  private final Function<SessionRenewal, Async<Lease>> asLeader;
  private final Batches own;
  private final Batches passing;

  /**
   * @param asLeader renews here, or gives {@link #ALONE}
   */
  GatheredRenewals(
      Ports ports,
      Messenger messenger,
      Controller controller,
      Function<SessionRenewal, Async<Lease>> asLeader) {
    scheduler = ports.scheduler();
    this.messenger = messenger;
    this.controller = controller;
    this.asLeader = asLeader;
    relayCalls =
        new RelayCalls<>(ports, messenger, controller, SessionLeases.class, 4 * REST_NANOS);
    own =
        new Batches(
            batch -> relayCalls.call(relayCalls.relays(), batch.build(), () -> toLeader(batch)));
    passing = new Batches(this::toLeader);
    messenger.serve(SessionRenewals.class, Messenger.Scope.CLUSTER, (_, batch) -> serve(batch));
  }

  /** The lease, or {@link #ALONE}. */
  Async<Lease> renew(SessionRenewal renewal) {
    return own.add(renewal);
  }

  private Async<SessionLeases> serve(SessionRenewals batch) {
    Function<SessionRenewal, Async<Lease>> step = batch.getPassedOn() ? asLeader : passing::add;
    return Async.all(batch.getRenewalsList().stream().map(step).toList())
        .map(leases -> SessionLeases.newBuilder().addAllLeases(leases).build());
  }

  private Async<SessionLeases> toLeader(SessionRenewals.Builder batch) {
    Address leader = controller.leader();
    if (leader == null) {
      return Async.of(SessionLeases.getDefaultInstance());
    }
    return messenger.call(
        leader,
        batch.setPassedOn(true).build(),
        SessionLeases.class,
        Timings.RENEWAL_PATIENCE_NANOS / 2);
  }

  private final class Batches {
    private final Function<SessionRenewals.Builder, Async<SessionLeases>> send;
    private final Paced sending = new Paced(scheduler, this::flush);
    private SessionRenewals.Builder next = SessionRenewals.newBuilder();
    private List<Async<Lease>> waiting = new ArrayList<>();

    Batches(Function<SessionRenewals.Builder, Async<SessionLeases>> send) {
      this.send = send;
    }

    Async<Lease> add(SessionRenewal renewal) {
      next.addRenewals(renewal);
      waiting.add(new Async<>());
      sending.request();
      return waiting.getLast();
    }

    private void flush() {
      SessionRenewals.Builder batch = next;
      List<Async<Lease>> asked = waiting;
      next = SessionRenewals.newBuilder();
      waiting = new ArrayList<>();
      sending.rest(REST_NANOS);
      send.apply(batch)
          .whenDone(answer -> deal(asked, answer.getLeasesList()), _ -> deal(asked, List.of()));
    }

    private static void deal(List<Async<Lease>> asked, List<Lease> leases) {
      for (int at = 0; at < asked.size(); at++) {
        asked.get(at).complete(at < leases.size() ? leases.get(at) : ALONE);
      }
    }
  }
}
