package io.tenure.core.shard.copying;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Pressure;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMapMachine;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Keeps all of a host's copying, in and out, behind its clients. It reads or stores one page at a
 * time, for the shard with the fewest copies, and then rests for as long as the pressure asks.
 */
public final class CopySteps {
  /** What a page costs outside its step: the messages, the write and the garbage. */
  private static final long UNSEEN_NANOS = 200_000;

  /** So that a pause of the process in the middle of a step does not stop the copying. */
  private static final long MAX_REST_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * After this another host's request is refused, and it tries its next source. That bounds the
   * queue, as each host asks for a few pages at a time.
   */
  static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Step<T>(
      int copies, long order, long atNanos, Peer target, Supplier<T> work, Async<T> result) {
    void run() {
      Async.attempt(() -> Async.of(work.get())).forwardTo(result);
    }
  }

  private final Peer self;
  private final Scheduler scheduler;
  private final Pressure pressure;
  private final ShardMapMachine map;
  private final Queue<Step<?>> waiting =
      new PriorityQueue<>(
          Comparator.<Step<?>>comparingInt(Step::copies).thenComparingLong(Step::order));
  private long steps;
  private long restedNanos;
  private boolean timerSet;

  public CopySteps(Ports ports, Pressure pressure, ShardMapMachine map) {
    self = ports.self();
    scheduler = ports.scheduler();
    this.pressure = pressure;
    this.map = map;
    restedNanos = scheduler.nowNanos();
  }

  /** A step of a copy to this host. */
  <T> Async<T> inTurn(ShardId shard, Supplier<T> work) {
    return inTurn(shard, self, work);
  }

  /** A step of a copy to the target. One to a shard's primary runs at once: clients wait for it. */
  <T> Async<T> inTurn(ShardId shard, Peer target, Supplier<T> work) {
    ShardState state = map.state(shard);
    int copies = state == null ? 0 : state.getCompleteCount();
    var step = new Step<>(copies, ++steps, scheduler.nowNanos(), target, work, new Async<>());
    if (state != null && Terms.is(Terms.primary(state), target)) {
      step.run();
    } else {
      waiting.add(step);
      setTimer();
    }
    return step.result();
  }

  private void setTimer() {
    if (!timerSet && !waiting.isEmpty()) {
      timerSet = true;
      pressure.after(Math.max(0, restedNanos - scheduler.nowNanos()), this::next);
    }
  }

  private void next() {
    long began = scheduler.nowNanos();
    List<Step<?>> overdue =
        waiting.stream()
            .filter(step -> began - step.atNanos() > PATIENCE_NANOS && !step.target().equals(self))
            .toList();
    for (Step<?> step : overdue) {
      waiting.remove(step);
      step.result().refuse(new Refusal(ErrorCode.OVERLOADED, "more urgent copies go first"));
    }
    if (!waiting.isEmpty()) {
      waiting.remove().run();
    }
    long now = scheduler.nowNanos();
    restedNanos = now + Math.min(MAX_REST_NANOS, pressure.restNanos(now - began + UNSEEN_NANOS));
    timerSet = false;
    setTimer();
  }
}
