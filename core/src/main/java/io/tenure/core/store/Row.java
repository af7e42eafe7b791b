package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import java.nio.ByteBuffer;

/**
 * Where a committed record is in the log. The head and the body are in one frame, until a change to
 * the head alone.
 *
 * @param headBytes the front of the head's frame
 * @param bodyBytes all of the body's frame
 */
record Row(Digest key, long position, long headAt, long bodyAt, int headBytes, int bodyBytes) {
  /** In place of the address of a part that is damaged. */
  static final long LOST = 0;

  /** In place of the address of a tombstone's body. */
  static final long NONE = -1;

  static final int BYTES = 48;

  static Row read(ByteBuffer in) {
    var key = new Digest(in.getLong(), in.getLong());
    return new Row(key, in.getLong(), in.getLong(), in.getLong(), in.getInt(), in.getInt());
  }

  boolean isTombstone() {
    return bodyAt == NONE;
  }

  boolean isDamaged() {
    return headAt == LOST || bodyAt == LOST;
  }

  boolean isOneFrame() {
    return headAt == bodyAt;
  }

  Row losingBody() {
    return new Row(key, position, headAt, LOST, headBytes, bodyBytes);
  }

  /** Without whatever it had in the frame at an address. */
  Row losing(long address) {
    return new Row(
        key,
        position,
        headAt == address ? LOST : headAt,
        bodyAt == address ? LOST : bodyAt,
        headBytes,
        bodyBytes);
  }
}
