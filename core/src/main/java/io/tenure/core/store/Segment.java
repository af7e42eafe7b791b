package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A stretch of the log, in one file. An address is a segment's number and an offset in it. */
final class Segment {
  private static final int OFFSET_BITS = 28;

  final String name;
  final Disk.File file;
  final SegmentHeader header;
  private final long number;

  /** What committed records still need of it. */
  long liveBytes;

  /** Some of it was restored from an {@link Echo}, which is not read once replay starts later. */
  boolean restored;

  /** A {@link Purge} waits for its file to be deleted. */
  boolean doomed;

  /** Mended bytes that the file may not show yet. */
  private final List<Parity.Patch> patches = new ArrayList<>(0);

  /** What recovery relies on, and the device may not have. */
  private final List<Parity.Patch> unsettled = new ArrayList<>(0);

  Segment(String name, Disk.File file, SegmentHeader header) {
    this.name = name;
    this.file = file;
    this.header = header;
    number = header.number();
  }

  static long address(long number, int offset) {
    return (number << OFFSET_BITS) | offset;
  }

  static long numberOf(long address) {
    return address >>> OFFSET_BITS;
  }

  static int offsetOf(long address) {
    return (int) (address & ((1 << OFFSET_BITS) - 1));
  }

  /**
   * Whether no one bad page can take both the bytes before {@code end} and those at the address.
   */
  static boolean endsInPageBefore(long end, long address) {
    return (end - 1) / Batch.PAGE_BYTES < address / Batch.PAGE_BYTES;
  }

  long number() {
    return number;
  }

  int tag(int offset) {
    return header.salt() + offset;
  }

  /** In a buffer that holds the file: the next sound frame's offset, or one past every end. */
  int seek(ByteBuffer contents, int from) {
    for (int at = from; at < contents.limit(); at++) {
      if (Frames.startsAt(contents, at, tag(at))) {
        return at;
      }
    }
    return Integer.MAX_VALUE;
  }

  /**
   * Mends a buffer that holds the file, from copies of parts of it and then from the last write's
   * parity. False if nothing was mended.
   */
  boolean mend(ByteBuffer contents, List<Parity.Patch> copies) {
    copies.stream().filter(copy -> copy.applyTo(contents)).forEach(patches::add);
    patches.addAll(Parity.mend(contents, header.salt()));
    unsettled.addAll(patches);
    return !patches.isEmpty();
  }

  /** Only in memory: a write could garble the page's other frames, or fail on a bad sector. */
  void restore(ByteBuffer contents, Parity.Patch front) {
    front.applyTo(contents);
    patches.add(front);
    restored = true;
  }

  /**
   * Notes bytes that were read and may never have reached the device. After a failed sync the
   * system keeps such pages as if they had, and no later sync writes them.
   */
  void writeAgain(ByteBuffer contents, int from, int to) {
    unsettled.add(new Parity.Patch(from, ByteString.copyFrom(contents.slice(from, to - from))));
  }

  /** Completes once the device has all that recovery made of the file. */
  Async<Done> settle() {
    Async<Done> last = Async.DONE;
    for (Parity.Patch patch : unsettled) {
      var synced = new Async<Done>();
      file.write(
          patch.offset(), patch.bytes().asReadOnlyByteBuffer(), () -> synced.complete(Done.DONE));
      last = synced;
    }
    unsettled.clear();
    return last;
  }

  /** Into a buffer that is at its start. */
  void read(int offset, ByteBuffer into) {
    file.read(offset, into);
    for (int i = 0; i < patches.size(); i++) {
      Parity.Patch patch = patches.get(i);
      int from = Math.max(offset, patch.offset());
      int to = Math.min(offset + into.limit(), patch.end());
      if (from < to) {
        into.put(from - offset, patch.bytes().toByteArray(), from - patch.offset(), to - from);
        into.position(Math.max(into.position(), to - offset));
      }
    }
  }

  long garbageBytes() {
    return file.size() - liveBytes;
  }
}
