package io.tenure.host.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/** Asks Linux whether bytes are in memory, by a read that may not wait. For one thread. */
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

  /** An {@code iovec}, and then the buffer that it points to. */
  private final MemorySegment vector =
      Arena.ofAuto().allocate(2 * Long.BYTES + MOST_BYTES, Long.BYTES);

  static boolean canBeAsked() {
    return System.getProperty("os.name").equals("Linux") && SYMBOL.isPresent();
  }

  /** False too on a file system that has no such reads. */
  boolean has(int descriptor, long offset, int bytes) {
    vector.set(JAVA_LONG, 0, vector.address() + 2 * Long.BYTES);
    vector.set(JAVA_LONG, Long.BYTES, bytes);
    try {
      return bytes <= MOST_BYTES
          && bytes
              == (long)
                  PREADV2.invokeExact(
                      SYMBOL.orElseThrow(), descriptor, vector, 1, offset, RWF_NOWAIT);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
