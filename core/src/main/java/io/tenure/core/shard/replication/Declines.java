package io.tenure.core.shard.replication;

import io.tenure.core.port.Ports;
import io.tenure.core.shard.ShardId;
import io.tenure.core.view.Views;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * When a host whose tail is damaged leads all the same. It then sends entries without the states
 * that it has lost, which may cost those records. So another member gets its chance first.
 */
public final class Declines {
  /** Time for the controller to choose another member, or for a copy to mend the damage. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

  private final Ports ports;
  private final Views views;

  /** Since when the map has shown that this host declined. */
  private final Map<ShardId, Long> heardAtNanos = new HashMap<>();

  public Declines(Ports ports, Views views) {
    this.ports = ports;
    this.views = views;
  }

  /** The map has changed for a shard. */
  void follow(ShardId shard) {
    ShardState state = views.current().shard(shard.packed());
    if (state != null && state.getDeclinedList().contains(ports.self().name())) {
      heardAtNanos.putIfAbsent(shard, ports.scheduler().nowNanos());
    } else {
      heardAtNanos.remove(shard);
    }
  }

  /**
   * @param open whether the term has opened, after which nobody else can take it
   */
  boolean mustDoWithoutStates(ShardId shard, boolean open) {
    Long heard = heardAtNanos.get(shard);
    return open || (heard != null && ports.scheduler().nowNanos() - heard >= PATIENCE_NANOS);
  }
}
