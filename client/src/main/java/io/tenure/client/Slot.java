package io.tenure.client;

import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A session's dealings with one object. The cluster sees the whole session as one owner, so
 * claimants within it take turns here: one at a time activates, holds and lets go.
 */
final class Slot {
  private final Session session;
  private final ObjectName name;
  private final List<Claimant> queue = new ArrayList<>();

  /** When the queue is next looked at. Timers cannot be cancelled, so none holds a claimant. */
  private @Nullable Long alarm;

  private @Nullable Activation activation;
  private @Nullable Holding holding;
  private @Nullable Tidying leaving;

  /** The notice of a letter has overtaken a grant. */
  private boolean mailCame;

  private @Nullable Creation untold;

  /** A grant that created the object, and was let go before the application saw it. */
  private record Creation(long epoch, Claimant by) {}

  Slot(Session session, ObjectName name) {
    this.session = session;
    this.name = name;
  }

  Session session() {
    return session;
  }

  ObjectName name() {
    return name;
  }

  Hold proof(long epoch) {
    return Hold.newBuilder()
        .setClassName(name.className())
        .setId(name.id())
        .setSession(session.id())
        .setEpoch(epoch)
        .build();
  }

  void admit(Claimant claimant) {
    if (holding != null && !claimant.waits()) {
      holding.giveWayIfUnattended();
    }
    if (vacant()) {
      begin(claimant, session.nextRequest());
    } else if (!claimant.waits() && held()) {
      claimant.failed(owned());
    } else if (queue.size() >= Limits.WAITERS) {
      claimant.failed(Failures.of(ErrorCode.OVERLOADED, "too many claimants wait for " + name));
    } else {
      enqueue(claimant, claimant.takes() ? takers() : queue.size());
      if (holding != null && claimant.waits()) {
        press(holding, claimant);
      } else if (activation != null && claimant.takes()) {
        overtake(activation);
      }
    }
  }

  /** Does nothing unless the claimant is waiting here, or its call is. */
  void cancel(Claimant claimant) {
    if (queue.remove(claimant)) {
      claimant.failed(Failures.CANCELLED);
    } else if (activation != null
        && activation.claimant().equals(claimant)
        && (claimant.waits() || claimant.mints())) {
      waitedUntil(session.context().now());
      activation.abandon("the claim was cancelled");
    }
  }

  /** The object was not to be had until then, which does not count against those who queue. */
  void waitedUntil(long nanos) {
    queue.forEach(claimant -> claimant.waitedUntil(nanos));
  }

  List<Claimant> queued() {
    return List.copyOf(queue);
  }

  @Nullable Activate successor() {
    if (queue.isEmpty() || !queue.get(0).waits()) {
      return null;
    }
    Claimant next = queue.get(0);
    return Activate.newBuilder()
        .setIfOwned(next.claim().ifOwned())
        .setQueuedMs(next.queuedMs())
        .build();
  }

  boolean isBehind(Claimant claimant, Activation underWay) {
    return underWay.equals(activation) && queue.contains(claimant);
  }

  /** Does nothing unless the claimant still queues. */
  void turnAway(Claimant claimant, Failure why) {
    if (queue.remove(claimant)) {
      claimant.failed(why);
    }
  }

  /** They stand first, in the order in which they came. */
  private int takers() {
    return (int) queue.stream().filter(Claimant::takes).count();
  }

  private void enqueue(Claimant claimant, int place) {
    queue.add(place, claimant);
    claimant.noteQueued();
    expire(claimant);
  }

  /** A mere wait could keep a taker from the owner for a minute. */
  private void overtake(Activation underWay) {
    Claimant waiter = underWay.claimant();
    if (waiter.waits() && !waiter.takes()) {
      enqueue(waiter, takers());
      waitedUntil(session.context().now());
      underWay.yieldToTaker();
    }
  }

  void begin(Claimant claimant, long request) {
    activation = new Activation(this, claimant, request);
    activation.start();
    List.copyOf(queue).forEach(this::expire);
  }

  void noteWithdrawn(Grant grant, Claimant by) {
    if (grant.getCreated()) {
      untold = new Creation(grant.getEpoch(), by);
    }
  }

  /** The very next owner is the first that the application has, so it is the one to be told. */
  Grant withUntoldCreation(Grant grant) {
    Creation creation = untold;
    untold = null;
    if (creation == null || grant.getEpoch() != creation.epoch() + 1) {
      return grant;
    }
    creation.by().creationWasTold();
    return grant.toBuilder().setCreated(true).build();
  }

  void hold(Holding granted, boolean wanted, boolean taken) {
    activation = null;
    holding = granted;
    if (wanted) {
      granted.wanted(taken);
    }
    if (mailCame) {
      mail();
    }
    for (Claimant claimant : List.copyOf(queue)) {
      if (claimant.outOfPatience()) {
        turnAway(claimant, owned());
      } else {
        press(granted, claimant);
      }
    }
  }

