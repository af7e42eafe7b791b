package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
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
  public record Patch(int offset, ByteString bytes) {}

  private static final int SECTOR = 512;

  /** More than these is a tear, and not worth searching. */
  private static final int MOST_BAD_SECTORS = 8;

  /** Left between the write and its trailer, for the zeros by which a log knows a clean end. */
  private static final int GAP_BYTES = FrameCodec.HEADER_BYTES;

  private static final int TAG = 0;
  private static final int CHECKSUM = 4;
  private static final int FROM = 8;
  private static final int TO = 12;
  private static final int XOR = 16;
  private static final int SECTOR_CHECKSUMS = XOR + SECTOR;

  private final int from;
  private final ByteBuffer trailer;

  /** Not the frames' polynomial, so that a frame's own checksum is a second opinion on a mend. */
  private final CRC32 sector = new CRC32();

  private int added;

  /** For the bytes between two offsets of a file, which are then {@linkplain #add added}. */
  public Parity(int from, int to) {
    this.from = from;
    added = from;
    trailer = ByteBuffer.allocate(trailerBytes(from, to)).putInt(FROM, from).putInt(TO, to);
    // Otherwise a short write would be there twice, to mislead whoever searches the file for it.
    Arrays.fill(trailer.array(), XOR, XOR + SECTOR, (byte) -1);
  }

  /** Takes the next bytes. */
  public void add(ByteBuffer in, int offset, int length) {
    byte[] bytes = in.array();
    byte[] out = trailer.array();
    for (int at = in.arrayOffset() + offset, end = at + length; at < end; ) {
      int column = added % SECTOR;
      int part = Math.min(SECTOR - column, end - at);
      if (column == 0) {
        sector.reset();
      }
      sector.update(bytes, at, part);
      trailer.putInt(checksumAt(added), (int) sector.getValue());
      for (int i = 0; i < part; i++) {
        out[XOR + column + i] ^= bytes[at + i];
      }
      at += part;
      added += part;
    }
  }

  /** The offset in the file at which the trailer ends. */
  public int end() {
    return trailerOffset() + trailer.capacity();
  }

  /**
   * Puts the trailer in its place, once all bytes have been added.
   *
   * @param offset where the buffer begins in the file
   * @param salt tells this use of the file from earlier ones
   */
  public void writeTo(ByteBuffer out, int offset, int salt) {
    trailer.putInt(TAG, tag(salt, trailerOffset()));
    trailer.putInt(CHECKSUM, FrameCodec.checksum(trailer, FROM, trailer.capacity() - FROM));
    out.put(trailerOffset() - offset, trailer.array());
  }

  /** Mends, in a buffer that holds a file from its start, what the file's trailers allow. */
  public static List<Patch> mend(ByteBuffer file, int salt) {
    var patches = new ArrayList<Patch>();
    for (int at = SECTOR; at + SECTOR_CHECKSUMS <= file.limit(); at += SECTOR) {
      if (file.getInt(at + TAG) == tag(salt, at) && isSound(file, at)) {
        for (Patch patch : patches(file, file.slice(at, file.limit() - at))) {
          file.put(patch.offset(), patch.bytes().toByteArray());
          patches.add(patch);
        }
      }
    }
    return patches;
  }

  private static boolean isSound(ByteBuffer file, int at) {
    int from = file.getInt(at + FROM);
    int to = file.getInt(at + TO);
    if (from < 0 || to < from || to > at || trailerBytes(from, to) > file.limit() - at) {
      return false;
    }
    int checksum = FrameCodec.checksum(file, at + FROM, trailerBytes(from, to) - FROM);
    return file.getInt(at + CHECKSUM) == checksum;
  }

  /** Empty unless they make all of the write right. */
  private static List<Patch> patches(ByteBuffer file, ByteBuffer written) {
    int from = written.getInt(FROM);
    int to = written.getInt(TO);
    var found = new Parity(from, to);
    found.add(file, from, to - from);
    var wrongBits = new byte[SECTOR];
    for (int column = 0; column < SECTOR; column++) {
      wrongBits[column] = (byte) (written.get(XOR + column) ^ found.trailer.get(XOR + column));
    }
    var patches = new ArrayList<Patch>();
    for (int at = from; at < to; at = nextSector(at)) {
      int checksum = written.getInt(found.checksumAt(at));
      if (checksum != found.trailer.getInt(found.checksumAt(at))) {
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

  private int trailerOffset() {
    return nextSector(trailer.getInt(TO) + GAP_BYTES - 1);
  }

  /** Where the trailer keeps the checksum of the sector that has this offset of the file. */
  private int checksumAt(int offset) {
    return SECTOR_CHECKSUMS + (offset / SECTOR - from / SECTOR) * Integer.BYTES;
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
