package io.tenure.client;

import io.tenure.protocol.Repeats;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one session open: renews it, and when it ends, closes it and opens another. It has one step
 * under way at a time, outside the retry budget, and moves to another host after each failure.
 */
final class SessionKeeper {
  private static final long ATTEMPT_TIMEOUT_NANOS = 2_000_000_000L;
  private static final long SLOW_RENEWAL_NANOS = 1_250_000_000L;
  private static final long FIRST_BACKOFF_NANOS = 40_000_000L;
  private static final int MAX_DOUBLINGS = 4;
  private static final int CLOSE_ATTEMPTS = 3;

  private record Waiter(long deadline, Callback<Session> callback) {}

  private final Context context;
  private final Map<Callback<Session>, Waiter> waiters = new LinkedHashMap<>();
  private final Set<ObjectName> unwantedMints;

  /** Each renews a session that can no longer claim, until that ends, and opens no other. */
  private final List<SessionKeeper> superseded = new ArrayList<>(0);

  private final boolean reopens;
  private @Nullable Session session;

  /** Rises with each step, so that the answers and timers of earlier ones are ignored. */
  private long step;

  /** Rises whenever an opening or a closing is over. Until then any of its attempts may succeed. */
  private long errand;

  private int failures;
  private boolean asking;
  private boolean closed;

  SessionKeeper(Context context) {
    this(context, new HashSet<>(), true);
  }

  private SessionKeeper(Context context, Set<ObjectName> unwantedMints, boolean reopens) {
    this.context = context;
    this.unwantedMints = unwantedMints;
    this.reopens = reopens;
  }

  /** Opens a new session for claims. The old one lasts, so that its objects can still be saved. */
  void supersede(Session old) {
    if (reopens && old.equals(session)) {
      var keeper = new SessionKeeper(context, unwantedMints, false);
      keeper.session = old;
      old.keepWith(keeper);
      keeper.renew(old);
      superseded.removeIf(each -> each.session == null);
      superseded.add(keeper);
      session = null;
      open();
    }
  }

  /** The current session, and any that it has superseded. */
  void forEachSession(Consumer<Session> action) {
    List.copyOf(superseded).forEach(keeper -> keeper.forEachSession(action));
    if (session != null) {
      action.accept(session);
    }
  }

  @Nullable Session current() {
    return session;
  }

  boolean closed() {
    return closed;
  }

  /** The objects, minted in any session, that only this client can delete and has yet to. */
  Set<ObjectName> unwantedMints() {
    return unwantedMints;
  }

  void withSession(long deadline, Callback<Session> callback) {
    if (session != null && !session.valid()) {
      session.end();
    }
    if (closed) {
      callback.failed(Failures.CLOSED);
    } else if (session != null) {
      callback.done(session);
    } else {
      waiters.put(callback, new Waiter(deadline, callback));
    }
  }

  /** False unless the callback was waiting for a session. */
  boolean stopWaiting(Callback<Session> callback) {
    return waiters.remove(callback) != null;
  }

  void open() {
    long sentAt = context.leaseNow();
    var open = OpenSession.newBuilder().setLabel(context.options().label());
    ask(
        Request.newBuilder().setOpenSession(open),
        response -> {
          if (response.hasLease()) {
            opened(response.getLease(), sentAt);
          } else {
            if (Failures.is(response, ErrorCode.UNAVAILABLE)) {
              context.router().tryNextAddresses();
            }
            retry(response, this::open);
            disappoint(response.getFailure());
          }
        });
  }

  /** Renews ahead of time, to learn of standing that the cluster has regained. */
  void renewNow() {
    if (session != null && !asking) {
      renew(session);
    }
  }

  void ended(Session old) {
    session = null;
    if (!closed && reopens) {
      retire(old);
    } else if (!closed) {
      sayGoodbye(old, CLOSE_ATTEMPTS, () -> {});
    }
  }

  /** Ends the session, which frees its objects at once if the cluster can be told. */
  void close(Runnable done) {
    Session last = session;
    closed = true;
    step++;
    errand++;
    disappoint(Failures.CLOSED);
    if (last == null) {
      closeSuperseded(done);
    } else {
      last.end();
      sayGoodbye(last, CLOSE_ATTEMPTS, () -> closeSuperseded(done));
    }
  }

  private void closeSuperseded(Runnable done) {
    if (superseded.isEmpty()) {
      done.run();
    } else {
      superseded.remove(0).close(() -> closeSuperseded(done));
    }
  }

  private void opened(Lease lease, long sentAt) {
    var opened = new Session(context, this, lease, sentAt);
    session = opened;
    renewLater(opened, lease, sentAt);
    context.router().refresh();
    takeWaiters().forEach(waiter -> withSession(waiter.deadline(), waiter.callback()));
  }

