package io.tenure.host;

import io.tenure.core.store.Logs;

/**
 * How many threads should serve a host's shards. See journal/shard-loops.md.
 *
 * @param insisted whether a folder that has another count is dealt anew. Otherwise only a new
 *     folder gets this one
 */
public record LoopCount(int count, boolean insisted) {
  public static final LoopCount ONE = new LoopCount(1, false);

  /** With fewer, further loops only split the batches. */
  private static final int LEAST_PROCESSORS = 8;

  /** Each has a log to flush, and a link to each peer. */
  private static final int MOST_UNASKED = 16;

  /** Room for one loop's buffers, and for a few of the largest states on their way through it. */
  private static final long HEAP_BYTES_EACH = 256 << 20;

  public LoopCount {
    if (count < 1 || count > Logs.MOST) {
      throw new IllegalArgumentException("a host has 1 to " + Logs.MOST + " loops, not " + count);
    }
  }

  /** The other third of the processors is for sockets, disks and the collector. */
  public static LoopCount fitting(int processors, long heapBytes) {
    return processors < LEAST_PROCESSORS
        ? ONE
        : new LoopCount(
            Math.clamp(heapBytes / HEAP_BYTES_EACH, 1, Math.min(MOST_UNASKED, processors * 2 / 3)),
            false);
  }
}
