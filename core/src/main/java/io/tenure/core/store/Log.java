package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Appends frames to batches, which a {@link LogWriter} takes, and reads them back. */
final class Log {
  private static final int SCRATCH_BYTES = 64 << 10;

  /** One being written, one that ends its segment and one that begins the next. */
  private static final int SPARE_BUFFERS = 3;

  final Echoes echoes;
  final Inflow inflow;
  private final Ports ports;
  private final Segments segments;
  private @Nullable Batch atDisk;

  /** The last is the one that gathers. */
  private final Deque<Batch> unwritten = new ArrayDeque<>(2);

  private final Deque<ByteBuffer> spareBuffers = new ArrayDeque<>(2);
  private final LastPage lastPage = new LastPage();

  /** Those whose {@link HeaderCopies} have yet to be written. */
  private final List<Segment> uncopied = new ArrayList<>(1);

  /** No frame may come between staged ones and the one that takes them. */
  private boolean staging;

  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private Runnable onNewSegment = () -> {};
  private Runnable onNewBatch = () -> {};
  private Runnable onBacklog = () -> {};
  private int backlogBytes;
  private @Nullable Segment active;
  private Batch.@Nullable Written lastWrite;
  private int segmentTarget;
  private int segmentLimit;
  private boolean takesVouches;
  private boolean takesColdSegments;
  private @Nullable ColdSegments cold;
  private BooleanSupplier wantsCold = () -> false;
  private long replayFrom;
  private long end;
  private long writtenEnd;
  private long syncedEnd;
  private long lastEntry;
  private int lastEntrySlot;
  private long appendedBytes;

  Log(Ports ports, Segments segments, Echoes echoes) {
    this.echoes = echoes;
    this.ports = ports;
    this.segments = segments;
    inflow = new Inflow(ports.scheduler());
    Segment newest = segments.newest();
    replayFrom = newest == null ? 0 : newest.header.replayFrom();
  }

  /**
   * Goes on after recovery, in a new segment: the old one may hold parts of a torn write. Its
   * header or a mark would vouch for all that was recovered, so they must wait for the result: that
   * the device has that.
   */
  Async<?> resumeAfter(long recoveredEnd) {
    end = recoveredEnd;
    writtenEnd = recoveredEnd;
    syncedEnd = recoveredEnd;
    return Async.all(segments.all().stream().map(Segment::settle).toList());
  }

  /** For a mark, with a copy of all that is being written below an address. Good until then. */
  SegmentEnds endsThrough(long address) {
    Segment segment = Objects.requireNonNull(segments.at(syncedEnd));
    ByteString copy = lastPage.bytes();
    if (atDisk != null && address > syncedEnd) {
      int bytes = (int) (address - syncedEnd);
      copy = copy.concat(UnsafeByteOperations.unsafeWrap(atDisk.buffer().array(), 0, bytes));
    }
    return new SegmentEnds(
        segment.name,
        segment.header,
        Segment.offsetOf(syncedEnd),
        new Parity.Patch(lastPage.offset(), copy));
  }

  /** For a mark that is written only once the batch at the disk has synced. */
  SegmentEnds endsAfterWrite() {
    Batch batch = Objects.requireNonNull(atDisk);
    LastPage page = lastPage.with(batch.offset, batch.buffer(), batch.bytes());
    return new SegmentEnds(
        batch.segment.name,
        batch.segment.header,
        Segment.offsetOf(writtenEnd),
        new Parity.Patch(page.offset(), page.bytes()));
  }

  /** One is told of each new batch, and one of each frame past so many that are unwritten. */
  void onGrowth(Runnable newBatch, int bytes, Runnable backlog) {
    onNewBatch = newBatch;
    backlogBytes = bytes;
    onBacklog = backlog;
  }

  /** Told, soon after, of each new segment. */
  void onNewSegment(Runnable listener) {
    onNewSegment = listener;
  }

