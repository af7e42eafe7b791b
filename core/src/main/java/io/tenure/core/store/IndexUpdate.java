package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import org.jspecify.annotations.Nullable;

/**
 * A logged entry on its way into the index. All that its row needs is worked out as it is logged,
 * and kept in this one object. By the commit each other one would be a wait for memory.
 */
final class IndexUpdate {
  final long high;
  final long low;
  final long position;
  final long address;
  final int frontBytes;
  final int bytes;
  final ShardEntry.Kind kind;
  final ShardEntry front;
  boolean bodyLost;

  /** The one after it in a replica's tail. */
  @Nullable IndexUpdate next;

  IndexUpdate(Logged logged, Digest key) {
    front = logged.front();
    address = logged.address();
    bodyLost = logged.bodyLost();
    high = key.high();
    low = key.low();
    kind = front.getKind();
    position = front.getPosition();
    frontBytes = FrameCodec.frontBytes(front);
    bytes = logged.bytes();
  }

  Digest key() {
    return new Digest(high, low);
  }

  Logged logged() {
    return new Logged(front, address, bytes, bodyLost);
  }
}
