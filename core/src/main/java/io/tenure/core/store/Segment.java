package io.tenure.core.store;

import io.tenure.core.port.Disk;
import java.nio.ByteBuffer;
import java.util.List;

/** A stretch of the log, in one file. An address is a segment's number and an offset in it. */
final class Segment {
  private static final int OFFSET_BITS = 28;

  final String name;
  final Disk.File file;
  final SegmentHeader header;

  /** What committed records still need of it. */
  long liveBytes;

  /** The compaction under way is emptying it. */
  boolean condemned;

  /** Mended bytes that the file may not show yet. */
  private List<Parity.Patch> patches = List.of();

  Segment(String name, Disk.File file, SegmentHeader header) {
    this.name = name;
    this.file = file;
    this.header = header;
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

  long number() {
    return header.number();
  }

  int tag(int offset) {
    return header.salt() + offset;
  }

  /** Mends the last write, in a buffer that holds the file and on the disk. False if none was. */
  boolean mend(ByteBuffer contents) {
    patches = Parity.mend(contents, header.salt());
    patches.forEach(
        patch -> file.write(patch.offset(), patch.bytes().asReadOnlyByteBuffer(), () -> {}));
    return !patches.isEmpty();
  }

  /** Into a buffer that is at its start. */
  void read(int offset, ByteBuffer into) {
    file.read(offset, into);
    for (Parity.Patch patch : patches) {
      int from = Math.max(offset, patch.offset());
      int to = Math.min(offset + into.position(), patch.offset() + patch.bytes().size());
      if (from < to) {
        into.put(from - offset, patch.bytes().toByteArray(), from - patch.offset(), to - from);
      }
    }
  }

  long garbageBytes() {
    return file.size() - liveBytes;
  }
}
