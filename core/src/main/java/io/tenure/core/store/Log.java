package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames and reads them back. One batch is written at a time while the next gathers, so a
 * batch on the disk proves that all before it had synced; recovery tells a torn write by that.
 */
final class Log {
  private static final int BATCH_BYTES = 4 << 20;
  private static final int SCRATCH_BYTES = 64 << 10;

  /** Frames that nobody waits for, a sweep's above all, leave the disk free up to these bounds. */
  private static final int UNAWAITED_BYTES = 128 << 10;

  private static final long UNAWAITED_NANOS = 50_000_000;

  /** One being written, one that ends its segment and one that begins the next. */
  private static final int SPARE_BUFFERS = 3;

  private record Waiter(long end, Runnable synced) {}

  private final Ports ports;
  private final Segments segments;
  private final Deque<Batch> unsynced = new ArrayDeque<>(2);
  private final Deque<Waiter> waiters = new ArrayDeque<>(2);
  private final Deque<ByteBuffer> spareBuffers = new ArrayDeque<>(2);
  private final Coalesced unawaited;
  private ByteBuffer scratch = ByteBuffer.allocate(0);
  private Runnable onNewSegment = () -> {};
  private @Nullable Segment active;
  private @Nullable Batch gathering;
  private int segmentLimit;
  private long replayFrom;
  private long end;
  private long syncedEnd;
  private long appendedBytes;
  private boolean writing;
  private boolean pumpScheduled;

  Log(Ports ports, Segments segments) {
    this.ports = ports;
    this.segments = segments;
    unawaited = new Coalesced(ports.scheduler(), UNAWAITED_NANOS, this::startWrite);
    Segment newest = segments.newest();
    replayFrom = newest == null ? 0 : newest.header.replayFrom();
  }

  /** Goes on after recovery, in a new segment: the old one may hold parts of a torn write. */
  void resumeAfter(long recoveredEnd) {
    end = recoveredEnd;
    syncedEnd = recoveredEnd;
  }

  /** Told, soon after, of each new segment. */
  void onNewSegment(Runnable listener) {
    onNewSegment = listener;
  }

  /** Returns the frame's address. */
  long append(Frame frame) {
    Segment segment = active;
    if (segment == null || Segment.offsetOf(end) >= segmentLimit) {
      segment = beginSegment();
    }
    Batch batch = gathering;
    if (batch == null || batch.bytes() >= BATCH_BYTES) {
      batch = beginBatch(segment, Segment.offsetOf(end));
    }
    long address = end;
    batch.add(frame);
    end = batch.end();
    appendedBytes += end - address;
    if (end - syncedEnd > UNAWAITED_BYTES) {
      schedulePump();
    }
    return address;
  }

  void sync(Runnable synced) {
    waiters.add(new Waiter(end, synced));
    schedulePump();
  }

  /** Lets recovery skip the segments before this one, from when {@code synced} runs. */
  void anchor(long segmentNumber, Runnable synced) {
    replayFrom = segmentNumber;
    beginSegment();
    sync(synced);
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
    ByteBuffer in = scratch(bytes);
    int offset = Segment.offsetOf(address);
    if (address < syncedEnd) {
      segment.file.read(offset, in);
    } else {
      unsyncedAt(address).read(address, in);
    }
    if (!FrameCodec.startsAt(in.flip(), 0, segment.tag(offset))) {
      return null;
    }
    ByteString body = withBody ? FrameCodec.body(in, 0) : ByteString.EMPTY;
    return body == null ? null : FrameCodec.decode(in, 0, body).entry();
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

  boolean isSynced() {
    return unsynced.isEmpty();
  }

  /** Whether more waits than the write under way and one batch after it. */
  boolean isBackedUp() {
    return unsynced.size() > 2;
  }

  void releaseBuffers() {
    spareBuffers.clear();
  }

  private Segment beginSegment() {
    var header =
        new SegmentHeader(
            Segment.numberOf(end) + 1, ports.random().nextInt(), Segment.offsetOf(end), replayFrom);
    Segment segment = segments.begin(header);
    active = segment;
    segmentLimit = (int) Math.max(segments.targetBytes(), segment.file.size() - Batch.PAGE_BYTES);
    end = beginBatch(segment, 0).end();
    ports.scheduler().soon(onNewSegment);
    return segment;
  }

  private Batch beginBatch(Segment segment, int offset) {
    ByteBuffer buffer = spareBuffers.isEmpty() ? ByteBuffer.allocate(0) : spareBuffers.pop();
    var batch = new Batch(segment, offset, buffer);
    unsynced.add(batch);
    gathering = batch;
    unawaited.request();
    return batch;
  }

  private void schedulePump() {
    if (!pumpScheduled && !writing) {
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
    if (end - syncedEnd > UNAWAITED_BYTES
        || (!waiters.isEmpty() && waiters.getLast().end() > syncedEnd)) {
      startWrite();
    } else if (!unsynced.isEmpty()) {
      unawaited.request();
    }
    // Counted first, so that a callback that asks again does not keep the thread.
    for (int n = waiters.size(); n > 0 && waiters.getFirst().end() <= syncedEnd; n--) {
      waiters.removeFirst().synced().run();
    }
  }

  private void startWrite() {
    if (!writing && !unsynced.isEmpty()) {
      writing = true;
      if (unsynced.size() == 1) {
        gathering = null;
      }
      unsynced.getFirst().write(segmentLimit, this::written);
    }
  }

  private void written() {
    Batch batch = unsynced.removeFirst();
    syncedEnd = batch.end();
    writing = false;
    if (spareBuffers.size() < SPARE_BUFFERS) {
      spareBuffers.push(batch.buffer());
    }
    pump();
  }

  private Batch unsyncedAt(long address) {
    for (Batch batch : unsynced) {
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
