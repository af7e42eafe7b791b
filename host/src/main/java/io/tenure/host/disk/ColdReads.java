package io.tenure.host.disk;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices when reads miss the page cache, by how long they took, and has other threads make them
 * first. Handing a read over costs many times what a cached one does. So it asks the {@link
 * PageCache} about each; or where it cannot, hands over all of them, but only while misses are
 * common.
 */
final class ColdReads implements AutoCloseable {
  /** An SSD serves about this many reads at once. */
  private static final int THREADS = 16;

  /** Waking a thread is little beside so many cached reads. */
  private static final int LEAST_SHARE = 128;

  /** A cached read takes far less, with a nanosecond for each byte on top. */
  private static final long MISS_NANOS = 80_000;

  /** Of the last 64 reads. Fewer slow ones may be only a thread that lost its processor. */
  private static final int COMMON = 8;

  /** A miss holds the core's thread for as long as asking about this many reads does. */
  private static final int ASKS_PER_MISS = 256;

  private final Executor core;
  private final ThreadPoolExecutor threads = pool(THREADS, "read-");

  /** Apart, so that no client's read queues behind those of scans and copies. */
  private final ThreadPoolExecutor aheadThreads = pool(THREADS / 2, "read-ahead-");

  /** A bit for each of the latest reads, set if it was slow. */
  private long latest;

  private int asksEarned;
  private @Nullable PageCache pageCache;
  private boolean askingWorks;

  ColdReads(Executor core) {
    this.core = core;
  }

  private static ThreadPoolExecutor pool(int size, String name) {
    var pool =
        new ThreadPoolExecutor(
            size,
            size,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name, 0).daemon().factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  boolean areCommon() {
    return Long.bitCount(latest) >= COMMON;
  }

  boolean areWorthFetching() {
    return areCommon() || (askingWorks && asksEarned > COMMON / 2 * ASKS_PER_MISS);
  }

  /** Whether it should be asked about bytes that were just read, to learn if asking works. */
  boolean wantsTrial(long nanos, int bytes) {
    return !askingWorks && asksEarned > 2 * ASKS_PER_MISS && isMiss(nanos, bytes);
  }

  boolean isCached(IntSupplier descriptor, long offset, int bytes) {
    if (pageCache == null && PageCache.canBeAsked()) {
      pageCache = new PageCache();
    }
    if (pageCache == null || !pageCache.has(descriptor.getAsInt(), offset, bytes)) {
      return false;
    }
    askingWorks = true;
    note(0, bytes);
    return true;
  }

  /** Fills the buffer if it was just asked about those bytes. */
  boolean readAsked(int descriptor, long offset, ByteBuffer into) {
    return pageCache != null && pageCache.read(descriptor, offset, into);
  }

  void forgetAsked() {
    if (pageCache != null) {
      pageCache.forget();
    }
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

  /** The same for many, which no client waits for. */
  <T> void shareOut(List<T> reads, Consumer<T> read, Runnable done) {
    int shares = Math.clamp(reads.size() / LEAST_SHARE, 1, THREADS / 2);
    var left = new AtomicInteger(shares);
    for (int n = 0; n < shares; n++) {
      List<T> share = reads.subList(reads.size() * n / shares, reads.size() * (n + 1) / shares);
      aheadThreads.execute(
          () -> {
            try {
              share.forEach(read);
            } finally {
              if (left.decrementAndGet() == 0) {
                core.execute(done);
              }
            }
          });
    }
  }

  @Override
  public void close() {
    threads.close();
    aheadThreads.close();
  }

  private void note(long nanos, int bytes) {
    latest = (latest << 1) | (isMiss(nanos, bytes) ? 1 : 0);
    asksEarned =
        Math.clamp(
            asksEarned + (isMiss(nanos, bytes) ? ASKS_PER_MISS : -1), 0, COMMON * ASKS_PER_MISS);
  }

  private static boolean isMiss(long nanos, int bytes) {
    return nanos > MISS_NANOS + bytes;
  }
}
