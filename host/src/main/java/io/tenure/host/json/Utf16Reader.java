package io.tenure.host.json;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Passes half of a surrogate pair on, so that {@link WholeText} refuses it at its line and key. The
 * parser's own reader would put U+FFFD there, and make one id into another.
 */
final class Utf16Reader extends Reader {
  static final int HEAD_BYTES = 4;

  private final InputStream in;
  private final ByteOrder order;
  private boolean begun;

  Utf16Reader(InputStream in, ByteOrder order) {
    this.in = in;
    this.order = order;
  }

  /** Null unless JSON that begins so is UTF-16: it has that mark, or an ASCII character in it. */
  static @Nullable ByteOrder orderOf(byte[] head) {
    if (head.length < HEAD_BYTES || (head[2] == 0 && head[3] == 0)) {
      return null;
    }
    if (begins(head[0], head[1])) {
      return ByteOrder.BIG_ENDIAN;
    }
    return begins(head[1], head[0]) ? ByteOrder.LITTLE_ENDIAN : null;
  }

  private static boolean begins(byte high, byte low) {
    return (high == 0 && low != 0) || (high == (byte) 0xfe && low == (byte) 0xff);
  }

  @Override
  public int read(char[] into, int offset, int length) throws IOException {
    byte[] bytes = in.readNBytes(2 * length);
    if (bytes.length == 0) {
      return length == 0 ? 0 : -1;
    }
    if (bytes.length % 2 != 0) {
      throw new EOFException("the text ends in the middle of a UTF-16 character");
    }
    ByteBuffer.wrap(bytes).order(order).asCharBuffer().get(into, offset, bytes.length / 2);
    // A parser of characters skips spaces, but no byte-order mark.
    if (!begun && into[offset] == '\uFEFF') {
      into[offset] = ' ';
    }
    begun = true;
    return bytes.length / 2;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
