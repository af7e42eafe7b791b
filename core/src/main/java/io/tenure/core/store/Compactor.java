package io.tenure.core.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to {@link Compaction}, and which segments to empty, so that disk and replay stay
 * bounded.
 */
final class Compactor {
  /** Garbage worth this many segments is never worth a compaction. */
  private static final int SLACK_SEGMENTS = 4;

  private static final int REPLAY_SEGMENTS = 32;

  /** Checkpoints take at most one part in this many of what is written. */
  private static final int REPLAY_CHECKPOINTS = 4;

  /** One part in this many of the free space may go to making compactions cheaper. */
  private static final int SPARE_ROOM_PARTS = 16;

  /** Short of a hurry, a compaction writes at most this many bytes for each of the clients'. */
  private static final int MOST_PACE = 3;

  /**
   * With less garbage than half of the records, each byte that is freed has several moved. So up to
   * there it may take so much for each byte that it leaves, if a bound's margin is there for
   * bursts.
   */
  private static final int GARBAGE_PER_FREE_BYTE = 2;

  /**
   * What is kept free is a tenth more than the bound. Before a compaction takes the whole thread,
   * it counts on half of that margin for what clients add.
   */
  private static final int MARGIN_PARTS = 22;

  private static final int SPARE_SECONDS = 30;

  /** As much as two other hosts' primaries may have appended and not yet committed. */
  private static final long UNDER_WAY_BYTES = 96 << 20;

  /** With no bound to keep, a small store leaves one part in this many of its size for those. */
  private static final int UNDER_WAY_PARTS = 16;

  /** About what a small store holds for each byte of its records. */
  private static final int MOST_HELD_PER_BYTE = 3;

  private final Parts parts;
  private final Log log;
  private final Segments segments;

  private final Runnable afterCompaction;
  private LongUnaryOperator wantedFreeBytes = _ -> 0;

  /** The segment after the last compaction. */
  private long sweptThrough;

  private @Nullable Compaction compaction;

  /** What the compaction under way was expected to write in all. */
  private long sweepBytes;

  /** What it will free when it ends. */
  private long condemnedBytes;

  private boolean wanted;
  private long usefulSpareBytes;
  private long appendedAtTrim;
  private long owedBytes;

  /** A larger store holds less for each byte, so this overstates what more records need. */
  private double heldPerLiveByte;

  private boolean hasRoom = true;

  /** What the records needed when there last was room, or at the start. */
  private long neededWithRoom = -1;

  Compactor(Parts parts, Runnable afterCompaction) {
    this.parts = parts;
    this.afterCompaction = afterCompaction;
    log = parts.log();
    segments = parts.segments();
    sweptThrough = log.replayFrom();
  }

  /** Whether more could be written and still leave what a compaction needs to free space. */
  boolean hasRoom() {
    return hasRoom;
  }

  /** Whether new records have begun to take the reserve. A grant needs no more than was counted. */
  boolean isOvergrown() {
    return !hasRoom && neededBytes() - neededWithRoom > workingBytes() / 4;
  }

  private long neededBytes() {
    return segments.liveBytes() + segments.futureHeadBytes() + segments.rows() * Row.BYTES;
  }

  /** More than the reserve, so that a copy does not take the store to where it has no room. */
  long clearanceBytes() {
    return reserveBytes() + workingBytes();
  }

  /**
   * What must be left when saves are refused: for those under way, for each record's next grant,
   * and to compact after that.
   */
  private long reserveBytes() {
    long underWay = Math.min(UNDER_WAY_BYTES, segments.liveBytes() / UNDER_WAY_PARTS);
    return underWay + inFiles(segments.futureHeadBytes()) + workingBytes();
  }

  private long workingBytes() {
    return inFiles(2 * checkpointBytes() + 2L * SLACK_SEGMENTS * segments.targetBytes());
  }

  /** Each file takes up to a page more than its frames, which counts on a small disk. */
  private long inFiles(long frameBytes) {
    return frameBytes + frameBytes / segments.targetBytes() * Batch.PAGE_BYTES;
  }

  long owedBytes(long moreBytes) {
    return owedBytes + (long) (moreBytes * heldPerLiveByte);
  }

  void keepFree(LongUnaryOperator wantedBytes) {
    wantedFreeBytes = wantedBytes;
  }

  /** Asks for a compaction, so that no later replay has to cross damage. */
  void want() {
    wanted = true;
  }

  /** Cheap, for when the log has not grown and only others can have used the disk. */
  void checkRoom() {
    hasRoom = segments.roomBytes() > reserveBytes();
    if (hasRoom || neededWithRoom < 0) {
      neededWithRoom = neededBytes();
    }
    owedBytes = segments.spares.missingBytes(segments.targetBytes());
  }

