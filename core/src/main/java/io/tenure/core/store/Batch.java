package io.tenure.core.store;

import io.tenure.core.port.Disk;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Frames that go to the disk in one write, and share its sync. */
final class Batch {
  static final int PAGE_BYTES = 4 << 10;

  /** It takes no further frame from this size on. */
  static final int FULL_BYTES = 4 << 20;

  private static final int SMALL_BYTES = 32 << 10;
  private static final int MOST_OVERLAPPING_BYTES = 256 << 10;
  private static final int MOST_AT_ONCE_BYTES = 1 << 20;
  private static final int BATCHES_AHEAD = 12;
  private static final int LEAST_AHEAD_BYTES = 256 << 10;
  private static final int MOST_AHEAD_BYTES = 896 << 10;

  /** The log's last write, and the address at which the last one with entries ended. */
  record Written(Parity parity, long entriesEnd) {}

  final Segment segment;
  final int offset;
  private final Echoes echoes;
  private ByteBuffer buffer;
  private Parity parity;

  /** Of this batch alone, if the other covers too much for the next one to carry it on. */
  private @Nullable Parity ownParity;

  /** The frames that follow those in the buffer, by address. */
  private final SequencedMap<Long, Supplier<Frame>> promised = new LinkedHashMap<>();

  private int promisedBytes;
  private boolean hasEntries;
  private boolean hasMeta;

  Batch(Segment segment, int offset, ByteBuffer buffer, Echoes echoes) {
    this.echoes = echoes;
    this.segment = segment;
    this.offset = offset;
    this.buffer = buffer.clear();
    parity = new Parity(offset);
    if (offset == 0) {
      reserve(SegmentHeader.BYTES);
      segment.header.bytes().copyTo(this.buffer);
    }
  }

