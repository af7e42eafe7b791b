package io.tenure.core.store;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Segments that hold only the records which one compaction moves. Those have lasted, and most of
 * what clients write does not. Mixed, each segment is soon half empty; apart, it stays full or
 * empties, and half as much is moved. See journal/writing-less.md.
 *
 * <p>The log begins such a segment and ends it right after its header, so no replay reads it. The
 * rest of the file is written from here, in whole pages that are never written again. Nothing may
 * point at a frame until it has synced, so a crash can tear only garbage.
 */
final class ColdSegments {
  /** Short enough not to hold up the syncs that clients wait for. */
  private static final int WRITE_BYTES = 256 << 10;

  private static final int MOST_UNSYNCED_BYTES = Batch.FULL_BYTES;

  /** A smaller one would lose too much to the page of its header. */
  private static final int LEAST_SEGMENT_BYTES = 64 * Batch.PAGE_BYTES;

  private static final byte[] ZEROS = new byte[Batch.PAGE_BYTES];

  private record Unfilled(Segment segment, int targetBytes) {
    long limit() {
      return Math.max(targetBytes, segment.file.size());
    }

    /** A file that is used again is filled, but must not grow by one more frame each time. */
    boolean isFullFor(int end, int bytes) {
      return end >= targetBytes && Batch.wholePages(end) + bytes > segment.file.size();
    }
  }

  private final Log log;
  private final Segments segments;

  /** The first is being filled. */
  private final Deque<Unfilled> unfilled = new ArrayDeque<>();

  private final Deque<ByteBuffer> spareBuffers = new ArrayDeque<>();
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private List<Runnable> waiting = new ArrayList<>();

  /** Where the buffer begins in its file. */
  private int offset = Batch.PAGE_BYTES;

  private long appendedBytes;
  private long unsyncedBytes;
  private Async<Done> synced = Async.DONE;

  ColdSegments(Log log, Segments segments) {
    this.log = log;
    this.segments = segments;
  }

  /** Whether so many bytes would fill those that it has, and one more. */
  boolean wouldFillAnother(long bytes) {
    int segmentBytes = segments.targetBytes();
    return segmentBytes >= LEAST_SEGMENT_BYTES && bytes - roomBytes() >= segmentBytes;
  }

  void add(Segment segment) {
    unfilled.add(new Unfilled(segment, segments.targetBytes(segment.file)));
  }

  long roomBytes() {
    long room = unfilled.stream().mapToLong(Unfilled::limit).sum();
    return unfilled.isEmpty() ? 0 : Math.max(0, room - offset - buffer.position());
  }

  /** The part of that which the files have yet to take from the disk. */
  long growthBytes() {
    return unfilled.stream().mapToLong(each -> each.limit() - each.segment.file.size()).sum();
  }

  /** Makes room for a frame, if it has a segment that is ready. */
  boolean prepare(int bytes) {
    while (!unfilled.isEmpty()
        && unfilled.getFirst().isFullFor(offset + buffer.position(), bytes)) {
      write();
      unfilled.removeFirst();
      offset = Batch.PAGE_BYTES;
    }
    // Until the next one's header has synced, a replay would take this one for the log's end.
    if (unfilled.isEmpty() || Segment.numberOf(log.syncedEnd()) <= first().number()) {
      return false;
    }
    if (buffer.remaining() < bytes) {
      write();
      buffer = bytes <= WRITE_BYTES ? spareBuffer() : ByteBuffer.allocate(Batch.wholePages(bytes));
    }
    return true;
  }

  /** Of the frame that it was {@linkplain #prepare prepared} for. */
  long nextAddress() {
    return Segment.address(first().number(), offset + buffer.position());
  }

  /** Copies that frame from a buffer. */
  void append(ByteBuffer in, int from, Runnable whenSynced) {
    int bytes = Frames.bytesAt(in, from);
    int at = buffer.position();
    buffer.put(at, in, from, bytes).position(at + bytes);
    Frames.place(buffer, at, first().tag(offset + at), 0, 0);
    appendedBytes += bytes;
    waiting.add(whenSynced);
  }

  /** Writes what it has. The rest of its segments is garbage. */
  void close() {
    write();
    unfilled.clear();
  }

  long appendedBytes() {
    return appendedBytes;
  }

  boolean isBackedUp() {
    return unsyncedBytes > MOST_UNSYNCED_BYTES;
  }

  /** Completes once no write is under way. */
  Async<Done> synced() {
    return synced;
  }

  private Segment first() {
    return unfilled.getFirst().segment;
  }

  private ByteBuffer spareBuffer() {
    return spareBuffers.isEmpty() ? ByteBuffer.allocate(WRITE_BYTES) : spareBuffers.pop().clear();
  }

  private void write() {
    ByteBuffer frames = buffer;
    if (frames.position() == 0) {
      return;
    }
    int length = Batch.wholePages(frames.position());
    frames.put(ZEROS, 0, length - frames.position());
    List<Runnable> told = waiting;
    waiting = new ArrayList<>(told.size());
    buffer = ByteBuffer.allocate(0);
    synced = unsyncedBytes == 0 ? new Async<>() : synced;
    unsyncedBytes += length;
    Runnable done =
        () -> {
          told.forEach(Runnable::run);
          if (frames.capacity() == WRITE_BYTES) {
            spareBuffers.push(frames);
          }
          unsyncedBytes -= length;
          if (unsyncedBytes == 0) {
            synced.complete(Done.DONE);
          }
        };
    first().file.write(offset, frames.slice(0, length), done);
    offset += length;
  }
}
