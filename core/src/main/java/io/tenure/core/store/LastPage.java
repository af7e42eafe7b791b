package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * What a log has synced of the page that it ends in. The next write has the whole page written
 * again, and a power cut may garble all of it, so each {@linkplain MarkFiles mark} keeps a copy.
 */
public final class LastPage {
  private final byte[] page = new byte[Batch.PAGE_BYTES];
  private int end;

  /** Takes a write, which follows the one before or begins a file, from a buffer's start. */
  public void add(int offset, ByteBuffer written, int length) {
    end = offset + length;
    int from = Math.max(offset, startOf(end));
    written.get(from - offset, page, from - startOf(end), end - from);
  }

  /** The page as it will be once it has taken that write too. */
  LastPage with(int offset, ByteBuffer written, int length) {
    var next = new LastPage();
    System.arraycopy(page, 0, next.page, 0, page.length);
    next.add(offset, written, length);
    return next;
  }

  /** In the file. */
  int offset() {
    return startOf(end);
  }

  public ByteString bytes() {
    return ByteString.copyFrom(page, 0, end - offset());
  }

  static int startOf(int offset) {
    return offset - offset % Batch.PAGE_BYTES;
  }
}
