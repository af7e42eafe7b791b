package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a log records how far it has synced, before anyone is told so. Bad or missing bytes at a
 * log's end look like a write that a crash tore; below a mark they are known to be damage.
 *
 * <p>Marks are kept outside the log, so that one bad block cannot take both a change and its mark.
 * Two files take turns, so that a torn mark leaves the one before it. The caller has one write open
 * at a time.
 */
public final class MarkFiles {
  /**
   * One log's word on its own end.
   *
   * @param log tells this log from earlier ones, whose marks may still be in the files
   * @param end all before it had synced, or has a copy in the note
   * @param note whatever else its log needs to know after damage
   */
  public record Mark(long log, long end, ShardEntry note) {}

  /** Release 0.3.0 must pass these marks over, as it would believe them without their copies. */
  private static final int TAG = 0x4d524b32;

  private static final int TAG_OF_0_3_0 = 0x4d41524b;

  /** Half of it may be echoes. */
  private static final int SMALL_COPY_BYTES = Inflow.FREE_BYTES;

  /** Writing this much a second time costs about as much as one more flush. */
  private static final int LARGE_COPY_BYTES = 128 << 10;

  /** The roll call, and the log's last page. */
  private static final int OTHER_BYTES = 2 * Batch.PAGE_BYTES;

  private final Disk disk;
  private final List<String> names;
  private ByteBuffer spare = ByteBuffer.allocate(0);
  private boolean hasMark;
  private int nextFile;
  private int wholeWritesOwed;

  public MarkFiles(Disk disk, String prefix) {
    this.disk = disk;
    names = List.of(prefix + 0, prefix + 1);
  }

  /** The log's latest sound mark, if there is one. */
  public @Nullable Mark recover(long log) {
    Mark latest = null;
    List<String> present = disk.list();
    for (int file = 0; file < names.size(); file++) {
      Mark mark = present.contains(names.get(file)) ? read(disk.open(names.get(file))) : null;
      if (mark != null && mark.log() == log && (latest == null || mark.end() > latest.end())) {
        latest = mark;
        hasMark = true;
        nextFile = (file + 1) % names.size();
      }
    }
    return latest;
  }

  /** A crash tears at most one, and the second is begun only once the first is sound. */
  boolean areBothDamaged() {
    return disk.list().containsAll(names)
        && names.stream().map(disk::open).allMatch(file -> file.size() > 0 && read(file) == null);
  }

  boolean areBothSound() {
    return disk.list().containsAll(names)
        && names.stream().map(disk::open).allMatch(file -> read(file) != null);
  }

  /** Whether one has synced. From then on no crash can leave the log with none. */
  boolean hasMark() {
    return hasMark;
  }

  /** Whether the next mark can have a copy of so much, and so need not wait for that to sync. */
  boolean canCopy(long bytes, BooleanSupplier mayGrow) {
    return bytes <= SMALL_COPY_BYTES
        || (bytes <= LARGE_COPY_BYTES
            && (disk.open(names.get(nextFile)).size() >= OTHER_BYTES + LARGE_COPY_BYTES
                || mayGrow.getAsBoolean()));
  }

  /** The write of a mark to the file whose turn it is. Its bytes last until the next call. */
  public Disk.Write next(Mark mark) {
    Disk.File file = disk.open(names.get(nextFile));
    nextFile = (nextFile + 1) % names.size();
    int bytes = Batch.wholePages(Frames.bytes(mark.note()));
    // A file takes its room at once, so that later marks need no more of the disk.
    int room =
        OTHER_BYTES
            + (bytes <= OTHER_BYTES + SMALL_COPY_BYTES ? SMALL_COPY_BYTES : LARGE_COPY_BYTES);
    bytes = file.size() < room ? Math.max(bytes, room) : bytes;
    bytes = wholeWritesOwed > 0 ? Math.max(bytes, (int) file.size()) : bytes;
    wholeWritesOwed = Math.max(0, wholeWritesOwed - 1);
    ByteBuffer out = bytes <= spare.capacity() ? spare.clear() : ByteBuffer.allocate(bytes);
    spare = bytes <= OTHER_BYTES + LARGE_COPY_BYTES ? out : spare;
    Frames.encode(
        new Frame(Frame.Op.ROLL_CALL, mark.log(), mark.end(), 0, mark.note(), false), TAG, out);
    Arrays.fill(out.array(), out.position(), bytes, (byte) 0);
    return new Disk.Write(file, 0, out.position(0).limit(bytes));
  }

  /** The next two marks leave nothing of longer ones before them. */
  void overwriteBothWhole() {
    wholeWritesOwed = names.size();
  }

  /** That write has synced. */
  void synced() {
    hasMark = true;
  }

  void releaseBuffer() {
    spare = ByteBuffer.allocate(0);
  }

  private static @Nullable Mark read(Disk.File file) {
    var in = ByteBuffer.allocate(Math.toIntExact(file.size()));
    file.read(0, in);
    in.flip();
    boolean sound = Frames.startsAt(in, 0, TAG) || Frames.startsAt(in, 0, TAG_OF_0_3_0);
    ByteString body = sound ? Frames.body(in, 0) : null;
    if (body == null) {
      return null;
    }
    Frame frame = Frames.decode(in, 0, body);
    return new Mark(frame.replica(), frame.previous(), frame.entry());
  }
}
