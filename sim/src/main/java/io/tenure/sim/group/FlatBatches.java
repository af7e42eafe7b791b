package io.tenure.sim.group;

import com.google.protobuf.Message;
import io.tenure.core.shard.replication.BatchMessages;
import io.tenure.sim.world.FlatReader;

/** Shows each flat batch as a {@code ShardBatch}, so that a fault hits either form alike. */
public final class FlatBatches implements FlatReader {
  @Override
  public Message read(byte[] flat) {
    return BatchMessages.toMessage(flat, flat.length);
  }
}
