package io.tenure.core.gateway;

import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Pressure;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Errand;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Starts calls about objects a slice at a time, so that renewals, votes and replication get the
 * thread in between however much is offered. Owners go first: turning an activation away also
 * spares the host the writes and the release that would have followed it.
 */
final class Intake {
  /**
   * A millisecond or two of small calls, whose data is still in the cache when they are sent on.
   */
  private static final int SLICE = 128;

  /** So many bytes of state cost about as much as a small call. */
  private static final int BYTES_PER_CALL = 8 << 10;

  /** Long enough to ride out a pause, and short enough that the queue is gone soon after a rush. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * For this long after shedding, a short queue is enough to turn activations away as they come. A
   * refusal after a wait costs several times as much, as the call outlives cache and collections.
   */
  private static final long RUSH_NANOS = Duration.ofMillis(250).toNanos();

  private static final long RUSH_PATIENCE_NANOS = Duration.ofMillis(25).toNanos();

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
  private final BooleanSupplier replicasBehind;
  private final Queue<Waiting<?>> owners = new ArrayDeque<>(0);
  private final Queue<Waiting<?>> claimants = new ArrayDeque<>(0);
  private final Refusal overloaded =
      new Refusal(ErrorCode.OVERLOADED, "this host has more work than it can do", RETRY_AFTER_MS);
  private int sliceLeft = SLICE;
  private int waitingBytes;
  private boolean queueing;
  private long rushEndsNanos;
  private boolean closed;

  /** {@code replicasBehind} is true while the queue is at the disks and not at this thread. */
  Intake(Scheduler scheduler, Probe probe, Pressure pressure, BooleanSupplier replicasBehind) {
    this.scheduler = scheduler;
    this.probe = probe;
    this.pressure = pressure;
    this.replicasBehind = replicasBehind;
    rushEndsNanos = scheduler.nowNanos();
  }

  /** Does the request's work now or later, or refuses it as {@code OVERLOADED}, untouched. */
  <T> Async<T> admit(Request request, Supplier<Async<T>> work) {
    boolean claim = request.hasActivate() || request.hasMint();
    return admit(claim, request.getWrite().getState().size(), work);
  }

  /** Many clusters can send errands at once. Those to the directory serve claims, as a rule. */
  <T> Async<T> admit(Errand errand, Supplier<Async<T>> work) {
    return admit(errand.getTable() == ShardId.DIRECTORY, errand.getSerializedSize(), work);
  }

  private <T> Async<T> admit(boolean claim, int bytes, Supplier<Async<T>> work) {
    Queue<Waiting<?>> queue = claim ? claimants : owners;
    if ((claim && (closed || replicasBehind.getAsBoolean()))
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
    pressure.waited(longestWaitNanos(now));
    boolean overdue = longestWaitNanos(now) > PATIENCE_NANOS;
    while (longestWaitNanos(now) > PATIENCE_NANOS) {
      Waiting<?> late = claimants.remove();
      waitingBytes -= late.bytes();
      late.result().refuse(shed());
    }
    sliceLeft = SLICE;
    while (sliceLeft > 0 && hasWaiting()) {
      Waiting<?> call = owners.isEmpty() ? claimants.remove() : owners.remove();
      waitingBytes -= call.bytes();
      spend(call.bytes());
      call.start();
    }
    closed = now - rushEndsNanos < 0 && longestWaitNanos(now) > RUSH_PATIENCE_NANOS;
    if (overdue || closed) {
      rushEndsNanos = now + RUSH_NANOS;
    }
    queueing = hasWaiting();
    if (queueing) {
      scheduler.after(0, this::nextSlice);
    }
  }

  private long longestWaitNanos(long now) {
    return claimants.isEmpty() ? 0 : now - claimants.element().sinceNanos();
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
}
