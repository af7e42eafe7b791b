package io.tenure.core.port;

import java.nio.LongBuffer;

/**
 * What a machine keeps in memory about one data folder: how far each log has synced, and whether
 * the folder is known to be its host's latest. That outlives a process but not a reboot, and is in
 * no snapshot or copy of the disk. All is zero at first. Each log has one thread.
 */
public final class BootMemory {
  public static final int BYTES = 3 * Long.BYTES;

  /** Their order is stored. */
  public enum Log {
    CONTROLLER,
    STORE
  }

  /** Their order is stored. */
  public enum Finding {
    NONE,
    LATEST,
    /** A log lacks what it had synced in this boot. */
    PUT_BACK
  }

  private static final int FINDING = 2;

  private final LongBuffer words;

  public BootMemory(LongBuffer words) {
    this.words = words;
  }

  public Finding finding() {
    long stored = words.get(FINDING);
    return stored > 0 && stored < Finding.values().length
        ? Finding.values()[(int) stored]
        : Finding.NONE;
  }

  @SuppressWarnings("EnumOrdinal")
  public void note(Finding finding) {
    words.put(FINDING, finding.ordinal());
  }

  /** A new process has found that the log on the disk ends there. */
  public void opened(Log log, long end) {
    if (end < end(log)) {
      note(Finding.PUT_BACK);
    }
    mayShrinkTo(log, end);
  }

  /** Comes before a write that may shorten the log, since a process may end at any time. */
  public void mayShrinkTo(Log log, long end) {
    synced(log, Math.min(end, end(log)));
  }

  /** Comes before anybody is told of the sync. */
  @SuppressWarnings("EnumOrdinal")
  public void synced(Log log, long end) {
    words.put(log.ordinal(), end);
  }

  @SuppressWarnings("EnumOrdinal")
  private long end(Log log) {
    return words.get(log.ordinal());
  }
}
