package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.ShardState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What verdicts may cost. Each leaves a host's shards short of a copy until they are filled, which
 * takes a moment or many minutes. So this watches how many are short, whatever the cause, and knows
 * no sizes. See journal/hiding-slow-hosts.md.
 */
final class CopyBudget {
  /** The share of the shards that may be short, on average. */
  private static final double SHARE = 0.008;

  /** So much unused budget is saved up. */
  private static final double SAVED_NANOS = SHARE * SECONDS.toNanos(30);

  /** A greater debt shows that copies take long here. */
  private static final double DEEP_DEBT_NANOS = SHARE * SECONDS.toNanos(60);

  /** About what one verdict costs a small cluster whose disks are well filled. */
  private static final double MOST_DEBT_NANOS = SHARE * SECONDS.toNanos(300);

  private final Scheduler scheduler;
  private final ShardMap map;
  private final Set<ShardId> lacking = new HashSet<>();
  private double balanceNanos = SAVED_NANOS;
  private long asOfNanos;

  CopyBudget(Scheduler scheduler, ShardMap map) {
    this.scheduler = scheduler;
    this.map = map;
    asOfNanos = scheduler.nowNanos();
    map.onChange(this::note);
  }

  boolean isSpent() {
    settle();
    return balanceNanos < 0;
  }

  /** Whether it is spent and still being spent, or will take long to recover. */
  boolean isFarBehind() {
    return isSpent() && (lackingShare() > SHARE || balanceNanos < -DEEP_DEBT_NANOS);
  }

  boolean isSecondCopy(String host) {
    return lacking.stream()
        .map(map::state)
        .anyMatch(
            state ->
                state != null
                    && state.getCompleteCount() == 2
                    && state.getCompleteList().contains(host));
  }

  private double lackingShare() {
    return (double) lacking.size() / Math.max(1, map.states().size());
  }

  private void note(List<ShardId> changed) {
    settle();
    for (ShardId shard : changed) {
      ShardState state = map.state(shard);
      if (state != null && state.getCompleteCount() < state.getOpen().getReplicas()) {
        lacking.add(shard);
      } else {
        lacking.remove(shard);
      }
    }
  }

  private void settle() {
    long now = scheduler.nowNanos();
    double used = lackingShare();
    balanceNanos =
        Math.clamp(
            balanceNanos + (SHARE - used) * (now - asOfNanos), -MOST_DEBT_NANOS, SAVED_NANOS);
    asOfNanos = now;
  }
}