  /**
   * Called each second. A burst of writes leaves more spare files than will be needed, and they go
   * one at a time. Those that the present pace would soon have to make again stay.
   */
  void trimSpare() {
    long soonBytes = (log.appendedBytes() - appendedAtTrim) * SPARE_SECONDS;
    appendedAtTrim = log.appendedBytes();
    segments.spares.trim(Math.max(usefulSpareBytes, soonBytes));
  }

  void consider() {
    long segmentBytes = segments.targetBytes();
    long checkpoint = checkpointBytes();
    long slack = SLACK_SEGMENTS * segmentBytes;
    checkRoom();
    long room = segments.roomBytes();
    long newest = Segment.numberOf(log.end());
    List<Segment> sealed = segments.all().stream().filter(s -> s.number() < newest).toList();
    // A tail's entries are about to replace records, so they are no reason to put a compaction off.
    long lasting = checkpoint - segments.tailBytes();
    long garbage = garbageBytes(sealed) - lasting;
    long kept = wantedFreeBytes.applyAsLong(room + garbage);
    if (kept == 0 && room < workingBytes()) {
      // Only a compaction can bring the log back within a quota that it has come up against.
      room =
          Math.min(
              workingBytes(), parts.ports().disk().freeBytesPastQuota() + segments.spares.bytes());
    }
    long writable = room / inFiles(segmentBytes) * segmentBytes;
    if (writable < checkpoint + segmentBytes) {
      hold(0, 0);
      return;
    }
    // A compaction that may move less than this could never be worth its checkpoint.
    long leastMovable = Math.min(checkpoint / 2 + slack, (writable - checkpoint) / 2);
    long live = segments.liveBytes();
    long least = Compaction.withClientsBytes(checkpoint + Math.min(leastMovable, live));
    if (compaction != null) {
      steer(compaction, room, kept, least);
      return;
    }
    // No compaction frees anything until there is this much more garbage, so that needs room as
    // well.
    long unripe = Math.max(0, Math.min(slack + checkpoint / 4, live) - garbage);
    long held = hold(least + unripe, kept);
    heldPerLiveByte = kept == 0 ? 0 : Math.min(MOST_HELD_PER_BYTE, (held + 1.0) / live);
    segments.spares.fill(segments.targetBytes());
    // What garbage may take: the disk above the bound, less what is held.
    long usable = Math.max(0, room - kept - held);
    // As much garbage as data, unless the disk is short. A small store may have what it writes
    // between checkpoints, since freeing that sooner would only add passes over the index.
    long ample = Math.max(live, REPLAY_SEGMENTS * segmentBytes);
    // Twice as much, where it will not be missed, leaves under half as much to move.
    long stride = Math.max(REPLAY_SEGMENTS * segmentBytes, REPLAY_CHECKPOINTS * lasting);
    long spareRoom = usable / SPARE_ROOM_PARTS;
    long generous = Math.min(2 * live, spareRoom);
    long unreserved = Math.min(usable, room - reserveBytes());
    long thrifty = kept == 0 ? 0 : Math.min(live / 2, GARBAGE_PER_FREE_BYTE * unreserved);
    long allowed =
        Math.max(Math.max(slack, generous), Math.max(thrifty, Math.min(ample, unreserved / 2)));
    usefulSpareBytes = allowed + slack;
    if (parts.ports().disk().freeBytes() < reserveBytes() + kept) {
      segments.spares.drop();
    }

    boolean due = wanted || segments.bytesBetween(sweptThrough, newest) > stride;
    if (due || garbage > allowed || hasDoomed(sealed)) {
      long borrowable = kept == 0 ? 0 : segments.futureHeadBytes();
      // Copies that took the reserve would have saves refused until the compaction ends.
      long optional = (hasRoom ? unreserved : usable) / 2;
      long movable = Math.min(stride, leastMovable + borrowable + optional);
      movable = Math.min(movable, (writable - checkpoint) / 2);
      List<Segment> condemned = sparsest(sealed, garbage + lasting - allowed * 3 / 4, movable);
      if (due
          || hasDoomed(condemned)
          || garbageBytes(condemned) > wasteBytes(condemned, checkpoint)) {
        sweepBytes = writtenBytes(condemned, checkpoint);
        condemnedBytes = condemned.stream().mapToLong(segment -> segment.file.size()).sum();
        long clientsBytes = Math.min(stride, spareRoom) - sweepBytes;
        if (clientsBytes < sweepBytes) {
          // If clients add more than it frees, garbage grows though compactions never pause.
          long gain = garbageBytes(condemned) - checkpoint + allowed - garbage;
          clientsBytes = Math.clamp(gain, sweepBytes / MOST_PACE, sweepBytes);
        }
        Compaction begun = begin(condemned, sweepBytes / (clientsBytes + 1.0));
        steer(begun, room, kept, least);
        begun.step();
      }
    }
  }