  /** Returns the frame's address. */
  long append(Frame frame) {
    Batch batch = gathering(Frames.bytes(frame.entry()));
    batch.add(frame);
    return appended(batch);
  }

  /** The same for a copy of the frame in a buffer, with the rest as in {@link Echoes#add}. */
  long append(ByteBuffer in, int at, long previous, long committed, int slot) {
    if (slot != lastEntrySlot && lastEntry >= syncedEnd) {
      ports.scheduler().noteCrowd();
    }
    Batch batch = gathering(Frames.bytesAt(in, at));
    batch.add(in, at, previous, committed, slot);
    lastEntrySlot = slot;
    lastEntry = appended(batch);
    return lastEntry;
  }

  void allowVouches() {
    takesVouches = true;
  }

  /** Not while release 0.5.0 may yet read the log: it would not look past one for an echo. */
  void allowColdSegments() {
    takesColdSegments = true;
  }

  /** It is given them between two of the log's own, so that none of those is cut short. */
  void supply(@Nullable ColdSegments taker, BooleanSupplier wantsAnother) {
    cold = taker;
    wantsCold = wantsAnother;
  }

  /** Not while release 0.3.1, which would stop at one, may yet read the log. */
  boolean takesVouches() {
    return takesVouches;
  }

  /**
   * Gives a staged frame its address, but may ask for it only when it is written or read. So any
   * amount may be copied from earlier in the log in one step, and only a batch of it is ever in the
   * heap.
   *
   * @param bytes exactly what the frame will take
   */
  long appendLater(int bytes, Supplier<Frame> frame) {
    Batch batch = gathering(bytes);
    // Every frame that follows a promised one in its batch must wait as an object too.
    if (unwritten.size() <= 2 && batch.takesAtOnce(bytes)) {
      batch.add(frame.get());
    } else {
      batch.addLater(bytes, frame);
    }
    staging = true;
    return appended(batch);
  }

  private Batch gathering(int frameBytes) {
    if (active == null || isFullFor(frameBytes)) {
      while (takesColdSegments && cold != null && wantsCold.getAsBoolean()) {
        cold.add(beginSegment());
        ports.probe().count("store_cold_segment");
      }
      beginSegment();
    }
    copyHeaders();
    staging = false;
    return lastBatch();
  }

  /** Must come before a mark, which has only the newest header. */
  void copyHeaders() {
    if (!uncopied.isEmpty() && !staging) {
      Batch batch = lastBatch();
      batch.add(HeaderCopies.of(uncopied));
      uncopied.clear();
      end = batch.end();
    }
  }

  private Batch lastBatch() {
    Batch batch = unwritten.peekLast();
    if (batch == null || batch.bytes() >= Batch.FULL_BYTES) {
      batch = beginBatch(Objects.requireNonNull(active), Segment.offsetOf(end));
    }
    return batch;
  }

  /** A file that is used again is filled, but must not grow by one more frame each time. */
  private boolean isFullFor(int frameBytes) {
    int offset = Segment.offsetOf(end);
    return offset >= segmentLimit
        || (offset >= segmentTarget && offset + frameBytes > segmentLimit + Batch.PAGE_BYTES);
  }

  private long appended(Batch batch) {
    long address = end;
    end = batch.end();
    appendedBytes += end - address;
    if (unwrittenBytes() > backlogBytes) {
      onBacklog.run();
    }
    return address;
  }

  /** Lets recovery skip the segments before this one, once all so far has synced. */
  void anchor(long segmentNumber) {
    replayFrom = segmentNumber;
    beginSegment();
    copyHeaders();
    echoes.writeAll(this);
  }

  /**
   * A buffer that begins with the front of the frame at an address; null if that is damaged. It is
   * good until the next read.
   */
  @Nullable ByteBuffer front(long address, int bytes) {
    ByteBuffer in = scratch(bytes);
    return read(address, in) ? in : null;
  }

