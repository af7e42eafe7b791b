package io.tenure.host.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.List;

/**
 * Tells that a write failed for lack of bytes, inodes or a user's quota. The JDK passes on only the
 * system's words for the error, in the locale's language, so the system is asked for those.
 */
final class NoRoom {
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  private static final List<String> WORDS = List.of(wordsFor(ENOSPC), wordsFor(EDQUOT));

  private NoRoom() {}

  static boolean caused(IOException failure) {
    return WORDS.stream().anyMatch(failure.toString()::contains);
  }

  @SuppressWarnings("restricted")
  private static String wordsFor(int error) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    MemorySegment text;
    try {
      text = ((MemorySegment) strerror.invokeExact(error)).reinterpret(Long.MAX_VALUE);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
    var bytes = new ByteArrayOutputStream();
    for (long at = 0; text.get(JAVA_BYTE, at) != 0; at++) {
      bytes.write(text.get(JAVA_BYTE, at));
    }
    return bytes.toString(Charset.forName(System.getProperty("native.encoding")));
  }
}
