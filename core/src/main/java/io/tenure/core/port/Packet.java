package io.tenure.core.port;

import com.google.protobuf.Message;

/**
 * One message between hosts.
 *
 * @param group the sender's group, or 0 before it has one
 * @param clusterId the id of the sender's cluster, or 0 before it has one
 * @param version the sender's configuration version
 * @param call 0 for a one-way message, positive for a request, and negated for its reply
 */
public record Packet(long group, long clusterId, long version, long call, Message body) {}
