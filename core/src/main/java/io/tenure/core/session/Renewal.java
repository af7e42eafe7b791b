package io.tenure.core.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One renewal, at the host that its game server called. An election among hosts that are short of
 * CPU can outlast a lease, so while the leader gives no answer the voters are asked too.
 */
final class Renewal {
  /** Besides any grace. If this host is cut off, its game server should soon try another. */
  private static final long WITHOUT_LEADER_NANOS = MILLISECONDS.toNanos(200);

  /** Among hosts short of CPU, the way through a leader has too many stalls on it by then. */
  private static final long URGENT_NANOS =
      Timings.RENEWAL_FORWARD_NANOS + Timings.RENEWAL_PATIENCE_NANOS;

  private final Scheduler scheduler;
  private final long beganNanos;
  private final Controller controller;
  private final Supplier<Async<Lease>> byLeader;
  private final VoterRenewals byVoters;
  private final SessionRenewal request;
  private final Async<Lease> result = new Async<>();
  private @Nullable Address asked;
  private Scheduler.Timer nextPoll = () -> {};

  /** Set while no leader is being waited for. */
  private Scheduler.@Nullable Timer givingUp;

  Renewal(
      Scheduler scheduler,
      Controller controller,
      Supplier<Async<Lease>> byLeader,
      VoterRenewals byVoters,
      SessionRenewal request) {
    this.request = request;
    this.scheduler = scheduler;
    this.controller = controller;
    this.byLeader = byLeader;
    this.byVoters = byVoters;
    beganNanos = scheduler.nowNanos();
  }

  Async<Lease> run() {
    result.always(() -> nextPoll.cancel());
    nextPoll = scheduler.after(Timings.RENEWAL_PATIENCE_NANOS, this::poll);
    askLeader();
    return result;
  }

  private void askLeader() {
    asked = controller.leader();
    byLeader.get().whenDone(result::complete, this::refused);
  }

  private void refused(Refusal refusal) {
    if (refusal.code() != ErrorCode.UNAVAILABLE && refusal.code() != ErrorCode.UNKNOWN) {
      result.refuse(refusal);
    } else if (!result.isDone()) {
      long patience = WITHOUT_LEADER_NANOS + controller.graceNanos() + byVoters.usualNanos();
      givingUp = scheduler.after(patience, () -> result.refuse(refusal));
      poll();
    }
  }

  /**
   * Unless it is urgent, voters abstain until they miss the leader themselves, and again once there
   * is another.
   */
  private void poll() {
    nextPoll.cancel();
    nextPoll = scheduler.after(Timings.RENEWAL_PATIENCE_NANOS, this::poll);
    byVoters.renew(
        request,
        controller.graceNanos() > 0 && scheduler.nowNanos() - beganNanos >= URGENT_NANOS,
        result);
    Address leader = controller.leader();
    if (givingUp != null && leader != null && !leader.equals(asked)) {
      givingUp.cancel();
      givingUp = null;
      askLeader();
    }
  }
}
