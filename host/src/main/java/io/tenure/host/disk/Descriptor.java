package io.tenure.host.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** A file opened for reading by Linux itself, for the calls that the JDK lacks. */
final class Descriptor implements AutoCloseable {
  private static final int READ_ONLY_CLOSE_ON_EXEC = 0x80000;

  /** Linked at their first use. */
  private static final class Calls {
    static final MethodHandle OPEN =
        link("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    static final MethodHandle CLOSE = link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    @SuppressWarnings("restricted")
    private static MethodHandle link(String name, FunctionDescriptor signature) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }
  }

  private final int number;

  /** If the file cannot be opened, every call fails. */
  Descriptor(Path file) {
    try (var arena = Arena.ofConfined()) {
      number =
          (int)
              Calls.OPEN.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY_CLOSE_ON_EXEC);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  int number() {
    return number;
  }

  @Override
  public void close() {
    try {
      var _ = (int) Calls.CLOSE.invokeExact(number);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
