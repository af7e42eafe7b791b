package io.tenure.host.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps files that hold states or keys from the machine's other users, whatever the umask. */
public final class OwnerOnly {
  private OwnerOnly() {}

  /** A file that this creates is closed to others from its first byte. */
  public static FileChannel open(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(
        file,
        Set.of(options),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Also covers the files that an earlier release left in the folder, with their wider modes. */
  static void restrict(Path folder) throws IOException {
    try {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException refused) {
      throw new IOException(
          "Cannot close " + folder + " to other users. Make this user its owner, with chown -R.",
          refused);
    }
  }
}
