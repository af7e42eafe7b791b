package io.tenure.core.store;

import io.tenure.core.port.Scheduler;

/** How much one step of background work may do before it gives the core thread back. */
final class Budget {
  private static final long NANOS = 500_000;
  private static final int BYTES = 256 << 10;

  /** A read costs about as much as so many bytes do. */
  private static final int READ_BYTES = 1 << 10;

  private final Scheduler scheduler;
  private final long began;
  private long spentBytes;

  Budget(Scheduler scheduler) {
    this.scheduler = scheduler;
    began = scheduler.nowNanos();
  }

  boolean isLeft() {
    return spentBytes < BYTES;
  }

  void spend(long bytes) {
    spentBytes += bytes;
  }

  /** A read may have waited for the disk, so the clock has its say. */
  void spendOnRead(long bytes) {
    spend(scheduler.nowNanos() - began < NANOS ? READ_BYTES + bytes : BYTES);
  }
}
