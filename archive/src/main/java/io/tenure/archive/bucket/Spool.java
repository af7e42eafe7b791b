package io.tenure.archive.bucket;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;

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

  /** From the beginning, whatever other streams do. It adds what it reads to the count. */
  InputStream input(AtomicLong count) {
    return Channels.newInputStream(
        new ReadableByteChannel() {
          private long position;

          @Override
          public int read(ByteBuffer into) throws IOException {
            int bytes = file.read(into, position);
            position += Math.max(0, bytes);
            count.addAndGet(Math.max(0, bytes));
            return bytes;
          }

          @Override
          public boolean isOpen() {
            return file.isOpen();
          }

          @Override
          public void close() {}
        });
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
