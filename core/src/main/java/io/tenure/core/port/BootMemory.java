package io.tenure.core.port;

import java.nio.LongBuffer;
import java.util.function.LongFunction;

/**
 * What a machine keeps in memory about one data folder: how far each log has synced, and whether
 * the folder is known to be its host's latest. That outlives a process but not a reboot, and is in
 * no snapshot or copy of the disk. Each log has one thread.
 */
@SuppressWarnings("EnumOrdinal")
public final class BootMemory {
  public static final int WORDS = 3;

  /** Their order is stored. */
  public enum Log {
    CONTROLLER,
    STORE
  }

  /** Their order is stored. */
  public enum Finding {
    NONE,
    LATEST,
    /** A log lacks what it had synced in this boot, or a copy has taken over on this machine. */
    PUT_BACK
  }

  private static final int FINDING = 2;

  private final long lock;
  private final LongFunction<LongBuffer> memory;
  private final LongBuffer words;
  private final LongBuffer ends;

  /**
   * @param lock see {@link Disk#lock}
   * @param memory gives the {@link #WORDS} that the machine keeps under a key, all zero at first
   */
  public BootMemory(long lock, LongFunction<LongBuffer> memory) {
    this(lock, memory, lock);
  }

  private BootMemory(long lock, LongFunction<LongBuffer> memory, long keyOfEnds) {
    this.lock = lock;
    this.memory = memory;
    words = memory.apply(lock);
    ends = memory.apply(keyOfEnds);
  }

  /** For one of the folder's further logs, which has an end of its own under that number. */
  public BootMemory ofAnotherLog(int number) {
    return new BootMemory(lock, memory, lock ^ ((long) number << 48));
  }

  /** The id is the one that the folder shares with its copies. */
  public Finding finding(long id) {
    long found = words.get(FINDING);
    if (found == Finding.LATEST.ordinal()) {
      long latest = memory.apply(id).get(0);
      return latest == lock ? Finding.LATEST : latest == 0 ? Finding.NONE : Finding.PUT_BACK;
    }
    return found == 0 ? Finding.NONE : Finding.PUT_BACK;
  }

  /** Whether any folder with that id has been confirmed in this boot. */
  public boolean knows(long id) {
    return memory.apply(id).get(0) != 0;
  }

  /** Of all folders with that id, this is the latest. */
  public void confirm(long id) {
    memory.apply(id).put(0, lock);
    words.put(FINDING, Finding.LATEST.ordinal());
  }

  /** A new process has found that the log on the disk ends there. */
  public void opened(Log log, long end) {
    if (end < ends.get(log.ordinal())) {
      words.put(FINDING, Finding.PUT_BACK.ordinal());
    }
    mayShrinkTo(log, end);
  }

  /** Comes before a write that may shorten the log, since a process may end at any time. */
  public void mayShrinkTo(Log log, long end) {
    synced(log, Math.min(end, ends.get(log.ordinal())));
  }

  /** Comes before anybody is told of the sync. */
  public void synced(Log log, long end) {
    ends.put(log.ordinal(), end);
  }
}
