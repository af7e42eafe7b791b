package io.tenure.core.shard;

import io.tenure.core.wire.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a host's copy of a shard is for. None waits for one that comes later here. */
public enum CopyNeed {
  /** The shard is down to one. Of two new members only one has this, and so ends sooner. */
  SECOND_COPY,
  REFILL,
  MOVE;

  /** A member that lacks less, such as one that has come back, will be done before the other. */
  private static final long FEW_BYTES = 256 << 10;

  public static CopyNeed of(@Nullable ShardState shard, String host, long bytesToCome) {
    if (shard == null || !Terms.lacksACopy(shard)) {
      return MOVE;
    }
    return shard.getCompleteCount() <= 1 && (bytesToCome < FEW_BYTES || goesFirst(shard, host))
        ? SECOND_COPY
        : REFILL;
  }

  /** By turns, since the order of the members would give most shards to one host. */
  private static boolean goesFirst(ShardState shard, String host) {
    List<String> filling =
        Terms.hosts(Terms.latest(shard)).stream()
            .filter(member -> !shard.getCompleteList().contains(member))
            .sorted()
            .toList();
    return filling.isEmpty()
        || filling.get(shard.getPlacement().getIndex() % filling.size()).equals(host);
  }
}
