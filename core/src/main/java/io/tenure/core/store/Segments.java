package io.tenure.core.store;

import io.tenure.core.port.Disk;
import io.tenure.core.work.Memory;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The log's files, and how much of each is still needed. */
final class Segments {
  private static final int LEAST_BYTES = 4 << 10;
  private static final int USUAL_BYTES = 8 << 20;
  private static final int MOST_BYTES = 32 << 20;

  final Spares spares;

  /** Of all replicas. */
  long damagedRows;

  private final Disk disk;
  private final AtomicLong keptBytes;
  private final long baseBytes;
  private final Long2ObjectLinkedOpenHashMap<Segment> byNumber =
      new Long2ObjectLinkedOpenHashMap<>(4);

  /** By the low bits of its number, the segment that was last looked up. */
  private final @Nullable Segment[] recent = new Segment[1024];

  private long liveBytes;
  private long checkpointBytes;
  private long tailBytes;
  private long futureHeadBytes;
  private long rows;
  private boolean foundBadHeader;
  private boolean mayLackNewest;

  /**
   * @param marked what the latest mark has of the newest segment
   */
  Segments(Disk disk, @Nullable SegmentEnds marked, AtomicLong keptBytes) {
    this.keptBytes = keptBytes;
    this.disk = disk;
    baseBytes = Math.clamp(disk.capacityBytes() / 1024, LEAST_BYTES, USUAL_BYTES);
    spares = new Spares(disk);
    var found = new ArrayList<Segment>();
    var headless = new ArrayList<String>();
    for (String name : disk.list()) {
      if (Spares.isLogFile(name)) {
        Disk.File file = disk.open(name);
        SegmentHeader header = SegmentHeader.read(name, file);
        if (marked != null
            && name.equals(marked.file())
            && (header == null || header.number() < marked.header().number())) {
          header = marked.header();
        }
        if (header == null) {
          headless.add(name);
          foundBadHeader |= !SegmentHeader.isBlank(file);
          mayLackNewest |= !Spares.isUnused(file);
        } else {
          found.add(new Segment(name, file, header));
        }
      }
    }
    Map<String, SegmentHeader> copies = mayLackNewest ? HeaderCopies.in(found) : Map.of();
    for (String name : headless) {
      SegmentHeader copy = copies.get(name);
      if (copy == null) {
        spares.add(name);
      } else {
        // If the file was emptied or used again since, no record points into it, and it is
        // released.
        found.add(new Segment(name, disk.open(name), copy));
        found.getLast().restored = true;
      }
    }
    found.sort(Comparator.comparingLong(Segment::number));
    found.forEach(segment -> byNumber.put(segment.number(), segment));
  }

  /** Whether a file had an unreadable header at the start. It may have been the newest segment. */
  boolean foundBadHeader() {
    return foundBadHeader;
  }

  /** The same, or one had a blank header, and was not made as a spare. */
  boolean mayLackNewest() {
    return mayLackNewest;
  }

  /** The size at which a segment ends: small on a small disk, larger when files would be many. */
  int targetBytes() {
    return Math.clamp(liveBytes / 256, (int) baseBytes, MOST_BYTES);
  }

  /**
   * The same for one file. One of the usual size is not grown: it would leave as much room unused
   * among the spares, and new blocks cost more to sync.
   */
  int targetBytes(Disk.File file) {
    return file.size() < USUAL_BYTES ? targetBytes() : Math.min(targetBytes(), USUAL_BYTES);
  }

  /** About how much of the log lies in the segments from one number up to another. */
  long bytesBetween(long first, long end) {
    long bytes = 0;
    for (long number = first; number < end; number++) {
      Segment segment = numbered(number);
      long size = segment == null ? 0 : segment.file.size();
      bytes += size < USUAL_BYTES ? targetBytes() : Math.min(size, targetBytes());
    }
    return bytes;
  }

  /** Oldest first. */
  Collection<Segment> all() {
    return byNumber.values();
  }

  @Nullable Segment numbered(long number) {
    Segment segment = recent[recentSlot(number)];
    if (segment == null || segment.number() != number) {
      segment = byNumber.get(number);
      if (segment != null) {
        recent[recentSlot(number)] = segment;
      }
    }
    return segment;
  }

  private int recentSlot(long number) {
    return (int) number & (recent.length - 1);
  }

  @Nullable Segment at(long address) {
    return numbered(Segment.numberOf(address));
  }

  @Nullable Segment newest() {
    return byNumber.isEmpty() ? null : byNumber.get(byNumber.lastLongKey());
  }

  /** Whether the log has nothing in it but its header, as with {@link ColdSegments}. */
  boolean isCold(Segment segment) {
    Segment next = numbered(segment.number() + 1);
    return next != null && next.header.previousEnd() == SegmentHeader.BYTES;
  }

  Segment begin(SegmentHeader header, long unsyncedBytes) {
    String name = spares.take(unsyncedBytes + targetBytes());
    var segment = new Segment(name, disk.open(name), header);
    byNumber.put(header.number(), segment);
    return segment;
  }

  /** Counts bytes at an address as needed; or, if negative, as needed no more. */
  void charge(long address, int bytes) {
    Segment segment = at(address);
    if (segment != null) {
      segment.liveBytes += bytes;
      liveBytes += bytes;
    }
  }

  /** Counts rows or metadata that each compaction writes again; if negative, no more. */
  void chargeCheckpoint(int bytes) {
    checkpointBytes += bytes;
  }

  /** Counts an entry of a tail, which a compaction that meets it writes again. */
  void chargeTail(int bytes) {
    chargeCheckpoint(bytes);
    tailBytes += bytes;
  }

  /** Counts rows that an index has gained, or if negative, lost. */
  void chargeRows(int count) {
    rows += count;
    chargeCheckpoint(count * Row.BYTES);
    keptBytes.addAndGet(count * Memory.RECORD_BYTES);
  }

  void chargeReplicas(int count) {
    keptBytes.addAndGet(count * Memory.REPLICA_BYTES);
  }

  /** Counts a head that still shares its body's frame; if negative, one that no longer does. */
  void chargeFutureHead(int bytes) {
    futureHeadBytes += bytes;
  }

  /** What the records would grow by if each were granted, which writes its head again. */
  long futureHeadBytes() {
    return futureHeadBytes;
  }

  long rows() {
    return rows;
  }

  long checkpointBytes() {
    return checkpointBytes;
  }

  /** The part of the checkpoint that as a rule commits within seconds, and leaves it. */
  long tailBytes() {
    return tailBytes;
  }

  /** No state that a crash could bring back may point into them. */
  void release(List<Segment> emptied) {
    for (Segment segment : emptied) {
      if (segment.liveBytes != 0) {
        throw new IllegalStateException(segment.name + " has " + segment.liveBytes + " live bytes");
      }
      byNumber.remove(segment.number());
      recent[recentSlot(segment.number())] = null;
      if (!segment.doomed && segment.file.size() <= 2L * targetBytes()) {
        spares.add(segment.name);
      } else {
        disk.delete(segment.name);
      }
    }
  }

  /** Calls back once no crash can bring back a segment or spare that has been deleted. */
  void syncDeletions(Runnable synced) {
    disk.syncDeletions(synced);
  }

  /** After a restart: the files that the last compaction emptied still have their headers. */
  void releaseEmptyBefore(long number) {
    release(all().stream().filter(s -> s.number() < number && s.liveBytes == 0).toList());
  }

  long liveBytes() {
    return liveBytes;
  }

  /** What the log could still write. */
  long roomBytes() {
    return disk.freeBytes() + spares.bytes();
  }
}