  /** The same with its body, in a buffer that is the caller's. Null if any of it is damaged. */
  @Nullable ByteBuffer whole(long address, int bytes) {
    var in = ByteBuffer.allocate(bytes);
    return readWhole(address, in) ? in : null;
  }

  /** The same, into all the room that a buffer has. */
  private boolean readWhole(long address, ByteBuffer into) {
    return read(address, into) && hasBody(into);
  }

  private static boolean hasBody(ByteBuffer frame) {
    return Frames.hasSoundBody(frame, 0) && !Frames.bodyLost(frame, 0);
  }

  /** For {@link #readElsewhere}. It adds none for a frame that is still in memory. */
  void addRead(List<Disk.Read> reads, long address, ByteBuffer into) {
    Segment segment = segments.at(address);
    if (segment != null && address < syncedEnd) {
      reads.add(new Disk.Read(segment.file, Segment.offsetOf(address), into));
    }
  }

  /** No buffer can be trusted until it has been {@linkplain #complete completed}. */
  Async<Done> readElsewhere(List<Disk.Read> reads) {
    var done = new Async<Done>();
    ports.disk().readElsewhere(reads, () -> done.complete(Done.DONE));
    return done;
  }

  /** Reads a frame's front, unless the buffer has it already. False if it is damaged. */
  boolean complete(long address, ByteBuffer front) {
    return holds(front, address) || read(address, front);
  }

  /** The same with its body. */
  boolean completeWhole(long address, ByteBuffer frame) {
    return (holds(frame, address) && hasBody(frame)) || readWhole(address, frame);
  }

  private boolean holds(ByteBuffer buffer, long address) {
    Segment segment = segments.at(address);
    return segment != null && Frames.startsAt(buffer, 0, segment.tag(Segment.offsetOf(address)));
  }

  private boolean read(long address, ByteBuffer into) {
    Segment segment = segments.at(address);
    if (segment == null) {
      return false;
    }
    int offset = Segment.offsetOf(address);
    if (address < syncedEnd) {
      segment.read(offset, into);
    } else {
      unsyncedAt(address).read(address, into);
    }
    return FlippedBit.soundOrCorrected(into.flip(), 0, segment.tag(offset));
  }

  /** Null if it is damaged. */
  @Nullable ByteString body(Logged logged) {
    if (logged.bodyLost() || logged.bodyBytes() == 0) {
      return logged.bodyLost() ? null : ByteString.EMPTY;
    }
    ByteBuffer in = whole(logged.address(), logged.bytes());
    return in == null ? null : Frames.viewOfBody(in);
  }

  boolean hasDamagedRows() {
    return segments.damagedRows > 0;
  }

  boolean readsAreCold() {
    return ports.disk().readsAreCold();
  }

  /** Completes once a {@link #read} of these bytes is unlikely to wait for the device. */
  Async<Done> fetch(long address, int bytes) {
    Segment segment = segments.at(address);
    if (segment == null
        || address >= syncedEnd
        || segment.file.isCached(Segment.offsetOf(address), bytes)) {
      return Async.DONE;
    }
    var fetched = new Async<Done>();
    segment.file.fetch(Segment.offsetOf(address), bytes, () -> fetched.complete(Done.DONE));
    return fetched;
  }

  long replayFrom() {
    return replayFrom;
  }

  /** No later frame has a lower address. */
  long end() {
    return end;
  }

  /** By this process. */
  long appendedBytes() {
    return appendedBytes;
  }

  long writtenEnd() {
    return writtenEnd;
  }

  long syncedEnd() {
    return syncedEnd;
  }

  /** Far too many once they reach into a new segment. */
  long unwrittenBytes() {
    return end - writtenEnd;
  }

  /** The disk's free space may not show these yet. */
  long unsyncedBytes() {
    long bytes = atDisk == null ? 0 : atDisk.bytes();
    for (Batch batch : unwritten) {
      bytes += batch.bytes();
    }
    return bytes;
  }

