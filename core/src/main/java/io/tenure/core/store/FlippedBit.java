package io.tenure.core.store;

import static io.tenure.core.store.Frames.CHECKSUM;
import static io.tenure.core.store.Frames.HEADER_BYTES;
import static io.tenure.core.store.Frames.HEAD_LENGTH;
import static io.tenure.core.store.Frames.OP;
import static io.tenure.core.store.Frames.TAG;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * Finds one wrong bit in a frame's header, key or head from their checksum. Damage there hides
 * whose the frame was, which can cost a whole replica. CRC-32C never takes two wrong bits for one.
 */
final class FlippedBit {
  private static final int POLYNOMIAL = 0x82F63B78;

  private FlippedBit() {}

  /** Whether a sound frame starts here, if need be after one bit of the buffer is put right. */
  static boolean soundOrCorrected(ByteBuffer in, int at, int tag) {
    if (Frames.startsAt(in, at, tag)) {
      return true;
    }
    if (in.limit() - at < HEADER_BYTES || Integer.bitCount(in.getInt(at + TAG) ^ tag) > 1) {
      return false;
    }
    // The checksum cannot point at a bit of its own, nor of the lengths that say what it covers.
    IntStream suspects =
        IntStream.concat(
            IntStream.concat(bitsOf(CHECKSUM, TAG), bitsOf(HEAD_LENGTH, OP)), pointedAt(in, at));
    for (int bit : suspects.toArray()) {
      flip(in, at, bit);
      if (Frames.startsAt(in, at, tag) && isPlausible(in, at)) {
        return true;
      }
      flip(in, at, bit);
    }
    return false;
  }

  /** What a wrong bit does to a checksum depends only on how far it is from the end. */
  private static IntStream pointedAt(ByteBuffer in, int at) {
    long front = Frames.frontBytesAt(in, at);
    if (front > in.limit() - at) {
      return IntStream.empty();
    }
    int wrong = in.getInt(at + CHECKSUM) ^ Frames.checksum(in, at + TAG, (int) front - TAG);
    int effect = POLYNOMIAL;
    for (int bit = (int) front * Byte.SIZE - 1; bit >= TAG * Byte.SIZE; bit--) {
      if (effect == wrong) {
        return IntStream.of(bit);
      }
      effect = (effect >>> 1) ^ ((effect & 1) * POLYNOMIAL);
    }
    return IntStream.empty();
  }

  /**
   * A ruined sector looks like one wrong bit with a chance of the front's bits in 2^32. That is one
   * in ten thousand for a frame of rows, so those must also make sense.
   */
  private static boolean isPlausible(ByteBuffer in, int at) {
    Frame frame = Frames.decode(in, at, ByteString.EMPTY);
    ByteBuffer rows = frame.entry().getHead().asReadOnlyByteBuffer();
    while (frame.op() == Frame.Op.ROWS && rows.remaining() >= Row.BYTES) {
      long position = Row.read(rows).position();
      if (position <= 0 || position > frame.committed()) {
        return false;
      }
    }
    return true;
  }

  private static IntStream bitsOf(int fromByte, int toByte) {
    return IntStream.range(fromByte * Byte.SIZE, toByte * Byte.SIZE);
  }

  private static void flip(ByteBuffer in, int at, int bit) {
    int index = at + bit / Byte.SIZE;
    in.put(index, (byte) (in.get(index) ^ (1 << (bit % Byte.SIZE))));
  }
}
