package io.tenure.core.shard;

import io.tenure.core.config.change.ChainId;
import io.tenure.core.wire.ShardPlacement;

/**
 * A hash range of one table.
 *
 * @param table a class's number, or {@link #DIRECTORY}
 */
public record ShardId(int table, int index) implements Comparable<ShardId> {
  public static final int DIRECTORY = ChainId.DIRECTORY;

  public static ShardId of(ShardPlacement placement) {
    return new ShardId(placement.getTable(), placement.getIndex());
  }

  public static ShardId unpack(long packed) {
    return new ShardId((int) (packed >>> 32), (int) packed);
  }

  /** How the store and the wire name a shard. */
  public long packed() {
    return (long) table << 32 | index;
  }

  @Override
  public int compareTo(ShardId other) {
    return Long.compare(packed(), other.packed());
  }

  @Override
  public String toString() {
    return table + "." + index;
  }
}
