package io.tenure.core.store;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Lets a log's last write be mended. Until something follows that write, nothing shows that it had
 * synced, so bad bytes in it would pass for a tear though it may have been acknowledged. Mending
 * needs no such verdict: a write that is whole again is right to keep, acknowledged or not.
 *
 * <p>Each write ends in a trailer, in sectors of its own, which the next write overwrites. It holds
 * a checksum of each sector, which finds the bad ones, and the XOR of all, which gives their wrong
 * bits. That mends one sector whatever it holds, or a stretch in each of a few, as long as the
 * stretches lie at different offsets within their sectors.
 */
public final class Parity {
  /** Bytes that were mended, and where they belong in the file. */
  public record Patch(int offset, ByteString bytes) {
    int end() {
      return offset + bytes.size();
    }

    /** To a buffer that holds the file from its start. False if that changed nothing. */
    public boolean applyTo(ByteBuffer file) {
      ByteBuffer place = file.slice(offset, bytes.size());
      boolean differs = !place.equals(bytes.asReadOnlyByteBuffer());
      bytes.copyTo(place);
      return differs;
    }
  }

  private static final int SECTOR = 512;

  /** More than these is a tear, and not worth searching. */
  private static final int MOST_BAD_SECTORS = 8;

  /** Left between the write and its trailer, for the zeros by which a log knows a clean end. */
  private static final int GAP_BYTES = Frames.HEADER_BYTES;

  private static final int TAG = 0;
  private static final int CHECKSUM = 4;
  private static final int FROM = 8;
  private static final int TO = 12;
  private static final int XOR = 16;
  private static final int SECTOR_CHECKSUMS = XOR + SECTOR;

  static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int from;
  private final byte[] xor = new byte[SECTOR];
  private final IntArrayList checksums = new IntArrayList();

  /** Not the frames' polynomial, so that a frame's own checksum is a second opinion on a mend. */
  private final CRC32 sector = new CRC32();

  private int to;

  /** For the bytes from an offset of a file on, which are then {@linkplain #add added}. */
  public Parity(int from) {
    this.from = from;
    to = from;
    // Otherwise a short write would be there twice, to mislead whoever searches the file for it.
    Arrays.fill(xor, (byte) -1);
  }

  int from() {
    return from;
  }

  /** Takes the next bytes. */
  public void add(ByteBuffer in, int offset, int length) {
    byte[] bytes = in.array();
    int folded = 0;
    for (int at = in.arrayOffset() + offset, end = at + length; at < end; ) {
      int column = to % SECTOR;
      int part = Math.min(SECTOR - column, end - at);
      if (column == 0 || checksums.isEmpty()) {
        sector.reset();
      } else {
        checksums.popInt();
      }
      sector.update(bytes, at, part);
      checksums.add((int) sector.getValue());
      if (at >= folded && column == 0 && end - at >= 4 * SECTOR) {
        foldFourSectors(bytes, at);
        folded = at + 4 * SECTOR;
      } else if (at >= folded) {
        xor(bytes, at, xor, column, part);
      }
      at += part;
      to += part;
    }
  }

  /** With a quarter of the stores that one at a time takes. */
  private void foldFourSectors(byte[] in, int at) {
    for (int i = 0; i < SECTOR; i += Long.BYTES) {
      long two = (long) WORDS.get(in, at + i) ^ (long) WORDS.get(in, at + i + SECTOR);
      long more =
          (long) WORDS.get(in, at + i + 2 * SECTOR) ^ (long) WORDS.get(in, at + i + 3 * SECTOR);
      WORDS.set(xor, i, (long) WORDS.get(xor, i) ^ two ^ more);
    }
  }

  /** The offset in the file at which the trailer of a write between two offsets ends. */
  public static int end(int from, int to) {
    return trailerOffset(to) + trailerBytes(from, to);
  }

  /**
   * Puts the trailer in its place, after the bytes that have been added.
   *
   * @param offset where the buffer begins in the file
   * @param salt tells this use of the file from earlier ones
   */
  public void writeTo(ByteBuffer out, int offset, int salt) {
    int at = trailerOffset(to) - offset;
    out.putInt(at + TAG, tag(salt, at + offset)).putInt(at + FROM, from).putInt(at + TO, to);
    out.put(at + XOR, xor);
    for (int i = 0; i < checksums.size(); i++) {
      out.putInt(at + SECTOR_CHECKSUMS + i * Integer.BYTES, checksums.getInt(i));
    }
    out.putInt(at + CHECKSUM, Frames.checksum(out, at + FROM, trailerBytes(from, to) - FROM));
  }

