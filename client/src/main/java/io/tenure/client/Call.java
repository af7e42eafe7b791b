package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Patches;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request about one object under one session, repeated until there is a verdict. */
abstract class Call {
  private static final long FIRST_BACKOFF_NANOS = 20_000_000L;
  private static final long MAX_BACKOFF_NANOS = 500_000_000L;
  static final long ATTEMPT_TIMEOUT_NANOS = Limits.ATTEMPT_MS * 1_000_000L;
  private static final int MAX_RULES_REPEATS = 3;

  /**
   * Whose repeat goes first. A write of unknown outcome holds up every later call on its object.
   */
  enum Urgency {
    UNSURE_WRITE,
    OWNER,
    CLAIM
  }

  private final Session session;
  private final Context context;
  private final ObjectName name;
  private final long deadline;
  private Consumer<Response> observer = verdict -> {};
  private Failure last = Failure.getDefaultInstance();
  private Request.CallCase kind = Request.CallCase.CALL_NOT_SET;
  private int attempts;
  private int rulesRefusals;
  private boolean unsure;
  private boolean concluded;

  Call(Session session, ObjectName name, long deadline) {
    this.session = session;
    this.context = session.context();
    this.name = name;
    this.deadline = deadline;
  }

  abstract Request.Builder request();

  /** The verdict: an answer, a refusal of every attempt, or {@code UNKNOWN}. */
  abstract void finish(Response verdict);

  /** For a write: the state that it follows. */
  ByteString base() {
    return ByteString.EMPTY;
  }

  /** Whether there is still any point in the call. */
  boolean needed() {
    return session.valid();
  }

  /** When the call is given up. */
  long deadline() {
    return deadline;
  }

  /** An attempt has failed, and its host was known to be alive until {@code heardAt}. */
  void attemptFailed(long sentAt, long heardAt) {}

  /** May turn an answer that cannot be used into a failure. */
  Response vet(Response answer) {
    return answer;
  }

  /** The latest attempt's failure, which the verdict hides if an earlier one was unknown. */
  final Failure lastFailure() {
    return last;
  }

  /** Whether the call ended only for want of time, and so the same request may yet succeed. */
  final boolean mayYetSucceed() {
    return Repeats.passing(last) || Repeats.mending(last);
  }

  /** Starts a call that repeats an earlier one, whose verdict was {@code UNKNOWN}. */
  final void startAgain() {
    unsure = true;
    start();
  }

  /** Starts a call that the application asked for. */
  final void start() {
    Observer watching = context.options().observer();
    if (!watching.equals(Observer.NONE)) {
      observer = watching.began(request().build());
    }
    startUnobserved();
  }

  final void startUnobserved() {
    context.budget().noteFirstAttempt();
    attempt();
  }

  /** Ends the call now, as unknown. Whatever its attempts are still told is ignored. */
  final void abandon(String why) {
    last = Failures.of(ErrorCode.UNKNOWN, why);
    conclude(Failures.response(last));
  }

  final void attempt() {
    // A host could not tell whether a patch repeats what it has.
    boolean first = kind == Request.CallCase.CALL_NOT_SET && !unsure;
    Request.Builder request = first && session.hasCallsOf05() ? shrunk(request()) : request();
    kind = request.getCallCase();
    request.setUnsure(urgency() == Urgency.UNSURE_WRITE);
    request.setRoutesPosition(context.router().position());
    if (urgency() == Urgency.CLAIM) {
      request.setPosition(session.position());
    } else if (Requests.letsGo(request)) {
      session.successor(name).ifPresentOrElse(request::setSuccessor, request::clearSuccessor);
    }
    // Every third try goes round by another host, in case only the path to the primary is broken.
    Link link = ++attempts % 3 == 0 ? context.router().another() : context.router().primary(name);
    var attempt = new Attempt(link);
    if (!session.hasTransfers() && Requests.needsTransfersLevel(request)) {
      // An older host would not know the call. A later lease may say that none is left.
      attempt.accept(Failures.response(Failures.NO_TRANSFERS_YET));
      return;
    }
    if (!session.hasCallsOf05() && Requests.needsLevelOf05(request)) {
      attempt.accept(Failures.response(ErrorCode.UNAVAILABLE, Requests.NOT_YET_0_5));
      return;
    }
    link.send(request, Math.min(link.attemptNanos(), deadline() - attempt.sentAt), attempt);
  }

  private Request.Builder shrunk(Request.Builder whole) {
    if (base().size() < Patches.LEAST_STATE_BYTES
        || Patches.writeIn(whole).getState().size() < Patches.LEAST_STATE_BYTES
        || !session.patchTries(name.className()).isWorthOne()) {
      return whole;
    }
    Request.Builder small = Patches.shrink(whole, base());
    session.patchTries(name.className()).tried(Patches.isIn(small));
    return small;
  }

  final boolean worthRepeating(long delayNanos) {
    return !concluded && deadline() - context.now() > delayNanos + timeToAnswerNanos() && needed();
  }

  /**
   * A write that has only been refused costs nothing if it stops. Sent to a busy host at the last
   * moment, it would end unknown.
   */
  private long timeToAnswerNanos() {
    return (kind == Request.CallCase.WRITE || kind == Request.CallCase.TRANSACT)
            && !unsure
            && last.getCode() == ErrorCode.OVERLOADED
        ? Math.min(ATTEMPT_TIMEOUT_NANOS, context.options().timeout().toNanos() / 3)
        : 0;
  }

