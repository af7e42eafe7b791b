package io.tenure.host.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Notices when reads miss the page cache, and has other threads make them first. Java cannot ask
 * whether a page is cached, so it goes by how long the latest reads took. Handing a read over costs
 * many times what a cached one does, so that is done only while misses are common.
 */
final class ColdReads implements AutoCloseable {
  /** An SSD serves about this many reads at once. */
  private static final int THREADS = 16;

  /** A cached read takes far less, with a nanosecond for each byte on top. */
  private static final long MISS_NANOS = 80_000;

  /** Of the last 64 reads. Fewer slow ones may be only a thread that lost its processor. */
  private static final int COMMON = 8;

  private final Executor core;
  private final ThreadPoolExecutor threads =
      new ThreadPoolExecutor(
          THREADS,
          THREADS,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("read-", 0).daemon().factory());

  /** A bit for each of the latest reads, set if it was slow. */
  private long latest;

  ColdReads(Executor core) {
    this.core = core;
    threads.allowCoreThreadTimeOut(true);
  }

  boolean areCommon() {
    return Long.bitCount(latest) >= COMMON;
  }

  /** A read on the core's thread. While reads are fetched first, a quick one shows nothing. */
  void took(long nanos, int bytes) {
    if (!areCommon()) {
      note(nanos, bytes);
    }
  }

  /** Runs the read on another thread, and then {@code done} on the core's. */
  void elsewhere(Runnable read, int bytes, Runnable done) {
    threads.execute(
        () -> {
          long began = System.nanoTime();
          read.run();
          long nanos = System.nanoTime() - began;
          core.execute(
              () -> {
                note(nanos, bytes);
                done.run();
              });
        });
  }

  @Override
  public void close() {
    threads.close();
  }

  private void note(long nanos, int bytes) {
    latest = (latest << 1) | (nanos > MISS_NANOS + bytes ? 1 : 0);
  }
}