  /** Mends, in a buffer that holds a file from its start, what the file's trailers allow. */
  public static List<Patch> mend(ByteBuffer file, int salt) {
    var patches = new ArrayList<Patch>();
    for (int at = SECTOR; at + SECTOR_CHECKSUMS <= file.limit(); at += SECTOR) {
      if (isTrailer(file, salt, at)) {
        for (Patch patch : patches(file, file.slice(at, file.limit() - at))) {
          patch.applyTo(file);
          patches.add(patch);
        }
      }
    }
    return patches;
  }

  /**
   * Whether a write ended at the offset and none has followed, as that would have overwritten its
   * trailer.
   */
  static boolean isLastWrite(ByteBuffer file, int salt, int end) {
    int at = trailerOffset(end);
    return end <= file.limit() && isTrailer(file, salt, at) && file.getInt(at + TO) == end;
  }

  private static boolean isTrailer(ByteBuffer file, int salt, int at) {
    return at + SECTOR_CHECKSUMS <= file.limit()
        && file.getInt(at + TAG) == tag(salt, at)
        && isSound(file, at);
  }

  /** By words, as the compiler does not vectorise a loop over two arrays that may be one. */
  static void xor(byte[] in, int inAt, byte[] out, int outAt, int length) {
    int i = 0;
    for (; i < length - 7; i += Long.BYTES) {
      WORDS.set(out, outAt + i, (long) WORDS.get(out, outAt + i) ^ (long) WORDS.get(in, inAt + i));
    }
    for (; i < length; i++) {
      out[outAt + i] ^= in[inAt + i];
    }
  }

  private static boolean isSound(ByteBuffer file, int at) {
    int from = file.getInt(at + FROM);
    int to = file.getInt(at + TO);
    if (from < 0 || to < from || to > at || trailerBytes(from, to) > file.limit() - at) {
      return false;
    }
    int checksum = Frames.checksum(file, at + FROM, trailerBytes(from, to) - FROM);
    return file.getInt(at + CHECKSUM) == checksum;
  }

  /** Empty unless they make all of the write right. */
  private static List<Patch> patches(ByteBuffer file, ByteBuffer written) {
    int from = written.getInt(FROM);
    int to = written.getInt(TO);
    var found = new Parity(from);
    found.add(file, from, to - from);
    var wrongBits = new byte[SECTOR];
    for (int column = 0; column < SECTOR; column++) {
      wrongBits[column] = (byte) (written.get(XOR + column) ^ found.xor[column]);
    }
    var patches = new ArrayList<Patch>();
    for (int at = from, i = 0; at < to; at = nextSector(at), i++) {
      int checksum = written.getInt(SECTOR_CHECKSUMS + i * Integer.BYTES);
      if (checksum != found.checksums.getInt(i)) {
        var bytes = new byte[Math.min(to, nextSector(at)) - at];
        file.get(at, bytes);
        if (patches.size() == MOST_BAD_SECTORS || !flip(bytes, at % SECTOR, wrongBits, checksum)) {
          return List.of();
        }
        patches.add(new Patch(at, ByteString.copyFrom(bytes)));
      }
    }
    return Arrays.equals(wrongBits, new byte[SECTOR]) ? patches : List.of();
  }

  /**
   * Looks for the stretch of the wrong bits that is this sector's. If there is one, flips those
   * bits, and takes them out of the wrong ones.
   */
  private static boolean flip(byte[] bytes, int firstColumn, byte[] wrongBits, int checksum) {
    int[] suspects =
        IntStream.range(0, bytes.length).filter(at -> wrongBits[firstColumn + at] != 0).toArray();
    byte[] found = bytes.clone();
    var crc = new CRC32();
    for (int first = 0; first < suspects.length; first++) {
      for (int last = first; last < suspects.length; last++) {
        bytes[suspects[last]] ^= wrongBits[firstColumn + suspects[last]];
        crc.reset();
        crc.update(bytes);
        if ((int) crc.getValue() == checksum) {
          Arrays.fill(
              wrongBits, firstColumn + suspects[first], firstColumn + suspects[last] + 1, (byte) 0);
          return true;
        }
      }
      System.arraycopy(found, 0, bytes, 0, bytes.length);
    }
    return false;
  }

  private static int trailerOffset(int to) {
    return nextSector(to + GAP_BYTES - 1);
  }

  private static int trailerBytes(int from, int to) {
    return SECTOR_CHECKSUMS + (Math.ceilDiv(to, SECTOR) - from / SECTOR) * Integer.BYTES;
  }

  private static int nextSector(int offset) {
    return (offset / SECTOR + 1) * SECTOR;
  }

  private static int tag(int salt, int offset) {
    return ~(salt + offset);
  }
}
