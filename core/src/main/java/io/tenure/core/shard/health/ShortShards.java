package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shards that lack a complete copy, whatever the cause. */
final class ShortShards {
  /** Fewer are what one host of a large cluster holds. */
  private static final double MANY = 0.008;

  private static final long LONG_NANOS = SECONDS.toNanos(2);
  private static final int TIMES_REMEMBERED = 20;
  private static final long LONGEST_MEMORY_NANOS = SECONDS.toNanos(300);

  private final Scheduler scheduler;
  private final ShardMap map;
  private final Map<ShardId, ShardState> lacking = new HashMap<>();
  private long fewAtNanos;
  private long dearUntilNanos;
  private long repairNanos;

  ShortShards(Scheduler scheduler, ShardMap map) {
    this.scheduler = scheduler;
    this.map = map;
    dearUntilNanos = scheduler.nowNanos();
    map.onChange(this::note);
  }

  /** Whether there are many, and have been for long. */
  boolean haveLasted() {
    return areMany() && scheduler.nowNanos() - fewAtNanos > LONG_NANOS;
  }

  /** A long repair shows that copies are dear here. For how much longer is that remembered? */
  long dearForNanos() {
    long now = scheduler.nowNanos();
    if (haveLasted()) {
      long nanos = Math.min(TIMES_REMEMBERED * (now - fewAtNanos), LONGEST_MEMORY_NANOS);
      dearUntilNanos += Math.max(0, now + nanos - dearUntilNanos);
    }
    return Math.max(0, dearUntilNanos - now);
  }

  /** The longest repair that has ended since copies were last cheap; zero while they are. */
  long repairNanos() {
    return dearForNanos() == 0 ? 0 : repairNanos;
  }

  /** Whether one of them would have a single complete copy without the host. */
  boolean isSecondCopy(String host) {
    return lacking.values().stream()
        .anyMatch(state -> state.getCompleteCount() == 2 && state.getCompleteList().contains(host));
  }

  private boolean areMany() {
    return lacking.size() > MANY * map.states().size();
  }

  private void note(List<ShardId> changed) {
    repairNanos = repairNanos();
    boolean lasted = haveLasted();
    if (!areMany()) {
      fewAtNanos = scheduler.nowNanos();
    }
    for (ShardId shard : changed) {
      ShardState state = map.state(shard);
      if (state != null && state.getCompleteCount() < state.getOpen().getReplicas()) {
        lacking.put(shard, state);
      } else {
        lacking.remove(shard);
      }
    }
    if (lasted && !areMany()) {
      repairNanos = Math.max(repairNanos, scheduler.nowNanos() - fewAtNanos);
    }
  }
}
