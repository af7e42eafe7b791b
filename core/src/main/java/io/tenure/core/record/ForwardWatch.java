package io.tenure.core.record;

import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.view.Views;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Ends the calls that were passed to a primary which no longer is one. Only a new view can make it
 * so, and until then they cost no timer.
 */
final class ForwardWatch {
  /** The answer of a primary that has resigned may be on its way. */
  private static final long GRACE_NANOS = Duration.ofMillis(10).toNanos();

  private final Scheduler scheduler;
  private final Shards shards;

  /** Each open call, with whether its receiver has been replaced. */
  private final Map<Async<?>, BooleanSupplier> open = new LinkedHashMap<>();

  private boolean reviewDue;

  ForwardWatch(Scheduler scheduler, Views views, Shards shards) {
    this.scheduler = scheduler;
    this.shards = shards;
    views.onShardChange(_ -> reviewSoon());
    views.onHostsChange(this::reviewSoon);
  }

  <T> Async<T> watch(ShardId shard, Async<T> call) {
    Address receiver = shards.primaryAddress(shard);
    open.put(call, () -> !Objects.equals(receiver, shards.primaryAddress(shard)));
    call.always(() -> open.remove(call));
    return call;
  }

  private void reviewSoon() {
    if (!reviewDue && !open.isEmpty()) {
      reviewDue = true;
      scheduler.soon(this::review);
    }
  }

  private void review() {
    reviewDue = false;
    open.forEach(
        (call, replaced) -> {
          if (replaced.getAsBoolean()) {
            scheduler.after(GRACE_NANOS, () -> call.refuse(Watch.gone()));
          }
        });
  }
}
