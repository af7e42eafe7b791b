package io.tenure.host.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Names where a data folder lies, by what a reboot keeps and an image of the disk does not carry
 * along: the machine's hardware, the volume's serial number and the folder's path.
 *
 * @param sys Linux's {@code /sys}
 */
record Place(Path sys, Map<String, String> environment) {
  static final Place HERE = new Place(Path.of("/sys"), System.getenv());

  /** Zero if the machine has no name that this user may read. */
  long of(Path folder) throws IOException {
    String machine = machine();
    return machine.isEmpty()
        ? 0
        : fingerprint(List.of(machine, volume(folder), folder.toRealPath()).toString());
  }

  static long fingerprint(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getMostSignificantBits();
  }

  /** Only root may read the firmware's UUID, so the shipped unit passes it in as a credential. */
  private String machine() throws IOException {
    String credentials = environment.get("CREDENTIALS_DIRECTORY");
    return Stream.of(
            environment.getOrDefault("TENURE_MACHINE", "").strip(),
            credentials == null ? "" : read(Path.of(credentials, "machine")),
            read(sys.resolve("class/dmi/id/product_uuid")),
            networkCards())
        .filter(name -> !name.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** A bridge, a tunnel or a container's link has no device, and may change at any start. */
  private String networkCards() throws IOException {
    Path links = sys.resolve("class/net");
    if (!Files.isDirectory(links)) {
      return "";
    }
    try (Stream<Path> all = Files.list(links)) {
      return all.filter(link -> Files.exists(link.resolve("device")))
          .map(link -> read(link.resolve("address")))
          .sorted()
          .collect(Collectors.joining());
    }
  }

  /** Empty where the volume has none. A partition's is that of the disk above it. */
  private String volume(Path folder) throws IOException {
    Path device = sys.resolve("dev/block/" + deviceOf(folder));
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    return Stream.of("serial", "wwid", "device/wwid")
        .map(name -> read(disk.resolve(name)))
        .collect(Collectors.joining());
  }

  /** As MAJOR:MINOR, by the layout of Linux's {@code dev_t}. */
  static String deviceOf(Path file) throws IOException {
    long id = (Long) Files.getAttribute(file, "unix:dev");
    return ((id >>> 8) & 0xfff) + ":" + ((id & 0xff) | ((id >>> 12) & 0xfff00));
  }

  private static String read(Path file) {
    try {
      return Files.readString(file).strip();
    } catch (IOException absentOrForbidden) {
      return "";
    }
  }
}