  /** The same, with what cold segments are sure to take. */
  long comingBytes() {
    return unsyncedBytes() + (cold == null ? 0 : cold.growthBytes());
  }

  boolean isSynced() {
    return end == syncedEnd;
  }

  /** Whether one that takes no more frames has yet to be written. */
  boolean hasFullBatch() {
    return unwritten.size() > 1;
  }

  /** Whether more waits than the write under way and one batch after it. */
  boolean isBackedUp() {
    return unwritten.size() > (atDisk == null ? 2 : 1);
  }

  void releaseBuffers() {
    spareBuffers.clear();
    echoes.shrink();
  }

  private Segment beginSegment() {
    var header =
        new SegmentHeader(
            Segment.numberOf(end) + 1, ports.random().nextInt(), Segment.offsetOf(end), replayFrom);
    uncopied.addAll(headersToCopy());
    Segment segment = segments.begin(header, comingBytes());
    active = segment;
    segmentTarget = segments.targetBytes(segment.file);
    segmentLimit = (int) Math.max(segmentTarget, segment.file.size() - Batch.PAGE_BYTES);
    end = beginBatch(segment, 0).end();
    ports.scheduler().soon(onNewSegment);
    return segment;
  }

  /** The newest one's. When replay moves on, also those whose copies may now be deleted. */
  private List<Segment> headersToCopy() {
    Segment newest = segments.newest();
    if (newest == null) {
      return List.of();
    }
    return newest.header.replayFrom() == replayFrom
        ? List.of(newest)
        : segments.all().stream()
            .filter(
                each -> each.equals(newest) || (each.number() < replayFrom && each.liveBytes > 0))
            .toList();
  }

  private Batch beginBatch(Segment segment, int offset) {
    ByteBuffer buffer = spareBuffers.isEmpty() ? ByteBuffer.allocate(0) : spareBuffers.pop();
    var batch = new Batch(segment, offset, buffer, echoes);
    unwritten.add(batch);
    onNewBatch.run();
    return batch;
  }

  /**
   * The oldest batch, if there is one. The one before must have {@linkplain #endWrite synced}.
   *
   * @param proves whether it may tell recovery so
   */
  Disk.@Nullable Write beginWrite(boolean proves) {
    if (unwritten.isEmpty()) {
      return null;
    }
    // While it is still in line, since one of its frames may be a copy of another.
    unwritten.getFirst().fill();
    Batch batch = unwritten.removeFirst();
    writtenEnd = batch.end();
    if (lastWrite != null && batch.offset > 0) {
      batch.follow(lastWrite);
    }
    inflow.add(batch.bytes());
    Disk.Write write = batch.finish(proves, inflow.isHeavy() ? 0 : segmentLimit);
    lastWrite = batch.written(lastWrite);
    atDisk = batch;
    return write;
  }

  void endWrite() {
    Batch batch = Objects.requireNonNull(atDisk);
    atDisk = null;
    syncedEnd = batch.end();
    lastPage.add(batch.offset, batch.buffer(), batch.bytes());
    if (!unwritten.isEmpty() && ports.scheduler().spacingNanos() == 0) {
      unwritten.getFirst().overlap(batch);
    }
    if (spareBuffers.size() < SPARE_BUFFERS) {
      spareBuffers.push(batch.buffer());
    }
  }

  private Batch unsyncedAt(long address) {
    if (address < writtenEnd) {
      return Objects.requireNonNull(atDisk);
    }
    for (Batch batch : unwritten) {
      if (address < batch.end()) {
        return batch;
      }
    }
    throw new IllegalArgumentException(address + " is past the end of the log");
  }

  private ByteBuffer scratch(int bytes) {
    if (bytes <= scratch.capacity()) {
      return scratch.clear().limit(bytes);
    }
    var larger = ByteBuffer.allocate(bytes);
    if (bytes <= SCRATCH_BYTES) {
      scratch = larger;
    }
    return larger;
  }
}
