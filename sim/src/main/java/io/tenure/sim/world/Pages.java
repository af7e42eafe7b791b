package io.tenure.sim.world;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A file's bytes. Pages of zeros take no memory, so thousands of hosts may preallocate. */
final class Pages {
  private static final int PAGE = 4096;
  private static final byte[] ZEROS = new byte[PAGE];
  private static final ByteBuffer ZERO_BUFFER = ByteBuffer.wrap(ZEROS).asReadOnlyBuffer();

  private byte[][] pages = new byte[0][];
  private long size;

  long size() {
    return size;
  }

  void read(long offset, ByteBuffer into) {
    for (long at = offset; at < size && into.hasRemaining(); ) {
      int within = (int) (at % PAGE);
      int length = (int) Math.min(Math.min(PAGE - within, into.remaining()), size - at);
      into.put(pages[(int) (at / PAGE)], within, length);
      at += length;
    }
  }

  /** Leaves the buffer's position alone. */
  void write(long offset, ByteBuffer data) {
    grow(offset + data.remaining());
    for (int done = 0; done < data.remaining(); ) {
      int index = (int) ((offset + done) / PAGE);
      int within = (int) ((offset + done) % PAGE);
      int length = Math.min(PAGE - within, data.remaining() - done);
      int from = data.position() + done;
      if (!blank(index) || !data.slice(from, length).equals(ZERO_BUFFER.slice(0, length))) {
        if (blank(index)) {
          pages[index] = new byte[PAGE];
        }
        data.get(from, pages[index], within, length);
      }
      done += length;
    }
  }

  /** A byte in the used part of a page that holds data; -1 if there is none. */
  long pickByte(RandomGenerator random) {
    int[] written = IntStream.range(0, pages.length).filter(index -> !blank(index)).toArray();
    if (written.length == 0) {
      return -1;
    }
    int index = written[random.nextInt(written.length)];
    byte[] page = pages[index];
    int used = PAGE;
    while (used > 1 && page[used - 1] == 0) {
      used--;
    }
    return (long) index * PAGE + random.nextInt(used);
  }

  Pages copy() {
    var copy = new Pages();
    copy.size = size;
    copy.pages = new byte[pages.length][];
    Arrays.setAll(copy.pages, index -> blank(index) ? ZEROS : pages[index].clone());
    return copy;
  }

  @SuppressWarnings("ReferenceEquality") // The shared page stands for "never written".
  private boolean blank(int index) {
    return pages[index] == ZEROS;
  }

  private void grow(long end) {
    size = Math.max(size, end);
    int had = pages.length;
    int needed = (int) Math.ceilDiv(size, PAGE);
    if (needed > had) {
      pages = Arrays.copyOf(pages, Math.max(needed, had * 2));
      Arrays.fill(pages, had, pages.length, ZEROS);
    }
  }
}
