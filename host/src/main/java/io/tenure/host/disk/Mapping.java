package io.tenure.host.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A file as memory, up to the size that it had when it was mapped. It shows later writes, and a
 * read from it costs no system call. A read that the disk fails throws an {@link InternalError}.
 */
final class Mapping implements AutoCloseable {
  static final int MOST_BYTES = Integer.MAX_VALUE - 8;

  private final Arena arena = Arena.ofShared();
  private final ByteBuffer bytes;

  /** The core, until it closes this, and each thread that is reading. */
  private final AtomicInteger users = new AtomicInteger(1);

  Mapping(FileChannel file) throws IOException {
    long size = Math.min(file.size(), MOST_BYTES);
    bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, size, arena).asByteBuffer();
  }

  int size() {
    return bytes.capacity();
  }

  /** Fills the buffer, unless that would reach past the mapped part. */
  boolean read(long offset, ByteBuffer into) {
    int length = into.remaining();
    if (offset + length > size()) {
      return false;
    }
    into.put(into.position(), bytes, (int) offset, length).position(into.limit());
    return true;
  }

  /**
   * The same on any thread, unless it has been closed. Java interrupts a thread that is inside a
   * mapping as it is unmapped, and an interrupted thread closes the next channel that it reads.
   */
  boolean readIfOpen(long offset, ByteBuffer into) {
    if (users.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      return false;
    }
    try {
      return read(offset, into);
    } finally {
      close();
    }
  }

  /** With its last user and not at some collection, as a mapping keeps a deleted file's space. */
  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      arena.close();
    }
  }
}
