package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames and reads them back. Small batches queue at the disk, which syncs together all
 * that it finds waiting, so no sync waits for the core's turn. Each batch says how many before it
 * had yet to sync; recovery tells a torn write by that.
 */
final class Log {
  private static final int SCRATCH_BYTES = 64 << 10;

  /**
   * Frames that nobody waits for, a compaction's above all, leave the disk free up to these bounds.
   */
  private static final int UNAWAITED_BYTES = 128 << 10;

  private static final long UNAWAITED_NANOS = 50_000_000;

  /** Queueing saves a turn of the core. Beside more bytes or a slower disk, that is nothing. */
  private static final int QUEUED_BYTES = 256 << 10;

  private static final long QUICK_NANOS = 3_000_000;

  /** One being written, one that ends its segment and one that begins the next. */
  private static final int LARGE_SPARES = 3;

  /** A mark that has a copy of this much need not wait for it to sync. Half may be echoes. */
  static final int MOST_COPIED_BYTES = 16 << 10;

  private record Waiter(long end, Runnable action) {}

  final Echoes echoes;
  private final Ports ports;
  private final Segments segments;
  private final Deque<Batch> atDisk = new ArrayDeque<>(2);

  /** The last is the one that gathers. */
  private final Deque<Batch> unwritten = new ArrayDeque<>(2);

  private final Deque<Waiter> waiters = new ArrayDeque<>(2);
  private final Deque<Waiter> markers = new ArrayDeque<>(2);
  private final Deque<ByteBuffer> spareBuffers = new ArrayDeque<>(2);
  private final Coalesced unawaited;
  private final LastPage lastPage = new LastPage();
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private Runnable onNewSegment = () -> {};
  private @Nullable Segment active;
  private Batch.@Nullable Written lastWrite;
  private int segmentLimit;
  private long replayFrom;
  private long end;
  private long writtenEnd;
  private long syncedEnd;
  private long appendedBytes;
  private long writeBeganNanos;
  private long headSinceNanos;
  private boolean settled;
  private boolean marked;
  private boolean spacing;
  private boolean quick;
  private boolean pumpScheduled;

  Log(Ports ports, Segments segments, Echoes echoes) {
    this.echoes = echoes;
    this.ports = ports;
    this.segments = segments;
    writeBeganNanos = ports.scheduler().nowNanos();
    unawaited = new Coalesced(ports.scheduler(), UNAWAITED_NANOS, this::startWrite);
    Segment newest = segments.newest();
    replayFrom = newest == null ? 0 : newest.header.replayFrom();
  }

  /**
   * Goes on after recovery, in a new segment: the old one may hold parts of a torn write. Its
   * header or a mark would vouch for all that was recovered, so they wait until the device has
   * that, and until {@code ready} completes.
   */
  void resumeAfter(long recoveredEnd, Async<Done> ready) {
    end = recoveredEnd;
    writtenEnd = recoveredEnd;
    syncedEnd = recoveredEnd;
    Async.all(
            Stream.concat(segments.all().stream().map(Segment::settle), Stream.of(ready)).toList())
        .always(
            () -> {
              settled = true;
              schedulePump();
            });
  }

  /** For a mark, with a copy of all that has yet to sync below an address that is markable. */
  SegmentEnds endsThrough(long address) {
    Segment segment = Objects.requireNonNull(segments.at(syncedEnd));
    ByteString copy = lastPage.bytes();
    for (Batch batch : atDisk) {
      long wanted = address - (batch.end() - batch.bytes());
      int bytes = Math.clamp(wanted, 0, batch.bytes());
      copy = copy.concat(ByteString.copyFrom(batch.buffer().array(), 0, bytes));
    }
    return new SegmentEnds(
        segment.name,
        segment.header,
        Segment.offsetOf(syncedEnd),
        new Parity.Patch(lastPage.offset(), copy));
  }

  /**
   * A mark of this process has synced. Until then no batch says that those before it have: it may
   * garble their page, of which there is no copy yet, and nobody has been told of them.
   */
  void marked() {
    marked = true;
  }

  /** Told, soon after, of each new segment. */
  void onNewSegment(Runnable listener) {
    onNewSegment = listener;
  }

  /** Returns the frame's address. */
  long append(Frame frame) {
    Batch batch = gathering(FrameCodec.bytes(frame.entry()));
    batch.add(frame);
    return appended(batch);
  }

