package io.tenure.archive.bucket;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/**
 * A temporary file that loses its name as it is opened, so that a killed process leaves no state
 * where an erasure would miss it. Closing one of its streams leaves it open.
 */
public record Spool(FileChannel file) implements Closeable {
  public static Spool open() throws IOException {
    return new Spool(
        FileChannel.open(
            Files.createTempFile("tenure-archive-", ""), READ, WRITE, DELETE_ON_CLOSE));
  }

  public OutputStream output() {
    return new BufferedOutputStream(Channels.newOutputStream(file)) {
      @Override
      public void close() throws IOException {
        flush();
      }
    };
  }

  /** From the beginning. */
  InputStream input() {
    try {
      return new BufferedInputStream(Channels.newInputStream(file.position(0))) {
        @Override
        public void close() {}
      };
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
