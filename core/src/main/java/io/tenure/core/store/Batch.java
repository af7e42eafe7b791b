package io.tenure.core.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;

/** Frames that go to the disk in one write, and share its sync. */
final class Batch {
  static final int PAGE_BYTES = 4 << 10;
  private static final int SMALL_BYTES = 32 << 10;
  private static final int AHEAD_BYTES = 256 << 10;

  final Segment segment;
  final int offset;
  private ByteBuffer buffer;
  private Parity parity;

  Batch(Segment segment, int offset, ByteBuffer buffer) {
    this.segment = segment;
    this.offset = offset;
    this.buffer = buffer.clear();
    parity = new Parity(offset);
    if (offset == 0) {
      reserve(SegmentHeader.BYTES);
      segment.header.writeTo(this.buffer);
    }
  }

  static int wholePages(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
  }

  int bytes() {
    return buffer.position();
  }

  /** The address that follows its last frame. */
  long end() {
    return Segment.address(segment.number(), offset + bytes());
  }

  void add(Frame frame) {
    reserve(FrameCodec.bytes(frame.entry()));
    FrameCodec.encode(frame, segment.tag(offset + bytes()), buffer);
  }

  void read(long address, ByteBuffer into) {
    into.put(buffer.array(), Segment.offsetOf(address) - offset, into.remaining());
  }

  /**
   * Zeros follow the frames to the end of the page, so that the system need not read the page
   * first. There is at least a frame header's worth, by which recovery knows a clean end, and then
   * the {@link Parity}. A small batch that grows the file adds more, so that the next ones
   * overwrite.
   *
   * @param behind the batches, all of this segment, that the disk has still to sync before this one
   */
  void write(Deque<Batch> behind, int segmentBytes, Runnable synced) {
    int firstFrame = offset == 0 ? SegmentHeader.BYTES : 0;
    if (bytes() > firstFrame) {
      FrameCodec.openBatch(buffer, firstFrame, behind.size());
    }
    int end = offset + bytes();
    int ahead = 0;
    if (end > segment.file.size() && bytes() < SMALL_BYTES) {
      ahead = Math.clamp(segmentBytes - end, 0, Math.min(end, AHEAD_BYTES));
    }
    // This write overwrites the parity of those that it is behind, and does not prove them synced.
    if (!behind.isEmpty()) {
      parity = parityOf(behind);
    }
    addTo(parity);
    int length = wholePages(Math.max(end + ahead, Parity.end(parity.from(), end))) - offset;
    reserve(length - bytes());
    Arrays.fill(buffer.array(), bytes(), length, (byte) 0);
    parity.writeTo(buffer, offset, segment.header.salt());
    segment.file.write(offset, ByteBuffer.wrap(buffer.array(), 0, length), synced);
  }

  /** For another batch, once this one has synced. */
  ByteBuffer buffer() {
    return buffer;
  }

  /** The last one's is carried on, until it covers too much that has synced since. */
  private static Parity parityOf(Deque<Batch> unsynced) {
    int from = unsynced.getFirst().offset;
    Parity carried = unsynced.getLast().parity;
    if (from - carried.from() < SMALL_BYTES) {
      return carried;
    }
    var anew = new Parity(from);
    unsynced.forEach(batch -> batch.addTo(anew));
    return anew;
  }

  private void addTo(Parity covering) {
    covering.add(buffer, 0, bytes());
  }

  private void reserve(int more) {
    if (buffer.remaining() < more) {
      int capacity = Math.max(2 * buffer.capacity(), bytes() + more + PAGE_BYTES);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
  }
}
