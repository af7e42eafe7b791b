package io.tenure.cli.load;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * States that any process can verify byte for byte with no memory of them. A header names the
 * object, the version and a stretch of one fixed pool of noise, and that stretch is the body.
 */
final class States {
  static final int HEADER_BYTES = 20;
  private static final int SPREAD = 1 << 20;
  private static final int OFFSETS = 2 * SPREAD + Limits.STATE_BYTES;
  private static final byte[] NOISE = noise();

  private States() {}

  static ByteString make(String id, long version, int bytes, RandomGenerator random) {
    // A version shares no bytes with the one before, or it would be sent as a small patch.
    int gap = version % 2 == 0 ? 0 : SPREAD + Math.max(bytes, 2 * SPREAD);
    int offset = gap + random.nextInt(SPREAD);
    return UnsafeByteOperations.unsafeWrap(header(id, version, bytes, offset))
        .concat(UnsafeByteOperations.unsafeWrap(NOISE, offset, bytes - HEADER_BYTES));
  }

  /** Whether some {@link #make} for this object and version gave exactly these bytes. */
  static boolean genuine(String id, long version, ByteString state) {
    if (version == 0 || state.size() < HEADER_BYTES) {
      return version == 0 && state.isEmpty();
    }
    ByteBuffer bytes = state.asReadOnlyByteBuffer().slice();
    int offset = bytes.getInt(0);
    int bodyBytes = state.size() - HEADER_BYTES;
    return offset >= 0
        && offset < OFFSETS
        && bytes
            .slice(0, HEADER_BYTES)
            .equals(ByteBuffer.wrap(header(id, version, state.size(), offset)))
        && bytes.slice(HEADER_BYTES, bodyBytes).equals(ByteBuffer.wrap(NOISE, offset, bodyBytes));
  }

  private static byte[] header(String id, long version, int bytes, int offset) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(offset)
        .putInt(bytes)
        .putInt((int) Ids.hash(id))
        .putLong(version)
        .array();
  }

  private static byte[] noise() {
    var noise = new byte[OFFSETS + Limits.STATE_BYTES];
    new SplittableRandom(0).nextBytes(noise);
    return noise;
  }
}
