package io.tenure.archive;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** The pipe that standard output goes into. */
final class Pipe {
  private static final Path STDOUT = Path.of("/dev/stdout");
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final Duration LOOK_AGAIN = Duration.ofMillis(2);

  /** Some readers, such as Java's, go on filling their buffer for as long as more comes. */
  private static final Duration END_OF_READ = Duration.ofMillis(5);

  private final FileInputStream contents = new FileInputStream(FileDescriptor.out);

  @SuppressWarnings("restricted")
  private final MethodHandle poll =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("poll"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  static boolean exists() throws IOException {
    return Files.exists(STDOUT)
        && ((int) Files.getAttribute(STDOUT, "unix:mode") & S_IFMT) == S_IFIFO;
  }

  /** False if its reader goes before it has read all. */
  boolean awaitEmpty() throws IOException {
    while (contents.available() > 0 && hasReader()) {
      LockSupport.parkNanos(LOOK_AGAIN.toNanos());
    }
    LockSupport.parkNanos(END_OF_READ.toNanos());
    return contents.available() == 0;
  }

  boolean hasReader() {
    try (var arena = Arena.ofConfined()) {
      // Descriptor 1 with no events, so that only an error counts.
      return (int) poll.invokeExact(arena.allocateFrom(JAVA_INT, 1, 0), 1L, 0) <= 0;
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
