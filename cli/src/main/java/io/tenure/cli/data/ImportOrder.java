package io.tenure.cli.data;

import io.tenure.protocol.Ids;

/**
 * The order in which names share the most parcels. A parcel is for one shard, and in the directory
 * for one slot too. A name's entry is under the checksum of a prefix and its id, and a CRC is
 * linear: ids of one length that agree in some bits of their hashes agree in those of their
 * entries.
 */
public final class ImportOrder {
  /** The least usual number of shards. With more, neighbours in this order still share theirs. */
  public static final int RANGES = 1_024;

  private static final int LENGTHS = 64;
  private static final int SLOTS = 16;
  private static final int SHARDS_IN_A_RANGE = 64;

  private ImportOrder() {}

  /** Never negative. */
  public static int of(String id) {
    long hash = Ids.hash(id);
    int length = Ids.shard(hash, RANGES) * LENGTHS + id.length() % LENGTHS;
    int slot = length * SLOTS + (int) (hash % SLOTS);
    return slot * SHARDS_IN_A_RANGE
        + Ids.shard(hash, RANGES * SHARDS_IN_A_RANGE) % SHARDS_IN_A_RANGE;
  }

  /** Senders that share names out by range each keep whole parcels. */
  public static int range(int place) {
    return place / (LENGTHS * SLOTS * SHARDS_IN_A_RANGE);
  }
}
