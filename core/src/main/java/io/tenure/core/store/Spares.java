package io.tenure.core.store;

import io.tenure.core.port.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The log's files that hold nothing. They are kept because a sync that overwrites blocks costs a
 * third to a half of one that allocates them.
 *
 * <p>Some may be <i>held</i> for writes that cannot be refused, such as the next compaction's. That
 * room is then missing from every reading of the disk, so no copy, neighbour or other program is
 * promised it, and those writes lower the free space no further.
 */
final class Spares {
  private static final String PREFIX = "log-";

  /** Short enough not to hold up the syncs that clients wait for. */
  private static final int FILL_BYTES = 256 << 10;

  private static final long ROOMY_BYTES = 256 << 20;

  /** Where its first frame will go, to tell a new spare from a segment that was zeroed. */
  private static final long UNUSED = 0x7370617265L;

  private final Disk disk;
  private final Deque<String> names = new ArrayDeque<>(0);
  private long lastName;
  private long heldBytes;
  private long keptFreeBytes;
  private boolean filling;

  Spares(Disk disk) {
    this.disk = disk;
    lastName =
        disk.list().stream().filter(Spares::isLogFile).mapToLong(Spares::numberOf).max().orElse(0);
  }

  static boolean isLogFile(String name) {
    return name.matches(PREFIX + "[0-9]{1,18}");
  }

  static long numberOf(String name) {
    return Long.parseLong(name.substring(PREFIX.length()));
  }

  static String nameOf(long number) {
    return PREFIX + number;
  }

  static boolean isUnused(Disk.File file) {
    var in = ByteBuffer.allocate(Long.BYTES);
    file.read(SegmentHeader.BYTES, in);
    return in.getLong(0) == UNUSED;
  }

  void add(String name) {
    names.push(name);
  }

  /**
   * A file for a new segment: a spare that is not held, a new one if the disk has room for so many
   * more bytes, or else a held one.
   */
  String take(long comingBytes) {
    return hasUnheld() || !(names.isEmpty() || fits(comingBytes)) ? names.pop() : newName();
  }

  long bytes() {
    return names.stream().mapToLong(name -> disk.open(name).size()).sum();
  }

  /**
   * @param keptFree how much of the disk new files should leave free
   */
  void hold(long bytes, long keptFree) {
    heldBytes = bytes;
    keptFreeBytes = keptFree;
    // A file that is used again may grow, which held files can only make up for by going.
    long lacking = keptFree - disk.freeBytes();
    while (lacking > 0 && !names.isEmpty()) {
      lacking -= disk.open(names.getLast()).size();
      disk.delete(names.removeLast());
    }
  }

  /** What should be held and is not there, in whole files. */
  long missingBytes(int fileBytes) {
    return heldBytes == 0 ? 0 : Math.max(0, heldBytes - bytes()) / fileBytes * fileBytes;
  }

  /** Makes files until the held bytes are there, as long as they fit. */
  void fill(int fileBytes) {
    if (!filling && missingBytes(fileBytes) > 0 && fits(fileBytes)) {
      filling = true;
      String name = newName();
      writeZeros(
          disk.open(name),
          fileBytes,
          () -> {
            filling = false;
            add(name);
            fill(fileBytes);
          });
    }
  }

  /** Gives one back to the file system, unless all that are not held fit in so many bytes. */
  void trim(long keepBytes) {
    if (bytes() > heldBytes + keepBytes) {
      disk.delete(names.removeLast());
    }
  }

  /** Gives back all that are not held, which can hold up every sync for half a second. */
  void drop() {
    while (hasUnheld()) {
      disk.delete(names.removeLast());
    }
  }

  /** The held ones too, which are then made anew. */
  void deleteAll() {
    names.forEach(disk::delete);
    names.clear();
  }

  /** What is held is rounded down to whole files, so that a small store holds none. */
  private boolean hasUnheld() {
    return !names.isEmpty() && (heldBytes == 0 || bytes() > heldBytes);
  }

  /** Whether a little more of the disk would not be missed. */
  boolean isRoomy() {
    return fits(ROOMY_BYTES);
  }

  private boolean fits(long bytes) {
    return disk.freeBytes() - bytes > keptFreeBytes;
  }

  private void writeZeros(Disk.File file, int bytes, Runnable done) {
    int length = (int) Math.min(FILL_BYTES, bytes - file.size());
    if (length > 0) {
      var zeros = ByteBuffer.allocate(length);
      if (file.size() == 0) {
        zeros.putLong(SegmentHeader.BYTES, UNUSED);
      }
      file.write(file.size(), zeros, () -> writeZeros(file, bytes, done));
    } else {
      done.run();
    }
  }

  private String newName() {
    return nameOf(++lastName);
  }
}