  /** A slow renewal is joined by another, but its answer still counts: all hosts may be slow. */
  private void renew(Session renewing) {
    long sentAt = context.leaseNow();
    long mine =
        later(
            SLOW_RENEWAL_NANOS,
            () -> {
              note(false);
              renew(renewing);
            });
    send(
        Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(renewing.id())),
        Math.max(ATTEMPT_TIMEOUT_NANOS, renewing.leaseNanos()),
        response -> {
          if (!renewing.equals(session)) {
            return;
          }
          if (response.hasLease() && renewing.isNewest(sentAt)) {
            note(true);
            renewLater(renewing, response.getLease(), sentAt);
            renewing.renewed(response.getLease(), sentAt);
          } else if (Failures.is(response, ErrorCode.SESSION_EXPIRED)) {
            renewing.end();
          } else if (step == mine) {
            note(false);
            retry(response, () -> renew(renewing));
          }
        });
  }

  private void renewLater(Session renewing, Lease lease, long sentAt) {
    long ttl = lease.getTtlMs();
    long standing = lease.getStandingMs();
    long spanMs = standing == 0 ? ttl : Math.max(ttl / 5, Math.min(ttl, standing));
    long due = sentAt + context.jitter(TimeUnit.MILLISECONDS.toNanos(spanMs) / 4);
    later(Math.max(0, due - context.leaseNow()), () -> renew(renewing));
  }

  /** The cluster may think the old session alive; until it is told, its objects stay owned. */
  private void retire(Session old) {
    ask(
        closing(old),
        response -> {
          if (response.hasFailure() && Repeats.passing(response.getFailure())) {
            retry(response, () -> retire(old));
            disappoint(response.getFailure());
          } else {
            open();
          }
        });
  }

  private void sayGoodbye(Session last, int attemptsLeft, Runnable done) {
    ask(
        closing(last),
        response -> {
          if (attemptsLeft > 1 && response.hasFailure() && Repeats.passing(response.getFailure())) {
            retry(response, () -> sayGoodbye(last, attemptsLeft - 1, done));
          } else {
            errand++;
            done.run();
          }
        });
  }

  private static Request.Builder closing(Session session) {
    return Request.newBuilder().setCloseSession(SessionRef.newBuilder().setSession(session.id()));
  }

  /** Fails the waiters that are out of time, or all of them if waiting will not help. */
  private void disappoint(Failure cause) {
    boolean passing = Repeats.passing(cause);
    // The last attempt may have gone to a silent seed, which says little.
    String why = Objects.requireNonNullElse(context.router().home().doubt(), cause.getMessage());
    Failure failure =
        passing
            ? Failures.of(
                context.router().home().codeForNoSession(), "no session could be opened: " + why)
            : cause;
    for (Waiter waiter : takeWaiters()) {
      if (passing && waiter.deadline() - context.now() > 0) {
        waiters.put(waiter.callback(), waiter);
      } else {
        waiter.callback().failed(failure);
      }
    }
  }

  private List<Waiter> takeWaiters() {
    var taken = List.copyOf(waiters.values());
    waiters.clear();
    return taken;
  }

  private void ask(Request.Builder request, Consumer<Response> then) {
    long myStep = ++step;
    long myErrand = errand;
    send(
        request,
        ATTEMPT_TIMEOUT_NANOS,
        new Link.Patient() {
          @Override
          public void accept(Response response) {
            if (step == myStep) {
              take(response);
            }
          }

          @Override
          public boolean listening() {
            return errand == myErrand;
          }

          @Override
          public void succeededLate(Response response) {
            take(response);
          }

          private void take(Response response) {
            step++;
            if (!response.hasFailure() || !Repeats.passing(response.getFailure())) {
              errand++;
            }
            note(!response.hasFailure());
            then.accept(response);
          }
        });
  }

  private void send(Request.Builder request, long timeoutNanos, Consumer<Response> answer) {
    asking = true;
    Link link = failures == 0 ? context.router().any() : context.router().another();
    link.sendAhead(request, timeoutNanos, answer);
  }

  private void note(boolean succeeded) {
    asking = false;
    failures = succeeded ? 0 : Math.min(failures + 1, MAX_DOUBLINGS);
  }

  private void retry(Response failed, Runnable again) {
    long asked = TimeUnit.MILLISECONDS.toNanos(failed.getFailure().getRetryAfterMs());
    later(Math.max(asked, context.jitter(FIRST_BACKOFF_NANOS << failures)), again);
  }

  /**
   * Begins a step that ends with the task, unless another step begins first. Returns its number.
   */
  private long later(long delayNanos, Runnable task) {
    long mine = ++step;
    context
        .ports()
        .after(
            delayNanos,
            () -> {
              if (step == mine) {
                task.run();
              }
            });
    return mine;
  }
}
