package io.tenure.host.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a host through a disk that something else has filled. A write that finds no room first takes
 * that of a reserve file, and after that waits, so that the core sees only a slow disk.
 */
final class Room {
  /** The file system's usable bytes. */
  interface Gauge {
    long read() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Room.class);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final long MOST_RESERVED = 4 << 20;

  /** The JDK has no exception for a full disk, so a failure with less than this free is one. */
  private static final long FULL_BYTES = 1 << 20;

  private final Path reserve;
  private final Gauge usable;
  private final int reserveBytes;
  private volatile boolean wantsReserve = true;
  private volatile boolean closed;

  Room(Path reserve, Gauge usable, long capacityBytes) {
    this.reserve = reserve;
    this.usable = usable;
    reserveBytes = (int) Math.min(MOST_RESERVED, capacityBytes / 256);
  }

  /**
   * Runs a write on a disk thread, again and again while the disk is full. It must not include the
   * sync of bytes written before it, since a second sync could succeed without them.
   */
  void patiently(Lanes.Job write) throws IOException {
    boolean mayHaveBeenFull = true;
    for (boolean waited = false; ; ) {
      try {
        write.run();
        if (waited) {
          // It may have been tried in vain meanwhile.
          wantsReserve = true;
          LOG.info("The disk of {} has room again", reserve.getParent());
        }
        return;
      } catch (IOException failed) {
        boolean full = usable.read() < FULL_BYTES || NoRoom.caused(failed);
        if (closed || !(full || mayHaveBeenFull)) {
          throw failed;
        }
        // Space may have been freed between the failure and the reading.
        mayHaveBeenFull = full;
        if (!full) {
          LOG.warn(
              "A write in {} failed ({}), and is made once more in case the disk was briefly full",
              reserve.getParent(),
              failed.toString());
        } else if (!spendReserve()) {
          if (!waited) {
            LOG.error(
                "The disk of {} is full; writes wait until space is freed", reserve.getParent());
          }
          waited = true;
          pause();
        }
      }
    }
  }

  /** True once for each time that the reserve is missing and there is ample room for it. */
  boolean timeToReserve(long usableBytes) {
    boolean due = wantsReserve && usableBytes > FULL_BYTES + 4L * reserveBytes;
    if (due) {
      wantsReserve = false;
    }
    return due;
  }

  /** Random bytes, which no file system can compress. A host can do without them. */
  synchronized void reserve() {
    try {
      if (!Files.exists(reserve) || Files.size(reserve) != reserveBytes) {
        var filler = new byte[64 << 10];
        try (var out = Files.newOutputStream(reserve)) {
          for (int left = reserveBytes; left > 0; left -= filler.length) {
            ThreadLocalRandom.current().nextBytes(filler);
            out.write(filler, 0, Math.min(left, filler.length));
          }
        }
      }
    } catch (IOException failed) {
      LOG.warn("Cannot write {}: {}", reserve, failed.getMessage());
    }
  }

  /** Makes the writes that wait fail. */
  void close() {
    closed = true;
  }

  private synchronized boolean spendReserve() throws IOException {
    wantsReserve = true;
    boolean had = Files.deleteIfExists(reserve);
    if (had) {
      LOG.warn("The disk is full, so {} is given up; free some space", reserve);
    }
    return had;
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(RETRY);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("stopped while waiting for room");
    }
  }
}
