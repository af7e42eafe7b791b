package io.tenure.core.history;

import io.tenure.core.work.Memory;

/** How much of a host's heap and disk all its feeds together may take. */
final class Allowance {
  private static final int NOTE_BYTES = 128;
  private static final long MOST_KEPT_BYTES = 2L << 30;

  /** The host is a backup for other primaries too, and its log needs room to compact. */
  private static final int PARTS_OF_FREE_DISK = 16;

  private final long mostNotes;
  private long mostKeptBytes;
  private long listed;
  private long kept;
  private long keptBytes;

  Allowance(long heapBytes) {
    mostNotes = Memory.mostNotes(heapBytes, NOTE_BYTES);
  }

  void noteFreeDisk(long bytes) {
    mostKeptBytes = Math.min(MOST_KEPT_BYTES, bytes / PARTS_OF_FREE_DISK);
  }

  boolean mayList() {
    return listed < mostNotes;
  }

  boolean mayKeep() {
    return kept < mostNotes && keptBytes < mostKeptBytes;
  }

  void listed(int more) {
    listed += more;
  }

  void kept(int more, int bytes) {
    kept += more;
    keptBytes += bytes;
  }

  long keptBytes() {
    return keptBytes;
  }
}
