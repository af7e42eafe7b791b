package io.tenure.host.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileStore;
import java.nio.file.Path;

/**
 * Sends a file's changed pages to the device, with no flush of the device's cache. A sync of any
 * other file then flushes them too. That holds only for blocks that are overwritten in place, and
 * only where a sync always flushes the whole device. See journal/shared-flush.md.
 */
final class WriteBack implements AutoCloseable {
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;
  private static final int START = 2;
  private static final int START_AND_AWAIT = 7;

  /** Linked at their first use, as other systems lack one of them. */
  private static final class Calls {
    static final MethodHandle OPEN =
        link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    static final MethodHandle SYNC_FILE_RANGE =
        link(
            "sync_file_range",
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor signature) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
  }

  private final int descriptor;

  /** If the file cannot be opened, every call fails. */
  WriteBack(Path file) {
    try (var arena = Arena.ofConfined()) {
      descriptor =
          (int)
              Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Others may put a changed block elsewhere, and note that only at a sync of its own file. */
  static boolean worksOn(FileStore fileSystem) {
    return System.getProperty("os.name").equals("Linux") && fileSystem.type().equals("ext4");
  }

  int descriptor() {
    return descriptor;
  }

  void start() {
    var _ = call(START);
  }

  /** False if it failed, and the file needs a sync of its own, which tells of any lost write. */
  boolean finish() {
    return call(START_AND_AWAIT);
  }

  @Override
  public void close() {
    try {
      var _ = (int) Calls.CLOSE.invokeExact(descriptor);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private boolean call(int flags) {
    try {
      return (int) Calls.SYNC_FILE_RANGE.invokeExact(descriptor, 0L, 0L, flags) == 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