  /**
   * A compaction frees nothing until it ends, and what clients add meanwhile could pass the bound.
   * Grants come slowly, so it may borrow their room, as far as it will free more than the next one
   * needs.
   */
  private void steer(Compaction running, long room, long kept, long nextBytes) {
    long left = Math.max(0, sweepBytes - running.takenBytes());
    long borrowed = Math.clamp(condemnedBytes - nextBytes, 0, segments.futureHeadBytes());
    long held = hold(left - borrowed, kept);
    // The next look comes a segment later, and clients get only half of what is left after that.
    long forClients = room - kept - Math.max(held + borrowed, left) - segments.targetBytes();
    running.endWithin(left, forClients / 2);
    boolean inMargin = parts.ports().disk().freeBytes() < kept;
    if (!hasRoom || inMargin || forClients + kept / MARGIN_PARTS < left / 4) {
      running.hurry();
    }
  }

  /**
   * Under a bound, holds room for all that must still be written once saves are refused: a
   * compaction, a grant of every record, and the saves that primaries took before they heard. A
   * small store holds little for those, or an empty host would need a large disk. Returns the sum.
   */
  private long hold(long compactionBytes, long kept) {
    long underWay = Math.min(UNDER_WAY_BYTES, segments.liveBytes() / 2);
    long bytes = kept == 0 ? 0 : compactionBytes + segments.futureHeadBytes() + underWay;
    segments.spares.hold(bytes, kept == 0 ? 0 : kept + log.comingBytes());
    owedBytes = segments.spares.missingBytes(segments.targetBytes());
    return bytes;
  }

  /**
   * Every segment that is nearly empty, and more until enough is freed or too much must move. Then
   * those that are doomed, or sound only in memory.
   */
  private static List<Segment> sparsest(List<Segment> sealed, long freeBytes, long movableBytes) {
    var candidates = new ArrayList<>(sealed);
    candidates.sort(Comparator.comparingDouble(Compactor::fullness));
    var chosen = new ArrayList<Segment>();
    long freed = 0;
    long moved = 0;
    for (Segment segment : candidates) {
      moved += segment.liveBytes;
      if (moved > movableBytes || (freed >= freeBytes && fullness(segment) > 0.125)) {
        break;
      }
      freed += segment.garbageBytes();
      chosen.add(segment);
    }
    moved = chosen.stream().mapToLong(segment -> segment.liveBytes).sum();
    for (Segment segment : candidates.subList(chosen.size(), candidates.size())) {
      boolean unwanted = segment.doomed || segment.restored;
      if (unwanted && moved + segment.liveBytes <= movableBytes) {
        moved += segment.liveBytes;
        chosen.add(segment);
      }
    }
    return chosen;
  }

  /**
   * The most garbage that a compaction leaves of its own: its checkpoint, a page for each file that
   * it fills, and the file that it cuts short. Unless it frees more, an idle store could compact
   * for ever.
   */
  private long wasteBytes(List<Segment> condemned, long checkpoint) {
    long segmentBytes = segments.targetBytes();
    long files = writtenBytes(condemned, checkpoint) / segmentBytes;
    return checkpoint + files * Batch.PAGE_BYTES + 2 * segmentBytes;
  }

  private static long writtenBytes(List<Segment> condemned, long checkpoint) {
    return checkpoint + condemned.stream().mapToLong(segment -> segment.liveBytes).sum();
  }

  private static boolean hasDoomed(List<Segment> some) {
    return some.stream().anyMatch(segment -> segment.doomed);
  }

  private static double fullness(Segment segment) {
    return segment.liveBytes / (segment.file.size() + 1.0);
  }

  private static long garbageBytes(List<Segment> some) {
    return some.stream().mapToLong(Segment::garbageBytes).sum();
  }

  private Compaction begin(List<Segment> condemned, double pace) {
    wanted = false;
    Runnable done =
        () -> {
          compaction = null;
          sweptThrough = Segment.numberOf(log.end());
          parts.ports().probe().count("store_swept");
          afterCompaction.run();
          consider();
        };
    compaction = new Compaction(parts, condemned, pace, done);
    return compaction;
  }

  /** What a compaction writes even if it moves nothing. */
  private long checkpointBytes() {
    long frames = 4L * Frames.HEADER_BYTES * parts.replicas().size() + segments.checkpointBytes();
    long rows = segments.rows() * Row.BYTES;
    long echoedWhole = frames - rows - segments.tailBytes();
    return frames + echoedWhole + Echoes.bytesForRows(rows);
  }
}