  void wanted(long epoch, boolean takes) {
    if (activation != null) {
      activation.noteWanted(epoch, takes);
    } else if (holding != null && holding.epoch() == epoch) {
      holding.wanted(takes);
    } else {
      releaseIfStray(epoch);
    }
  }

  void mail() {
    mailCame = holding == null;
    if (holding != null) {
      holding.mail();
    }
  }

  void releaseIfStray(long epoch) {
    if (vacant()) {
      release(epoch);
    } else if (holding != null && holding.epoch() == epoch) {
      holding.giveWayIfUnattended();
    }
  }

  void revoked(long epoch) {
    if (activation != null) {
      activation.noteRevoked(epoch);
    } else if (holding != null && holding.epoch() <= epoch) {
      holding.lose(Loss.TAKEN);
    } else if (leaving instanceof Tidying.Undo withdrawal) {
      withdrawal.noteRevoked();
    } else {
      releaseIfStray(epoch);
    }
  }

  void standingEnded() {
    if (holding != null && holding.needsStanding()) {
      holding.lose(Loss.STANDING_ENDED);
    }
  }

  void sessionEnded() {
    if (holding != null) {
      holding.lose(session.whyEnded());
    }
    resubmit();
  }

  void release(long epoch) {
    leave(new Tidying.LetGo(this, epoch, null));
  }

  void leave(Tidying call) {
    clear();
    leaving = call;
    if (call.orphan != null) {
      session.keeper().unwantedMints().add(name);
    }
    List.copyOf(queue).forEach(this::expire);
    if (session.valid()) {
      call.startUnobserved();
    } else if (call.orphan != null) {
      vacate();
    }
  }

  void vacate() {
    vacate(false);
  }

  /** A tidying is unfinished if it failed, and a later try may not. */
  void vacate(boolean unfinished) {
    Orphan orphan = leaving == null ? null : leaving.orphan;
    boolean mayBeLeft = unfinished || !session.valid();
    clear();
    leaving = null;
    // One that is out of time would be sent with none for an answer, and end unknown.
    List<Claimant> late =
        queue.stream().filter(each -> each.deadline() - session.context().now() <= 0).toList();
    queue.removeAll(late);
    if (queue.isEmpty()) {
      session.forget(name);
    } else if (session.valid()) {
      begin(queue.remove(0), session.nextRequest());
    } else {
      resubmit();
    }
    late.forEach(each -> each.failed(tooLate()));
    if (orphan != null && mayBeLeft) {
      orphan.claim();
    } else if (orphan != null) {
      session.keeper().unwantedMints().remove(name);
    }
  }

  private void clear() {
    if (holding != null) {
      waitedUntil(session.context().now());
    }
    activation = null;
    holding = null;
  }

  private void resubmit() {
    var waiting = List.copyOf(queue);
    queue.clear();
    waiting.forEach(Claimant::submit);
  }

  private boolean vacant() {
    return activation == null && holding == null && leaving == null;
  }

  private boolean held() {
    return holding != null && holding.isOwned();
  }

  private void press(Holding owner, Claimant claimant) {
    if (claimant.takes()) {
      after(
          Holding.SAVE_NANOS,
          () -> {
            if (queue.contains(claimant)) {
              owner.lose(Loss.TAKEN_HERE);
            }
          });
    }
    owner.wanted(claimant.takes());
  }

  /** An object that is only being claimed or let go is not owned, so even a failing claim waits. */
  private long timeLeft(Claimant claimant) {
    boolean byPatience = held() || (activation != null && !claimant.outOfPatience());
    return (byPatience ? claimant.waitEnd() : claimant.deadline()) - session.context().now();
  }

  private void expire(Claimant claimant) {
    inquireIfDue(claimant);
    long delay = Math.max(0, timeLeft(claimant));
    long due = session.context().now() + delay;
    if (alarm == null || due - alarm < 0) {
      alarm = due;
      after(delay, () -> ring(due));
    }
  }

  private void ring(long due) {
    if (alarm == null || alarm != due) {
      return;
    }
    alarm = null;
    for (Claimant claimant : queued()) {
      inquireIfDue(claimant);
      if (timeLeft(claimant) > 0 && queue.contains(claimant)) {
        expire(claimant);
      } else {
        turnAway(claimant, held() ? owned() : tooLate());
      }
    }
  }

  private void inquireIfDue(Claimant claimant) {
    if (activation != null && claimant.outOfPatience() && queue.contains(claimant)) {
      activation.inquireFor(claimant);
    }
  }

  private Failure tooLate() {
    return Failures.of(ErrorCode.UNAVAILABLE, "earlier calls on " + name + " took all its time");
  }

  private void after(long delayNanos, Runnable task) {
    session.context().ports().after(delayNanos, task);
  }

  private Failure owned() {
    return Failures.of(ErrorCode.OWNED, name + " is held by this same client").toBuilder()
        .setOwnerLabel(session.context().options().label())
        .build();
  }
}
