package io.tenure.sim.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.tenure.sim.world.SimDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds bytes in a file, to aim damage at them. */
public final class LogBytes {
  // Kinds of frame. An echo belongs to replica 0.
  public static final int APPEND = 1;
  public static final int META = 6;
  public static final int ROWS = 12;
  static final int ECHO = 4;

  static final int HEADER_BYTES = 56;

  // Offsets in a segment's header, and in a frame's.
  private static final int NUMBER = 4;
  private static final int SALT = 12;
  private static final int TAG = 4;
  private static final int REPLICA = 8;
  private static final int OP = 54;

  /** Where a frame is, and the start of its header. */
  public record Found(String file, long segment, int offset, ByteString header) {}

  private LogBytes() {}

  /** A replica's frames of one kind, oldest first. */
  public static List<Found> frames(SimDisk disk, long replica, int op) {
    var found = new ArrayList<Found>();
    for (String name : disk.list().stream().filter(each -> each.startsWith("log-")).toList()) {
      ByteString contents = disk.contents(name);
      ByteBuffer in = contents.asReadOnlyByteBuffer();
      for (int at = 0; at + OP < in.limit(); at++) {
        if (in.getInt(at + TAG) == in.getInt(SALT) + at
            && in.getLong(at + REPLICA) == replica
            && in.get(at + OP) == op) {
          found.add(new Found(name, in.getLong(NUMBER), at, contents.substring(at, at + OP)));
        }
      }
    }
    found.sort(Comparator.comparingLong(Found::segment));
    return found;
  }

  static int offsetOf(SimDisk disk, String file, ByteString wanted) {
    return indexOf(disk.contents(file), wanted);
  }

  static int indexOf(ByteString all, ByteString wanted) {
    return all.toString(ISO_8859_1).indexOf(wanted.toString(ISO_8859_1));
  }
}
