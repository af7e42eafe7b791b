package io.tenure.client;

import io.tenure.protocol.Repeats;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.IfOwned;
import io.tenure.protocol.wire.Mint;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The application's wish to own an object. It outlives a session that ends while it waits. */
final class Claimant implements Callback<Session> {
  private static final int MAX_RENUMBERINGS = 2;

  private final Context context;
  private final SessionKeeper keeper;
  private final String className;
  private final @Nullable String id;
  private final @Nullable Mint mint;
  private final Claim claim;
  private final Callback<Holding> callback;
  private final long began;
  private final long waitEnd;
  private long timedFrom;
  private boolean unsure;
  private boolean mayHaveCreated;
  private boolean queued;
  private boolean withdrawing;
  private boolean cancelled;
  private @Nullable Slot slot;
  private @Nullable Failure untoldRefusal;
  private int renumberings;

  /** It has an id, or else a mint with any first state and due time. */
  Claimant(
      Context context,
      SessionKeeper keeper,
      String className,
      @Nullable String id,
      @Nullable Mint mint,
      Claim claim,
      Callback<Holding> callback) {
    this.context = context;
    this.keeper = keeper;
    this.className = className;
    this.id = id;
    this.mint = mint;
    this.claim = claim;
    this.callback = callback;
    began = context.now();
    timedFrom = began;
    waitEnd = timedFrom + (waits() ? claim.patience().toNanos() : 0);
  }

  Claim claim() {
    return claim;
  }

  @Nullable Mint mint() {
    return mint;
  }

  boolean mints() {
    return id == null;
  }

  boolean waits() {
    return claim.ifOwned() != IfOwned.FAIL;
  }

  long waitEnd() {
    return waitEnd;
  }

  boolean outOfPatience() {
    return waitEnd - context.now() <= 0;
  }

  /** Never zero for one that waits, since on the wire that means the longest wait. */
  int waitLeftMs() {
    return waits() ? (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(waitEnd - context.now())) : 0;
  }

  /** The claim's patience is for an owner alone, and adds nothing while hosts fail. */
  long deadline() {
    return timedFrom + context.options().timeout().toNanos();
  }

  /** An owner was in the way until then, so the timeout counts from there. */
  void waitedUntil(long nanos) {
    long until = nanos - waitEnd < 0 ? nanos : waitEnd;
    timedFrom = until - timedFrom > 0 ? until : timedFrom;
  }

  /** The last time at which an owner is known to have been in its way, or else its start. */
  long timedFrom() {
    return timedFrom;
  }

  boolean takes() {
    return claim.ifOwned() == IfOwned.TAKE;
  }

  /** The application has given up, so no owner is to be troubled any longer. */
  void cancel() {
    cancelled = true;
    if (keeper.stopWaiting(this)) {
      failed(Failures.CANCELLED);
    } else if (slot != null) {
      slot.cancel(this);
    }
  }

  /** Its call is being withdrawn, to be made again. Until then it may have had an effect. */
  void noteWithdrawing() {
    withdrawing = true;
  }

  /** For a refusal that no repeat gets past. It is told as unknown if the withdrawal comes late. */
  void failOnceWithdrawn(Failure refusal) {
    withdrawing = true;
    untoldRefusal = refusal;
    context.ports().after(Math.max(0, deadline() - context.now()), () -> withdrawn(false));
  }

  void withdrawn(boolean neverGranted) {
    if (withdrawing && !neverGranted) {
      unsure = true;
      mayHaveCreated |= claim.create() || claim.acceptLoss();
    }
    withdrawing = false;
    Failure refusal = untoldRefusal;
    untoldRefusal = null;
    if (refusal != null) {
      failed(refusal);
    }
  }

  void creationWasTold() {
    mayHaveCreated = false;
  }

  void noteQueued() {
    queued = true;
  }

  boolean wasQueued() {
    return queued;
  }

  int queuedMs() {
    return queued && waits() ? (int) TimeUnit.NANOSECONDS.toMillis(context.now() - began) : 0;
  }

  void noteUnknown() {
    unsure = true;
  }

  /** Whether the claim may start again under a new request number; only a few times. */
  boolean renumber() {
    return renumberings++ < MAX_RENUMBERINGS;
  }

  /**
   * Goes on in the next session, which knows nothing of what this one did.
   *
   * @param unknown whether the attempt for that name may have been granted
   */
  void sessionEnded(ObjectName name, boolean unknown) {
    if (unknown && mints()) {
      // Another try would have another id, and so make a second object.
      orphan(name).claim();
      failed(Failures.of(ErrorCode.UNKNOWN, "the session ended while the object was being minted"));
    } else {
      mayHaveCreated |= unknown && (claim.create() || claim.acceptLoss());
      submit();
    }
  }

  static boolean mayPass(Failure failure) {
    return Repeats.passing(failure) || failure.getCode() == ErrorCode.RULES_UNMET;
  }

  /** What this mint may have made under that name. */
  Orphan orphan(ObjectName name) {
    return new Orphan(context, keeper, name, mint != null && mint.hasState() ? 1 : 0);
  }

  void submit() {
    if (deadline() - context.now() > 0) {
      keeper.withSession(deadline(), this);
    } else {
      failed(Failures.of(ErrorCode.UNAVAILABLE, "the session ended, and there is no time left"));
    }
  }

  @Override
  public void done(Session session) {
    if (cancelled) {
      failed(Failures.CANCELLED);
    } else if (id != null) {
      // A withdrawal that an earlier session left unfinished may have missed a grant.
      withdrawn(false);
      slot = session.slot(new ObjectName(className, id));
      slot.admit(this);
    } else {
      long request = session.nextRequest();
      slot = session.slot(session.mintedName(className, request));
      slot.begin(this, request);
    }
  }

  void granted(Holding holding) {
    if (mayHaveCreated && !holding.grant().getCreated() && holding.contents().getVersion() == 0) {
      holding.releaseUnwatched();
      failed(
          Failures.of(
              ErrorCode.UNKNOWN,
              "the session ended during the call, which may have created the object; it is still empty"));
      return;
    }
    callback.done(holding);
  }

  @Override
  public void failed(Failure failure) {
    // Earlier activations have ended, and nothing that they did outlasts the object.
    boolean settled = !(unsure || withdrawing) || Failures.gone(failure);
    callback.failed(settled ? failure : Repeats.afterUnknown(failure));
  }
}
