package io.tenure.core.controller;

import io.tenure.core.wire.ControlEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The last entries applied, so that a host which is a little behind needs no image. */
final class RecentEntries {
  private static final int MAX_ENTRIES = 512;
  private static final int MAX_BYTES = 4 << 20;

  private final Deque<ControlEntry> entries = new ArrayDeque<>();
  private long startsAfter;
  private long bytes;

  void add(ControlEntry entry) {
    entries.add(entry);
    bytes += entry.getSerializedSize();
    while (entries.size() > MAX_ENTRIES || (bytes > MAX_BYTES && entries.size() > 1)) {
      ControlEntry oldest = entries.remove();
      bytes -= oldest.getSerializedSize();
      startsAfter = oldest.getIndex();
    }
  }

  void restartAfter(long index) {
    entries.clear();
    bytes = 0;
    startsAfter = index;
  }

  boolean reachBackTo(long index) {
    return index >= startsAfter;
  }

  /** The index of the entry before the last. */
  long beforeLast() {
    return entries.reversed().stream()
        .skip(1)
        .findFirst()
        .map(ControlEntry::getIndex)
        .orElse(startsAfter);
  }

  List<ControlEntry> after(long index) {
    var later = new ArrayList<ControlEntry>();
    for (ControlEntry entry : entries.reversed()) {
      if (entry.getIndex() <= index) {
        break;
      }
      later.add(entry);
    }
    return later.reversed();
  }
}
