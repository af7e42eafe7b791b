package io.tenure.core.store;

import io.tenure.core.port.Disk;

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

  long garbageBytes() {
    return file.size() - liveBytes;
  }
}
