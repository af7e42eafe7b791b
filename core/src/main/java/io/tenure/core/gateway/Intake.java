package io.tenure.core.gateway;

import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Pressure;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Starts calls about objects a slice at a time, so that renewals, votes and replication get the
 * thread in between however much is offered. Calls start in the order in which they came, until
 * there are too many. Then owners go first: turning an activation away also spares the host the
 * writes and the release that would have followed it.
 */
final class Intake {
  /**
   * A millisecond or two of small calls, whose data is still in the cache when they are sent on.
   */
  private static final int SLICE = 128;

  /** So many bytes of state cost about as much as a small call. */
  private static final int BYTES_PER_CALL = 8 << 10;

  /**
   * What a host puts up with before it turns activations away.
   *
   * @param waitNanos of the oldest activation that has not started
   * @param uncommitted changes, by count alone, so that a few large states turn nobody away
   * @param fairNanos how long an owner waits before it overtakes activations
   */
  private record Limits(long waitNanos, int uncommitted, long fairNanos) {}

  /** Long enough to ride out a pause, and short enough that the queue is gone soon after a rush. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  private static final Limits CALM =
      new Limits(PATIENCE_NANOS, 11_000, Duration.ofMillis(100).toNanos());

  /**
   * Once it is clear that there is too much, a queue only costs. What waits in it outlives cache
   * and collections, so that the host slows down and the queue grows further.
   */
  private static final Limits RUSH = new Limits(Duration.ofMillis(25).toNanos(), 2_000, 0);

  /** A rush lasts until no limit has been passed for this long. */
  private static final long RUSH_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A client gives up an attempt after 5 s, and a write of unknown outcome may cost the object. A
   * refused one costs nothing, so owners' calls are refused well before that.
   */
  private static final long OWNERS_PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Once a write's outcome is unknown, being refused to the end costs as much as no answer. */
  private static final long UNSURE_PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final int MAX_WAITING = 50_000;
  private static final int MAX_WAITING_BYTES = 48 << 20;
  private static final int RETRY_AFTER_MS = 200;

  private record Waiting<T>(long sinceNanos, int bytes, Supplier<Async<T>> work, Async<T> result) {
    void start() {
      Async.attempt(work).forwardTo(result);
    }
  }

  private final Scheduler scheduler;
  private final Probe probe;
  private final Pressure pressure;
  private final IntPredicate replicasBehind;
  private final Queue<Waiting<?>> owners = new ArrayDeque<>(0);
  private final Queue<Waiting<?>> claimants = new ArrayDeque<>(0);
  private final Refusal overloaded =
      new Refusal(ErrorCode.OVERLOADED, "this host has more work than it can do", RETRY_AFTER_MS);
  private int sliceLeft = SLICE;
  private int waitingBytes;
  private boolean queueing;
  private long rushEndsNanos;

  /** {@code replicasBehind} says whether at least so many changes are uncommitted. */
  Intake(Scheduler scheduler, Probe probe, Pressure pressure, IntPredicate replicasBehind) {
    this.scheduler = scheduler;
    this.probe = probe;
    this.pressure = pressure;
    this.replicasBehind = replicasBehind;
    rushEndsNanos = scheduler.nowNanos();
  }

  /** Does the request's work now or later, or refuses it as {@code OVERLOADED}, untouched. */
  <T> Async<T> admit(Request request, Supplier<Async<T>> work) {
    return admit(isClaim(request), request.getWrite().getState().size(), work);
  }

  /**
   * Many clusters can send cluster requests at once. Those to the directory serve claims, as a
   * rule.
   */
  <T> Async<T> admit(ClusterRequest remote, Supplier<Async<T>> work) {
    return admit(remote.getTable() == ShardId.DIRECTORY, remote.getSerializedSize(), work);
  }

  /** Refuses a request that would wait too long for a slow replica of its shard. */
  void requireTime(Request request, long waitNanos) {
    long ownersPatience = request.getUnsure() ? UNSURE_PATIENCE_NANOS : OWNERS_PATIENCE_NANOS;
    if (waitNanos > (isClaim(request) ? PATIENCE_NANOS : ownersPatience)) {
      probe.count("call_shed_for_slow_replica");
      throw shed();
    }
  }

  private <T> Async<T> admit(boolean claim, int bytes, Supplier<Async<T>> work) {
    Queue<Waiting<?>> queue = claim ? claimants : owners;
    if ((claim && pastLimits(scheduler.nowNanos()))
        || queue.size() >= MAX_WAITING
        || waitingBytes + bytes > MAX_WAITING_BYTES) {
      return Async.refused(shed());
    }
    if (!queueing && sliceLeft > 0) {
      spend(bytes);
      return Async.attempt(work);
    }
    var result = new Async<T>();
    queue.add(new Waiting<>(scheduler.nowNanos(), bytes, work, result));
    waitingBytes += bytes;
    if (!queueing) {
      queueing = true;
      scheduler.after(0, this::nextSlice);
    }
    return result;
  }

  private void nextSlice() {
    long now = scheduler.nowNanos();
    pressure.waited(longestWaitNanos(claimants, now));
    shedLate(claimants, PATIENCE_NANOS, now);
    shedLate(owners, OWNERS_PATIENCE_NANOS, now);
    sliceLeft = SLICE;
    while (sliceLeft > 0 && hasWaiting()) {
      Waiting<?> call = take(ownerIsNext(now) ? owners : claimants);
      spend(call.bytes());
      call.start();
    }
    queueing = hasWaiting();
    if (queueing) {
      scheduler.after(0, this::nextSlice);
    }
  }

  /** Whether an activation must be turned away as it comes, which begins or prolongs a rush. */
  private boolean pastLimits(long now) {
    Limits limits = limits(now);
    boolean past =
        longestWaitNanos(claimants, now) > limits.waitNanos()
            || replicasBehind.test(limits.uncommitted());
    if (past) {
      rushEndsNanos = now + RUSH_NANOS;
    }
    return past;
  }

  private boolean ownerIsNext(long now) {
    return !owners.isEmpty()
        && longestWaitNanos(owners, now)
            >= Math.min(longestWaitNanos(claimants, now), limits(now).fairNanos());
  }

  private Limits limits(long now) {
    return now - rushEndsNanos < 0 ? RUSH : CALM;
  }

  private void shedLate(Queue<Waiting<?>> queue, long patienceNanos, long now) {
    while (longestWaitNanos(queue, now) > patienceNanos) {
      rushEndsNanos = now + RUSH_NANOS;
      take(queue).result().refuse(shed());
    }
  }

  private Waiting<?> take(Queue<Waiting<?>> queue) {
    Waiting<?> call = queue.remove();
    waitingBytes -= call.bytes();
    return call;
  }

  private boolean hasWaiting() {
    return !owners.isEmpty() || !claimants.isEmpty();
  }

  private void spend(int bytes) {
    sliceLeft -= 1 + bytes / BYTES_PER_CALL;
  }

  private Refusal shed() {
    probe.count("call_shed");
    pressure.shed();
    return overloaded;
  }

  private static long longestWaitNanos(Queue<Waiting<?>> queue, long now) {
    return queue.isEmpty() ? 0 : now - queue.element().sinceNanos();
  }

  private static boolean isClaim(Request request) {
    return request.hasActivate() || request.hasMint();
  }
}
