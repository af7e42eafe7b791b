package io.tenure.cli.certs;

import io.tenure.cli.CommandFailure;
import io.tenure.host.disk.OwnerOnly;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes files that only their owner can read, from their first byte, and never over another. */
public final class SecretFiles {
  private SecretFiles() {}

  /** For a command that writes several, so that it writes all or none. */
  static void requireAbsent(Path... files) {
    for (Path file : files) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw CommandFailure.refused(
            file + " exists and is never overwritten; move it away, or write somewhere else");
      }
    }
  }

  public static void create(Path file, Pem pem) {
    create(file, pem.text().getBytes(StandardCharsets.US_ASCII));
  }

  static void create(Path file, byte[] bytes) {
    requireAbsent(file);
    try {
      Files.createDirectories(file.toAbsolutePath().getParent());
      try (var channel =
          OwnerOnly.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        for (var left = ByteBuffer.wrap(bytes); left.hasRemaining(); ) {
          channel.write(left);
        }
        channel.force(true);
      }
    } catch (IOException failed) {
      throw CommandFailure.refused("cannot write " + file + ": " + failed);
    }
  }
}
