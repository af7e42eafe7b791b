package io.tenure.host.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Asks Linux whether bytes are in memory, by a read that may not wait. It keeps what the last two
 * brought, a record's head and its body, for the reads that follow. For one thread.
 */
final class PageCache {
  /** For more, handing the read to another thread is little beside the read itself. */
  private static final int MOST_BYTES = 64 << 10;

  private static final int RWF_NOWAIT = 8;
  private static final Optional<MemorySegment> SYMBOL =
      Linker.nativeLinker().defaultLookup().find("preadv2");

  @SuppressWarnings("restricted")
  private static final MethodHandle PREADV2 =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT));

  private static final int VECTOR_BYTES = 2 * Long.BYTES;

  private static final class Answer {
    /** An {@code iovec}, and then the buffer that it points to. */
    final MemorySegment vector = Arena.ofAuto().allocate(VECTOR_BYTES + MOST_BYTES, Long.BYTES);

    final ByteBuffer contents = vector.asSlice(VECTOR_BYTES).asByteBuffer();
    int descriptor;
    long offset;
    int bytes = -1;
  }

  private final Answer[] answers = {new Answer(), new Answer()};
  private int latest;

  static boolean canBeAsked() {
    return System.getProperty("os.name").equals("Linux") && SYMBOL.isPresent();
  }

  /** False too on a file system that has no such reads. */
  boolean has(int descriptor, long offset, int bytes) {
    if (bytes > MOST_BYTES) {
      return false;
    }
    latest ^= 1;
    Answer answer = answers[latest];
    answer.vector.set(JAVA_LONG, 0, answer.vector.address() + VECTOR_BYTES);
    answer.vector.set(JAVA_LONG, Long.BYTES, bytes);
    answer.descriptor = descriptor;
    answer.offset = offset;
    try {
      long read =
          (long)
              PREADV2.invokeExact(
                  SYMBOL.orElseThrow(), descriptor, answer.vector, 1, offset, RWF_NOWAIT);
      answer.bytes = (int) read;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    return answer.bytes == bytes;
  }

  /** Fills the buffer if it has kept those bytes. */
  boolean read(int descriptor, long offset, ByteBuffer into) {
    for (Answer answer : answers) {
      if (answer.offset == offset
          && answer.descriptor == descriptor
          && answer.bytes >= into.remaining()) {
        into.put(into.position(), answer.contents, 0, into.remaining()).position(into.limit());
        return true;
      }
    }
    return false;
  }

  /** Once any file has been written or closed. */
  void forget() {
    for (Answer answer : answers) {
      answer.bytes = -1;
    }
  }
}
