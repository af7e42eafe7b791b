package io.tenure.core.port;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.core.wire.Flat;

/**
 * One message between hosts.
 *
 * @param group the sender's group, or 0 before it has one
 * @param clusterId the id of the sender's cluster, or 0 before it has one
 * @param version the sender's configuration version
 * @param call 0 for a one-way message, positive for a request, and negated for its reply
 */
public record Packet(long group, long clusterId, long version, long call, Message body) {
  /** The same stamps on a {@link Flat} that has its own copy of the bytes. */
  public Packet withFlat(byte[] bytes, int offset, int length) {
    var flat = Flat.newBuilder().setBytes(ByteString.copyFrom(bytes, offset, length)).build();
    return new Packet(group, clusterId, version, call, flat);
  }
}
