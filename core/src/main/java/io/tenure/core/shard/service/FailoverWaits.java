package io.tenure.core.shard.service;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.work.Timings;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Calls that wait for their shard to have a primary again. Sent away, they would keep coming back
 * while the hosts are busiest, and then be backing off when the shard opens.
 */
final class FailoverWaits {

  private final Scheduler scheduler;
  private final Map<ShardId, Async<Done>> open = new HashMap<>();
  private final Set<ShardId> underWay = new HashSet<>();

  FailoverWaits(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Never refused. */
  Async<Done> await(ShardId shard) {
    return open.computeIfAbsent(
        shard,
        _ -> {
          var over = new Async<Done>();
          scheduler.after(
              Timings.FAILOVER_PATIENCE_NANOS,
              () -> {
                open.remove(shard, over);
                over.complete(Done.DONE);
              });
          return over;
        });
  }

  /**
   * This host is to serve the shard. That comes only some rounds after the term has opened, once
   * the last primary's tail has committed.
   */
  void begin(ShardId shard) {
    underWay.add(shard);
  }

  boolean isUnderWay(ShardId shard) {
    return underWay.contains(shard);
  }

  boolean has(ShardId shard) {
    return open.containsKey(shard);
  }

  void end(ShardId shard) {
    underWay.remove(shard);
    Async<Done> over = open.remove(shard);
    if (over != null) {
      // Not from inside the step that opens the shard.
      scheduler.soon(() -> over.complete(Done.DONE));
    }
  }
}
