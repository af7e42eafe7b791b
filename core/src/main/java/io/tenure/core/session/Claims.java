package io.tenure.core.session;

import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Paced;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionResult;
import io.tenure.core.wire.SessionWanted;
import io.tenure.core.wire.SessionsWanted;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Tenancy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * What one host sends the leader on behalf of claimants. When game servers crash, all their players
 * claim at once, and leases go the same way. So notices are gathered, and only a few revocations
 * are under way at a time.
 */
final class Claims {
  static final int MOST_UNDER_WAY = 256;

  /** Its taker asks again, if it is still there. */
  private static final long TURN_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long NOTICES_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MOST_NOTICES = 1_000;

  private record Revocation(Tenancy tenancy, long sinceNanos, Async<SessionResult> result) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Controller controller;
  private final Function<SessionCommand, Async<SessionResult>> commit;
  private final Paced telling;
  private final Coalesced admitting;
  private final SessionsWanted.Builder notices = SessionsWanted.newBuilder();
  private final Queue<Revocation> waiting = new ArrayDeque<>();
  private int underWay;

  Claims(
      Scheduler scheduler,
      Messenger messenger,
      Controller controller,
      Function<SessionCommand, Async<SessionResult>> commit) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.controller = controller;
    this.commit = commit;
    telling = new Paced(scheduler, this::sendNotices);
    admitting = new Coalesced(scheduler, 0, this::admit);
  }

  void tell(SessionWanted notice) {
    if (notices.addNotices(notice).getNoticesCount() < MOST_NOTICES) {
      telling.request();
    } else {
      sendNotices();
    }
  }

  Async<SessionResult> revoke(Tenancy tenancy) {
    var revocation = new Revocation(tenancy, scheduler.nowNanos(), new Async<>());
    waiting.add(revocation);
    admitting.request();
    return revocation.result();
  }

  private void admit() {
    // The leader counts from when it last heard anything before a revocation.
    sendNotices();
    while (!waiting.isEmpty() && underWay < MOST_UNDER_WAY) {
      Revocation next = waiting.remove();
      if (scheduler.nowNanos() - next.sinceNanos() > TURN_PATIENCE_NANOS) {
        next.result()
            .refuse(new Refusal(ErrorCode.UNAVAILABLE, "many objects are being taken; try again"));
        continue;
      }
      underWay++;
      commit
          .apply(SessionCommand.newBuilder().setRevoke(next.tenancy()).build())
          .forwardTo(next.result());
      next.result()
          .always(
              () -> {
                underWay--;
                admitting.request();
              });
    }
  }

  private void sendNotices() {
    if (notices.getNoticesCount() == 0) {
      return;
    }
    telling.rest(NOTICES_REST_NANOS);
    Address leader = controller.leader();
    if (leader != null) {
      messenger.send(leader, notices.build());
    }
    notices.clear();
  }
}
