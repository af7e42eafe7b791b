package io.tenure.core.backup;

import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;

/** A cluster that has objects, and how many shards each class has there. */
public record Source(int seat, String cluster, int shards) {
  /** A hash that belongs to the shard. */
  static long hashIn(int shard, int shards) {
    if (shard < 0 || shard >= shards) {
      throw new Refusal(ErrorCode.INVALID, "there is no shard " + shard + " among " + shards);
    }
    return Math.ceilDiv((long) shard << 32, shards);
  }
}
