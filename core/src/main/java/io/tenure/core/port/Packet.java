package io.tenure.core.port;

import com.google.protobuf.Message;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;

/**
 * One message between hosts.
 *
 * @param group the sender's group, or 0 before it has one
 * @param clusterId the id of the sender's cluster, or 0 before it has one
 * @param version the sender's configuration version
 * @param call 0 for a one-way message, positive for a request, and negated for its reply
 */
public record Packet(long group, long clusterId, long version, long call, Message body) {
  /** Whether no player waits for it, so that it may be sent a few milliseconds late. */
  public boolean patient() {
    return (body instanceof ShardBatch batch && batch.getPatient())
        || (body instanceof ShardBatchAck ack && ack.getPatient());
  }
}