  final Urgency urgency() {
    return switch (kind) {
      case ACTIVATE, MINT -> Urgency.CLAIM;
      case WRITE, TRANSACT -> unsure ? Urgency.UNSURE_WRITE : Urgency.OWNER;
      default -> Urgency.OWNER;
    };
  }

  final void giveUp() {
    boolean settled = kind == Request.CallCase.UPDATE && last.getCode() == ErrorCode.CONFLICT;
    if (unsure && !settled) {
      conclude(Failures.response(Repeats.afterUnknown(last)));
    } else if (last.getCode() == ErrorCode.UNKNOWN) {
      conclude(Failures.response(ErrorCode.UNAVAILABLE, last.getMessage()));
    } else {
      conclude(Failures.response(last));
    }
  }

  private void answered(Response response, Attempt attempt) {
    // One that went by another host on purpose says nothing of the routes.
    if (response.getMisrouted()
        && (attempt.primary == null || attempt.primary.equals(attempt.link))) {
      context.router().refresh();
    }
    Response answer = response.hasFailure() ? response : vet(response);
    if (!answer.hasFailure()) {
      conclude(answer);
      return;
    }
    last = Failures.asMeant(answer.getFailure());
    unsure |= last.getCode() == ErrorCode.UNKNOWN && !onlyReads();
    if (last.getCode() == ErrorCode.SESSION_EXPIRED) {
      session.end();
    }
    if (last.getPosition() > attempt.position) {
      session.notePosition(last.getPosition());
      context.ports().after(0, this::repeatWithNewPosition);
    } else if (primaryFailed() && attempt.overtaken()) {
      context.ports().after(0, this::repeatAtNewPrimary);
    } else if (Repeats.passing(last) || rulesMayMend()) {
      backOff(attempt);
    } else {
      giveUp();
    }
  }

  /**
   * A replica that stalls is soon back, but a full disk is better reported than waited for. Not so
   * after an unknown attempt, which only a successful repeat can settle.
   */
  private boolean rulesMayMend() {
    return Repeats.mending(last) && (unsure || ++rulesRefusals <= MAX_RULES_REPEATS);
  }

  private boolean onlyReads() {
    return kind == Request.CallCase.READ
        || kind == Request.CallCase.INBOX
        || kind == Request.CallCase.LOOK
        || kind == Request.CallCase.DUE;
  }

  private boolean primaryFailed() {
    return last.getCode() == ErrorCode.UNKNOWN || last.getCode() == ErrorCode.UNAVAILABLE;
  }

  /** That has refused nothing, so it is tried at once, and directly. */
  private void repeatAtNewPrimary() {
    attempts = 0;
    repeat();
  }

  /** The host has asked for this repeat, so it costs none of the budget. */
  private void repeatWithNewPosition() {
    if (worthRepeating(0)) {
      attempts--;
      attempt();
    } else {
      giveUp();
    }
  }

  private void backOff(Attempt failed) {
    if (last.getCode() != ErrorCode.OVERLOADED) {
      context.router().refresh();
    }
    long backoff = Math.min(FIRST_BACKOFF_NANOS << Math.min(attempts - 1, 8), MAX_BACKOFF_NANOS);
    long asked = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(last.getRetryAfterMs()));
    long delay = asked + context.jitter(backoff);
    if (!worthRepeating(delay)) {
      giveUp();
    } else if (primaryFailed()) {
      context
          .router()
          .awaitMove(name, failed.primary, delay, this::repeatAtNewPrimary, this::repeat);
    } else {
      context.ports().after(delay, this::repeat);
    }
  }

  private void repeat() {
    if (!worthRepeating(0)) {
      giveUp();
    } else if (context.budget().trySpend(this)) {
      attempt();
    } else if (!unsure && urgency() == Urgency.CLAIM) {
      // New work is shed first, so that owners can still save and release.
      giveUp();
    } else {
      context.budget().await(this);
    }
  }

  private void conclude(Response verdict) {
    if (!concluded) {
      concluded = true;
      observer.accept(verdict);
      finish(verdict);
    }
  }

  private final class Attempt implements Link.Routed {
    final long sentAt = context.now();
    final long position = session.position();
    final @Nullable Link primary = context.router().routed(name);
    private final Link link;
    private final boolean byATrustedHost;

    Attempt(Link link) {
      this.link = link;
      byATrustedHost = !link.equals(primary) && !context.router().isRelieved(link);
    }

    /**
     * So too for one that went by another host, which will have passed it to the old primary, or
     * may be silent itself.
     */
    @Override
    public boolean overtaken() {
      Link now = context.router().routed(name);
      return (primary != null && now != null && !now.equals(primary) && !now.equals(link))
          || (byATrustedHost && context.router().isRelieved(link));
    }

    @Override
    public boolean listening() {
      return !concluded;
    }

    @Override
    public void succeededLate(Response response) {
      Response answer = vet(response);
      if (!answer.hasFailure()) {
        conclude(answer);
      }
    }

    @Override
    public void accept(Response response) {
      if (concluded) {
        return;
      }
      if (response.hasFailure()) {
        attemptFailed(sentAt, link.heardAt());
      }
      answered(response, this);
    }
  }
}
