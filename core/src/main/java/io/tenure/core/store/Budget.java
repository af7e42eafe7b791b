package io.tenure.core.store;

import io.tenure.core.port.Scheduler;

/** How much one step of background work may do before it gives the core thread back. */
final class Budget {
  /** About half a millisecond. */
  static final int MOST_BYTES = 256 << 10;

  static final int NANOS_PER_BYTE = 2;

  /** A read costs about as much as so many bytes do. */
  private static final int READ_BYTES = 1 << 10;

  private final Scheduler scheduler;
  private final long began;
  private final long allowedBytes;
  private long spentBytes;
  private long dueBytes;

  Budget(Scheduler scheduler, long allowedBytes) {
    this(scheduler, allowedBytes, 0);
  }

  /** The step handles at least {@code dueBytes}, whatever its reads cost. */
  Budget(Scheduler scheduler, long allowedBytes, long dueBytes) {
    this.dueBytes = dueBytes;
    this.allowedBytes = allowedBytes;
    this.scheduler = scheduler;
    began = scheduler.freshNanos();
  }

  boolean isLeft() {
    return spentBytes < allowedBytes || dueBytes > 0;
  }

  void spend(long bytes) {
    spentBytes += bytes;
    dueBytes -= bytes;
  }

  /** A read may have waited for the disk, so the clock has its say. */
  void spendOnRead(long bytes) {
    boolean inTime = scheduler.freshNanos() - began < allowedBytes * NANOS_PER_BYTE;
    spend(bytes);
    spentBytes += inTime ? READ_BYTES : allowedBytes;
  }
}
