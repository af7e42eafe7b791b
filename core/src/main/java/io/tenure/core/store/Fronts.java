package io.tenure.core.store;

import java.nio.ByteBuffer;

/** Copies of the fronts that wait for an {@link Echo}, end to end. Each is known by its offset. */
final class Fronts {
  private static final int ADDRESS = 0;
  private static final int SLOT = 8;
  private static final int LENGTH = 12;
  private static final int ECHOED_NEARBY = 16;
  private static final int FRAME = 17;

  private ByteBuffer bytes = ByteBuffer.allocate(0);
  private int end;

  /** Where in {@link #bytes} a front's frame begins. */
  static int frameOf(int front) {
    return front + FRAME;
  }

  void add(long address, int slot, ByteBuffer in, int at) {
    int length = (int) Frames.frontBytesAt(in, at);
    if (bytes.capacity() - end < FRAME + length) {
      resize(end + end / 2 + FRAME + length);
    }
    bytes.putLong(end + ADDRESS, address).putInt(end + SLOT, slot).putInt(end + LENGTH, length);
    bytes.put(end + ECHOED_NEARBY, (byte) 0).put(end + FRAME, in, at, length);
    end += FRAME + length;
  }

  ByteBuffer bytes() {
    return bytes;
  }

  /** The first is at zero, unless this is zero. */
  int end() {
    return end;
  }

  int next(int front) {
    return front + FRAME + length(front);
  }

  long address(int front) {
    return bytes.getLong(front + ADDRESS);
  }

  long endAddress(int front) {
    return address(front) + length(front);
  }

  /** Its replica's, if it is an entry. */
  int slot(int front) {
    return bytes.getInt(front + SLOT);
  }

  int length(int front) {
    return bytes.getInt(front + LENGTH);
  }

  /** One that reaches into the address's page is echoed there, and again after it. */
  boolean isWantedAt(int front, long address, boolean resting) {
    return isDueAt(front, address)
        || (bytes.get(front + ECHOED_NEARBY) == 0
            && (resting || Segment.endsInPageBefore(address(front) + 1, address)));
  }

  boolean isDueAt(int front, long address) {
    return Segment.endsInPageBefore(endAddress(front), address);
  }

  void echoed(int front) {
    bytes.put(front + ECHOED_NEARBY, (byte) 1);
  }

  void removeDueAt(long address) {
    int kept = 0;
    for (int front = 0, next; front < end; front = next) {
      next = next(front);
      if (!isDueAt(front, address)) {
        System.arraycopy(bytes.array(), front, bytes.array(), kept, next - front);
        kept += next - front;
      }
    }
    end = kept;
  }

  /** Gives back what a burst took. */
  void shrink() {
    if (bytes.capacity() > end) {
      resize(end);
    }
  }

  private void resize(int capacity) {
    bytes = ByteBuffer.allocate(capacity).put(0, bytes, 0, end);
  }
}
