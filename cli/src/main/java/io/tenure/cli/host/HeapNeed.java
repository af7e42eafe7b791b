package io.tenure.cli.host;

import java.util.Arrays;
import java.util.OptionalInt;

/** How much free heap a host should have, by how fast it has lately made garbage. */
final class HeapNeed {
  /** No more, since a virtual machine may take milliseconds to supply each new huge page. */
  private static final int ROOM_SECONDS = 4;

  private static final long MOST_ROOM_BYTES_A_LOOP = 1 << 30;

  private static final long BUSY_BYTES_PER_SECOND = 3 << 20;

  private final long maxHeapBytes;
  private final long mostRoomBytes;

  /** The least of these counts, so that a short burst takes no memory. */
  private final long[] lastSeconds = new long[3];

  private int next;

  HeapNeed(long maxHeapBytes, int loops) {
    mostRoomBytes = MOST_ROOM_BYTES_A_LOOP * loops;
    this.maxHeapBytes = maxHeapBytes;
  }

  void noteSecond(long allocatedBytes) {
    lastSeconds[next] = allocatedBytes;
    next = (next + 1) % lastSeconds.length;
  }

  boolean isBusy() {
    return bytesPerSecond() >= BUSY_BYTES_PER_SECOND;
  }

  /** Empty unless the heap would grow by half, since growing costs a marking. */
  OptionalInt freePercentToGrow(long keptBytes, long heapBytes) {
    // G1 marks without a break while more than 45% of the heap is kept.
    long room = Math.max(keptBytes * 5 / 2, ROOM_SECONDS * bytesPerSecond());
    long wantedBytes = Math.min(maxHeapBytes, keptBytes + Math.min(mostRoomBytes, room));
    if (!isBusy() || keptBytes == 0) {
      return OptionalInt.empty();
    }
    int keptPercent = (int) Math.ceilDiv(100 * keptBytes, wantedBytes);
    return 100 * keptBytes / keptPercent >= heapBytes * 3 / 2
        ? OptionalInt.of(100 - keptPercent)
        : OptionalInt.empty();
  }

  private long bytesPerSecond() {
    return Arrays.stream(lastSeconds).min().orElseThrow();
  }
}
