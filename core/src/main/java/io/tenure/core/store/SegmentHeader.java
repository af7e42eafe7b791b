package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Disk;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment, written twice so that one flipped bit does not cost all of it. The
 * headers are the whole catalogue of the log: there is no manifest to lose or to wait for. A bad
 * one is taken from the {@link HeaderCopies}.
 *
 * @param previousEnd where the frames of the segment before this one end
 * @param replayFrom the first segment that recovery must replay
 */
record SegmentHeader(long number, int salt, int previousEnd, long replayFrom) {
  private static final int FORMAT = 1;
  static final int COPY_BYTES = 32;
  static final int BYTES = 2 * COPY_BYTES;

  /** Null if the file has no sound header. */
  static @Nullable SegmentHeader read(String name, Disk.File file) {
    var in = ByteBuffer.allocate(BYTES);
    file.read(0, in);
    SegmentHeader first = parse(name, in, 0);
    SegmentHeader second = parse(name, in, COPY_BYTES);
    // A torn write to a recycled file can leave a copy from each of its uses.
    return first == null || (second != null && second.number > first.number) ? second : first;
  }

  /** Whether no header was ever begun in the file. */
  static boolean isBlank(Disk.File file) {
    var in = ByteBuffer.allocate(BYTES);
    file.read(0, in);
    return in.clear().equals(ByteBuffer.allocate(BYTES));
  }

  ByteString bytes() {
    var out = ByteBuffer.allocate(BYTES);
    for (int copy = 0; copy < 2; copy++) {
      int at = out.position();
      out.putInt(FORMAT).putLong(number).putInt(salt).putInt(previousEnd).putLong(replayFrom);
      out.putInt(Frames.checksum(out, at, COPY_BYTES - Integer.BYTES));
    }
    return ByteString.copyFrom(out.flip());
  }

  static @Nullable SegmentHeader parse(String name, ByteBuffer in, int at) {
    int covered = COPY_BYTES - Integer.BYTES;
    if (in.getInt(at + covered) != Frames.checksum(in, at, covered)) {
      return null;
    }
    int format = in.position(at).getInt();
    if (format != FORMAT) {
      throw new IllegalStateException(
          "The file %s has log format %d, and this build reads only format %d. Run the build that wrote it."
              .formatted(name, format, FORMAT));
    }
    return new SegmentHeader(in.getLong(), in.getInt(), in.getInt(), in.getLong());
  }
}
