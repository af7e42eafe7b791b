package io.tenure.core.gateway;

import static io.tenure.protocol.Requests.stateBytes;

import io.tenure.core.ownership.Announcements;
import io.tenure.core.port.Probe;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.work.Job;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Timings;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells the {@link WorkScheduler} what kind of work a call is, its size, and how long it may wait.
 */
record Intake(WorkScheduler work, Probe probe) {
  /** Counts a call in the heap's account, or throws {@code OVERLOADED}. */
  void open(Request request, int stateBytes) {
    Work kind = kindOf(request);
    if (kind == Work.CLAIM) {
      work.noteClaim();
    }
    work.memory().openCall(kind, Memory.Use.WRITING, heldBytes(request, stateBytes));
  }

  void close(Request request, int stateBytes) {
    work.memory().closeCall(Memory.Use.WRITING, heldBytes(request, stateBytes));
  }

  /** No permit counts a small state, so a call that is to read one takes the room beforehand. */
  private static int heldBytes(Request request, int stateBytes) {
    return Requests.onlyReads(request) ? Memory.SMALL_BYTES : stateBytes;
  }

  /** Starts the call now or later, or sheds it. */
  void submit(Request request, Job call) {
    work.submit(kindOf(request), call);
  }

  /** Many clusters can send requests at once. Those to the directory serve claims, as a rule. */
  <T> Async<T> admit(ClusterRequest remote, Supplier<Async<T>> step) {
    Work kind = kindOf(remote);
    int bytes = remote.getSerializedSize();
    return work.memory()
        .open(
            kind,
            Memory.Use.REQUESTS,
            bytes,
            () -> work.run(kind, bytes, patienceNanos(kind), step));
  }

  /** Has an admitted request wait for its shard's next primary, and then for the thread again. */
  <T> Async<T> after(Async<?> failover, Request request, Supplier<Async<T>> step) {
    return work.memory()
        .hold(Memory.Use.AWAITING_PRIMARY, stateBytes(request), () -> failover)
        .then(over -> work.run(kindOf(request), stateBytes(request), patienceNanos(request), step));
  }

  /** Refuses a request that would wait too long for a slow replica of its shard. */
  void requireTime(Request request, long waitNanos) {
    if (waitNanos > 0 && waitNanos > patienceNanos(request)) {
      probe.count("call_shed_for_slow_replica");
      throw work.shed(kindOf(request));
    }
  }

  private static Work kindOf(Request request) {
    return switch (request.getCallCase()) {
      case ACTIVATE, MINT, POST, LOOK, UPDATE -> Work.CLAIM;
      case PREFETCH, RESERVE -> Work.PREFETCH;
      default -> Work.OWNER;
    };
  }

  private static Work kindOf(ClusterRequest remote) {
    if (remote.getFetch().hasClaim() && Announcements.isPrefetch(remote.getFetch().getClaim())) {
      return Work.PREFETCH;
    }
    if (remote.hasParcel()) {
      return Work.OWNER; // It is no claim, and goes on to wait as background work.
    }
    // A decision is told only once. A keeper that missed it needs a ballot to ship the name.
    boolean decided = remote.getDirectory().getEntry().getDecided();
    return remote.getTable() == ShardId.DIRECTORY && !decided ? Work.CLAIM : Work.OWNER;
  }

  static long patienceNanos(Request request) {
    long most =
        request.getUnsure() ? Timings.UNSURE_PATIENCE_NANOS : patienceNanos(kindOf(request));
    long given = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(request.getTimeoutMs()));
    return given == 0 ? most : Math.min(most, (long) (given * Timings.STARTING_SHARE));
  }

  private static long patienceNanos(Work kind) {
    return switch (kind) {
      case CLAIM -> Timings.CLAIM_PATIENCE_NANOS;
      case PREFETCH -> Timings.PREFETCH_PATIENCE_NANOS;
      default -> Timings.OWNER_PATIENCE_NANOS;
    };
  }
}
