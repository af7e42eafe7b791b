package io.tenure.sim.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.tenure.sim.world.SimDisk;

/** Finds bytes in a file, to aim damage at them. */
final class LogBytes {
  private LogBytes() {}

  static int offsetOf(SimDisk disk, String file, ByteString wanted) {
    return indexOf(disk.contents(file), wanted);
  }

  static int indexOf(ByteString all, ByteString wanted) {
    return all.toString(ISO_8859_1).indexOf(wanted.toString(ISO_8859_1));
  }
}
