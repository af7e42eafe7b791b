package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Records how far the log has synced, for changes that have no other copy. Bad bytes at the end of
 * the log look like a write that a crash tore; below a mark they are known to be damage.
 *
 * <p>A mark is a {@link RollCall} whose {@code previous} is the synced end of the log. It is kept
 * outside the log, so that one bad sector cannot take both a change and its mark. Two files take
 * turns, so that a torn mark leaves the one before it.
 */
final class CommitMarks {
  private static final List<String> FILES = List.of("mark-0", "mark-1");
  private static final int TAG = 0x4d41524b;

  private final Disk disk;
  private final Log log;
  private final Supplier<ShardEntry> rollCall;
  private List<Runnable> waiting = new ArrayList<>();
  private boolean marking;
  private int nextFile;

  /**
   * @param rollCall as of the log's present end
   */
  CommitMarks(Disk disk, Log log, Supplier<ShardEntry> rollCall) {
    this.disk = disk;
    this.log = log;
    this.rollCall = rollCall;
  }

  /** The latest sound mark on the disk, if there is one. */
  @Nullable Frame recover() {
    Frame latest = null;
    List<String> present = disk.list();
    for (int file = 0; file < FILES.size(); file++) {
      Frame mark = present.contains(FILES.get(file)) ? read(disk.open(FILES.get(file))) : null;
      if (mark != null && (latest == null || mark.previous() > latest.previous())) {
        latest = mark;
        nextFile = (file + 1) % FILES.size();
      }
    }
    return latest;
  }

  /** Syncs the log, then a mark. Those who ask meanwhile share the next one. */
  void sync(Runnable marked) {
    waiting.add(marked);
    if (!marking) {
      mark();
    }
  }

  private void mark() {
    marking = true;
    List<Runnable> covered = waiting;
    waiting = new ArrayList<>();
    Frame mark = new Frame(Frame.Op.ROLL_CALL, 0, log.end(), 0, rollCall.get(), false);
    log.sync(() -> write(mark, () -> marked(covered)));
  }

  private void marked(List<Runnable> covered) {
    covered.forEach(Runnable::run);
    marking = false;
    if (!waiting.isEmpty()) {
      mark();
    }
  }

  private void write(Frame mark, Runnable synced) {
    var out = ByteBuffer.allocate(Batch.wholePages(FrameCodec.bytes(mark.entry())));
    FrameCodec.encode(mark, TAG, out);
    disk.open(FILES.get(nextFile)).write(0, out.clear(), synced);
    nextFile = (nextFile + 1) % FILES.size();
  }

  private static @Nullable Frame read(Disk.File file) {
    var in = ByteBuffer.allocate(Math.toIntExact(file.size()));
    file.read(0, in);
    return FrameCodec.startsAt(in.flip(), 0, TAG)
        ? FrameCodec.decode(in, 0, ByteString.EMPTY)
        : null;
  }
}
