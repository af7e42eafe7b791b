package io.tenure.client;

import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Becomes the owner of one object that is due. An offer is only a hint, so the object is activated
 * like any other, and let go again unless it still has the time that was offered.
 */
final class DueClaim {
  /** The longest that one call waits. One whose claim has been cancelled wastes an offer. */
  private static final long POLL_MS = 10_000;

  private final ClientCore core;
  private final Context context;
  private final SessionKeeper keeper;
  private final String className;
  private final long waitEnd;
  private Runnable withdraw = () -> {};

  /** Null once it has been told. */
  private @Nullable Callback<Optional<Holding>> callback;

  DueClaim(
      ClientCore core,
      Context context,
      SessionKeeper keeper,
      String className,
      long waitNanos,
      Callback<Optional<Holding>> callback) {
    this.core = core;
    this.context = context;
    this.keeper = keeper;
    this.className = className;
    this.callback = callback;
    waitEnd = context.now() + waitNanos;
  }

  void ask() {
    if (callback != null) {
      keeper.withSession(
          context.deadline(),
          Callback.of(session -> new Asking(session).startUnobserved(), this::fail));
    }
  }

  void cancel() {
    fail(Failures.CANCELLED);
    withdraw.run();
  }

  private long pollMs() {
    return Math.min(POLL_MS, Math.max(0, TimeUnit.NANOSECONDS.toMillis(waitEnd - context.now())));
  }

  private void claim(Due offer) {
    if (callback != null) {
      withdraw =
          core.activate(
              className,
              offer.getId(),
              Claim.FAIL,
              Callback.of(holding -> granted(offer, holding), this::refused));
    }
  }

  private void granted(Due offer, Holding holding) {
    if (callback != null && holding.contents().getDueAtMs() == offer.getDueAtMs()) {
      end(Optional.of(holding));
    } else {
      holding.releaseUnwatched();
      ask();
    }
  }

  private void refused(Failure why) {
    switch (why.getCode()) {
      case OWNED, NOT_FOUND, LOST, STRANDED -> ask();
      default -> fail(why);
    }
  }

  private void end(Optional<Holding> result) {
    Callback<Optional<Holding>> told = callback;
    callback = null;
    if (told != null) {
      told.done(result);
    }
  }

  private void fail(Failure why) {
    Callback<Optional<Holding>> told = callback;
    callback = null;
    if (told != null) {
      told.failed(why);
    }
  }

  private final class Asking extends Call {
    private final Session session;

    /** It may wait long at a host that then fails, and has the whole timeout after that. */
    Asking(Session session) {
      super(
          session,
          new ObjectName(className, Requests.DUE_DESK),
          context.deadline() + TimeUnit.MILLISECONDS.toNanos(pollMs()));
      this.session = session;
    }

    @Override
    Request.Builder request() {
      var call = AskDue.newBuilder().setClassName(className).setSession(session.id());
      return Request.newBuilder().setDue(call.setMost(1).setWaitMs((int) pollMs()));
    }

    @Override
    boolean needed() {
      return callback != null && super.needed();
    }

    @Override
    void finish(Response verdict) {
      if (verdict.getDue().getDueCount() > 0) {
        claim(verdict.getDue().getDue(0));
      } else if (verdict.hasFailure() && session.valid()) {
        fail(verdict.getFailure());
      } else if (pollMs() > 0 || keeper.closed()) {
        ask();
      } else {
        end(Optional.empty());
      }
    }
  }
}