  static int wholePages(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES) * PAGE_BYTES;
  }

  int bytes() {
    return buffer.position() + promisedBytes;
  }

  /** The address that follows its last frame. */
  long end() {
    return Segment.address(segment.number(), offset + bytes());
  }

  /** It keeps none of the frame's bytes. */
  void add(Frame frame) {
    if (promised.isEmpty()) {
      encode(frame);
    } else {
      var copy = ByteBuffer.allocate(Frames.bytes(frame.entry()));
      Frames.encode(frame, 0, copy);
      add(copy, 0, frame.previous(), frame.committed(), States.NO_SLOT);
    }
  }

  /** Copies a frame from a buffer, and gives it its place. */
  void add(ByteBuffer in, int from, long previous, long committed, int slot) {
    int bytes = Frames.bytesAt(in, from);
    if (promised.isEmpty()) {
      reserve(bytes);
      int at = buffer.position();
      buffer.put(at, in, from, bytes).position(at + bytes);
      Frames.place(buffer, at, segment.tag(offset + at), previous, committed);
      added(at, slot);
    } else {
      Frame bare = Frames.decode(in, from, Frames.uncheckedBody(in, from));
      var frame =
          new Frame(bare.op(), bare.replica(), previous, committed, bare.entry(), bare.bodyLost());
      addLater(bytes, () -> frame);
    }
  }

  boolean takesAtOnce(int bytes) {
    return promised.isEmpty() && bytes() + bytes <= MOST_AT_ONCE_BYTES;
  }

  void addLater(int bytes, Supplier<Frame> frame) {
    promised.put(end(), frame);
    promisedBytes += bytes;
  }

  /** Puts the promised frames in the buffer. Must come before {@link #finish}. */
  void fill() {
    reserve(promisedBytes);
    while (!promised.isEmpty()) {
      Frame frame = promised.firstEntry().getValue().get();
      promised.pollFirstEntry();
      promisedBytes -= Frames.bytes(frame.entry());
      encode(frame);
    }
    if (promisedBytes != 0) {
      throw new IllegalStateException("Frames missed their promised size by " + promisedBytes);
    }
  }

  /** As much of the frame at the address as the buffer has room for. */
  void read(long address, ByteBuffer into) {
    Supplier<Frame> later = promised.isEmpty() ? null : promised.get(address);
    if (later == null) {
      into.put(buffer.array(), Segment.offsetOf(address) - offset, into.remaining());
    } else {
      Frame frame = later.get();
      var whole = ByteBuffer.allocate(Frames.bytes(frame.entry()));
      Frames.encode(frame, segment.tag(Segment.offsetOf(address)), whole);
      into.put(whole.array(), 0, into.remaining());
    }
  }

  /**
   * Zeros follow the frames to the end of the page, so that the system need not read the page
   * first. There is at least a frame header's worth, by which recovery knows a clean end, and then
   * the {@link Parity}. A small batch that grows the file adds more, so that the next ones
   * overwrite.
   *
   * @param proves whether it may tell recovery that the batches before it have synced
   * @param zerosEnd the offset that such zeros may reach
   */
  Disk.Write finish(boolean proves, int zerosEnd) {
    int firstFrame = offset == 0 ? SegmentHeader.BYTES : 0;
    if (proves && bytes() > firstFrame) {
      Frames.openBatch(buffer, firstFrame, 0);
    }
    int end = offset + bytes();
    int ahead = 0;
    if (end > segment.file.size() && BATCHES_AHEAD * bytes() <= MOST_AHEAD_BYTES) {
      int wanted = Math.max(LEAST_AHEAD_BYTES, BATCHES_AHEAD * bytes());
      ahead = Math.clamp(zerosEnd - end, 0, Math.min(end, wanted));
    }
    int length = wholePages(Math.max(end + ahead, Parity.end(parity.from(), end))) - offset;
    reserve(length - bytes());
    var data = ByteBuffer.wrap(buffer.array(), 0, length);
    return new Disk.Write(segment.file, offset, data, () -> writeTrailer(length));
  }

  /** On the disk's thread. The core's only reads the frames meanwhile. */
  private void writeTrailer(int length) {
    parity.add(buffer, 0, bytes());
    Arrays.fill(buffer.array(), bytes(), length, (byte) 0);
    parity.writeTo(buffer, offset, segment.header.salt());
    if (offset - parity.from() >= SMALL_BYTES && bytes() < MOST_OVERLAPPING_BYTES) {
      ownParity = new Parity(offset);
      ownParity.add(buffer, 0, bytes());
    }
  }

  /**
   * Carries on the parity of the write before, if this one only says something of entries that are
   * in that. Must come before {@link #finish}.
   */
  void follow(Written before) {
    if (hasMeta && !hasEntries && end() - before.entriesEnd() < SMALL_BYTES) {
      parity = before.parity();
    }
  }

  /**
   * Has its parity cover the write before too, which was under way while it gathered. So a busy log
   * can mend all that a crash may have caught. That one's is carried on until it covers too much.
   */
  void overlap(Batch before) {
    if (before.segment == segment && before.bytes() + bytes() < MOST_OVERLAPPING_BYTES) {
      parity = Objects.requireNonNullElse(before.ownParity, before.parity);
    }
  }

  /** After {@link #finish}. */
  Written written(@Nullable Written before) {
    return new Written(parity, hasEntries ? end() : before == null ? 0 : before.entriesEnd());
  }

  /** For another batch, once this one has synced. */
  ByteBuffer buffer() {
    return buffer;
  }

  private void encode(Frame frame) {
    reserve(Frames.bytes(frame.entry()));
    int at = buffer.position();
    Frames.encode(frame, segment.tag(offset + at), buffer);
    added(at, States.NO_SLOT);
  }

  private void added(int at, int slot) {
    Frame.Op op = Frames.op(buffer, at);
    hasEntries |= op == Frame.Op.APPEND;
    hasMeta |= op == Frame.Op.META || op == Frame.Op.VOUCHES;
    echoes.add(Segment.address(segment.number(), offset + at), slot, buffer, at);
  }

  /** With room for the parity, so that a full batch is not doubled for that. */
  private void reserve(int more) {
    if (buffer.remaining() < more) {
      int needed = wholePages(Parity.end(0, buffer.position() + more)) + PAGE_BYTES;
      int capacity = Math.max(Math.min(2 * buffer.capacity(), FULL_BYTES), needed);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
  }
}
