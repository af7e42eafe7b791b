package io.tenure.core.store;

import io.tenure.core.wire.ShardEntry;

/**
 * An entry without its body, and where the log has it whole. A replay meets one for every shard, so
 * their bodies would not fit in the heap.
 *
 * @param bytes of the whole frame
 */
record Logged(ShardEntry front, long address, int bytes, boolean bodyLost) {
  Logged {
    front = front.getBody().isEmpty() ? front : front.toBuilder().clearBody().build();
  }

  static Logged of(Frame frame, long address) {
    return new Logged(frame.entry(), address, Frames.bytes(frame.entry()), frame.bodyLost());
  }

  int bodyBytes() {
    return bytes - Frames.frontBytes(front);
  }
}
