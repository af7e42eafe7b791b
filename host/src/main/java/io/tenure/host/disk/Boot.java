package io.tenure.host.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/** This boot of this machine. Only Linux names its boots. */
public final class Boot {
  private static final Path ID = Path.of("/proc/sys/kernel/random/boot_id");

  private Boot() {}

  /** Differs for a copy of the file, and after a reboot. Releases since 0.3.1 agree on it. */
  public static String nameOf(Path file) throws IOException {
    String boot = Files.exists(ID) ? Files.readString(ID) : "";
    return boot + Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }
}