  /**
   * Gives a frame its address, but asks for it only when it is written or read. So any amount may
   * be copied from earlier in the log in one step, and only a batch of it is ever in the heap.
   *
   * @param bytes exactly what the frame will take
   */
  long appendLater(int bytes, Supplier<Frame> frame) {
    Batch batch = gathering(bytes);
    batch.addLater(bytes, frame);
    return appended(batch);
  }

  private Batch gathering(int frameBytes) {
    Segment segment = active;
    if (segment == null || isFullFor(frameBytes)) {
      segment = beginSegment();
    }
    Batch batch = unwritten.peekLast();
    if (batch == null || batch.bytes() >= Batch.FULL_BYTES) {
      batch = beginBatch(segment, Segment.offsetOf(end));
    }
    return batch;
  }

  /** A file that is used again is filled, but must not grow by one more frame each time. */
  private boolean isFullFor(int frameBytes) {
    int offset = Segment.offsetOf(end);
    return offset >= segmentLimit
        || (offset >= segments.targetBytes()
            && offset + frameBytes > segmentLimit + Batch.PAGE_BYTES);
  }

  private long appended(Batch batch) {
    long address = end;
    end = batch.end();
    appendedBytes += end - address;
    if (end - writtenEnd > UNAWAITED_BYTES) {
      schedulePump();
    }
    return address;
  }

  void sync(Runnable synced) {
    waiters.add(new Waiter(end, synced));
    schedulePump();
  }

  /**
   * As {@link #sync}, but first tells when a mark can vouch for every frame so far: once they have
   * synced, or if they are few, once their bytes are final.
   */
  void sync(Runnable markable, Runnable synced) {
    markers.add(new Waiter(end, markable));
    sync(synced);
  }

  /** Lets recovery skip the segments before this one, once all so far has synced. */
  void anchor(long segmentNumber) {
    replayFrom = segmentNumber;
    beginSegment();
    echoes.writeAll(this);
  }

  /**
   * The entry at an address, or null if it is damaged.
   *
   * @param bytes of the whole frame, or of its front if the body is not wanted
   */
  @Nullable ShardEntry read(long address, int bytes, boolean withBody) {
    Segment segment = segments.at(address);
    if (segment == null) {
      return null;
    }
    Batch unsynced = address < syncedEnd ? null : unsyncedAt(address);
    Frame promised = unsynced == null ? null : unsynced.promisedAt(address);
    if (promised != null) {
      return withBody ? soundEntry(promised) : promised.entry().toBuilder().clearBody().build();
    }
    ByteBuffer in = scratch(bytes);
    int offset = Segment.offsetOf(address);
    if (unsynced == null) {
      segment.read(offset, in);
    } else {
      unsynced.read(address, in);
    }
    if (!FlippedBit.soundOrCorrected(in.flip(), 0, segment.tag(offset))) {
      return null;
    }
    return withBody
        ? soundEntry(FrameCodec.decode(in, 0, FrameCodec.body(in, 0)))
        : FrameCodec.decode(in, 0, ByteString.EMPTY).entry();
  }

  /** Null if it is damaged. */
  @Nullable ByteString body(Logged logged) {
    if (logged.bodyLost()) {
      return null;
    }
    ShardEntry entry =
        logged.bodyBytes() == 0 ? logged.front() : read(logged.address(), logged.bytes(), true);
    return entry == null ? null : entry.getBody();
  }

  private static @Nullable ShardEntry soundEntry(Frame frame) {
    return frame.bodyLost() ? null : frame.entry();
  }

  boolean readsAreCold() {
    return ports.disk().readsAreCold();
  }

  /** Completes once a {@link #read} of these bytes is unlikely to wait for the device. */
  Async<Done> fetch(long address, int bytes) {
    Segment segment = segments.at(address);
    if (segment == null || address >= syncedEnd) {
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

  /** The disk's free space may not show these yet. */
  long unsyncedBytes() {
    return Stream.concat(atDisk.stream(), unwritten.stream()).mapToLong(Batch::bytes).sum();
  }

  long stuckNanos() {
    return atDisk.isEmpty() ? 0 : ports.scheduler().nowNanos() - headSinceNanos;
  }

  boolean isSynced() {
    return atDisk.isEmpty() && unwritten.isEmpty();
  }

  /** Whether more waits than the writes under way and one batch after them. */
  boolean isBackedUp() {
    return unwritten.size() > (atDisk.isEmpty() ? 2 : 1);
  }

  void releaseBuffers() {
    spareBuffers.clear();
  }

  private Segment beginSegment() {
    var header =
        new SegmentHeader(
            Segment.numberOf(end) + 1, ports.random().nextInt(), Segment.offsetOf(end), replayFrom);
    Segment segment = segments.begin(header, unsyncedBytes());
    active = segment;
    segmentLimit = (int) Math.max(segments.targetBytes(), segment.file.size() - Batch.PAGE_BYTES);
    end = beginBatch(segment, 0).end();
    ports.scheduler().soon(onNewSegment);
    return segment;
  }

  private Batch beginBatch(Segment segment, int offset) {
    ByteBuffer buffer = spareBuffers.isEmpty() ? ByteBuffer.allocate(0) : spareBuffers.pop();
    var batch = new Batch(segment, offset, buffer, echoes);
    unwritten.add(batch);
    unawaited.request();
    return batch;
  }

  private void schedulePump() {
    if (!pumpScheduled) {
      pumpScheduled = true;
      ports
          .scheduler()
          .soon(
              () -> {
                pumpScheduled = false;
                pump();
              });
    }
  }

  /** Starts the next write, then tells those whose changes have synced. */
  private void pump() {
    if (!settled) {
      return;
    }
    if (end - writtenEnd > UNAWAITED_BYTES
        || (!waiters.isEmpty() && waiters.getLast().end() > writtenEnd)) {
      startWriteWhenDue();
    } else if (!unwritten.isEmpty()) {
      unawaited.request();
    }
    // Never across segments, whose addresses are far apart: a new one's file may not last.
    tell(markers, writtenEnd - syncedEnd <= MOST_COPIED_BYTES ? writtenEnd : syncedEnd);
    tell(waiters, syncedEnd);
  }

  private static void tell(Deque<Waiter> waiting, long reached) {
    // Counted first, so that a callback that asks again does not keep the thread.
    for (int n = waiting.size(); n > 0 && waiting.getFirst().end() <= reached; n--) {
      waiting.removeFirst().action().run();
    }
  }

  private void startWriteWhenDue() {
    Scheduler scheduler = ports.scheduler();
    long early = scheduler.spacingNanos() - (scheduler.nowNanos() - writeBeganNanos);
    // A full batch can take no more, so it has nothing to wait for.
    if (early <= 0 || unwritten.size() > 1) {
      startWrite();
    } else if (!spacing) {
      spacing = true;
      scheduler.after(
          early,
          () -> {
            spacing = false;
            pump();
          });
    }
  }

  private void startWrite() {
    if (settled && !unwritten.isEmpty() && mayQueue(unwritten.getFirst())) {
      // While it is still in line, since one of its frames may be a copy of another.
      unwritten.getFirst().fill();
      Batch batch = unwritten.removeFirst();
      writtenEnd = batch.end();
      long began = ports.scheduler().nowNanos();
      writeBeganNanos = began;
      if (atDisk.isEmpty()) {
        headSinceNanos = began;
      }
      if (lastWrite != null && batch.offset > 0) {
        batch.follow(lastWrite);
      }
      batch.write(atDisk, marked, segmentLimit, () -> written(began));
      lastWrite = batch.written(lastWrite);
      atDisk.add(batch);
    }
  }

  /** Never behind an earlier segment: a header proves that all of that one had synced. */
  private boolean mayQueue(Batch batch) {
    Batch first = atDisk.peekFirst();
    return first == null
        || (quick
            && first.segment == batch.segment
            && batch.offset + batch.bytes() - first.offset < QUEUED_BYTES
            && atDisk.size() <= FrameCodec.MOST_BEHIND);
  }

  private void written(long beganNanos) {
    headSinceNanos = ports.scheduler().nowNanos();
    quick = headSinceNanos - beganNanos < QUICK_NANOS;
    Batch batch = atDisk.removeFirst();
    syncedEnd = batch.end();
    lastPage.add(batch.offset, batch.buffer(), batch.bytes());
    boolean small = batch.buffer().capacity() <= QUEUED_BYTES;
    if (spareBuffers.size() < (small ? FrameCodec.MOST_BEHIND : LARGE_SPARES)) {
      spareBuffers.push(batch.buffer());
    }
    pump();
  }

  private Batch unsyncedAt(long address) {
    for (Batch batch : address < writtenEnd ? atDisk : unwritten) {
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
