package io.tenure.core.store;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * SipHash-2-4 with 128 bits of output, which stands for a key in the index. Under a secret, nobody
 * can choose keys that collide, and by chance two of a billion do so once in 10^21.
 */
final class KeyHash {
  /** What the index knows of a key. */
  record Digest(long high, long low) {}

  private final long k0;
  private final long k1;
  private long high;
  private long low;

  KeyHash(long k0, long k1) {
    this.k0 = k0;
    this.k1 = k1;
  }

  static KeyHash random(RandomGenerator random) {
    return new KeyHash(random.nextLong(), random.nextLong());
  }

  static KeyHash withSecret(ByteString secret) {
    ByteBuffer in = secret.asReadOnlyByteBuffer();
    return new KeyHash(in.getLong(), in.getLong());
  }

  /** Of the key that was last {@linkplain #take taken}. */
  long high() {
    return high;
  }

  long low() {
    return low;
  }

  /** In place of a key that is lost. */
  void take(Digest known) {
    high = known.high();
    low = known.low();
  }

  ByteString secret() {
    return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES).putLong(k0).putLong(k1).flip());
  }

  Digest of(ByteString key) {
    take(key.asReadOnlyByteBuffer().slice(), 0, key.size());
    return new Digest(high, low);
  }

  void take(ByteBuffer in, int at, int length) {
    var state = new State(k0, k1);
    for (int from = 0; from <= length; from += Long.BYTES) {
      state.absorb(word(in, at, length, from));
    }
    state.v2 ^= 0xee;
    low = state.squeeze();
    state.v1 ^= 0xdd;
    high = state.squeeze();
  }

  /** It never leaves the registers. */
  private static final class State {
    long v0;
    long v1;
    long v2;
    long v3;

    State(long k0, long k1) {
      v0 = k0 ^ 0x736f6d6570736575L;
      v1 = k1 ^ 0x646f72616e646f6dL ^ 0xee;
      v2 = k0 ^ 0x6c7967656e657261L;
      v3 = k1 ^ 0x7465646279746573L;
    }

    void absorb(long word) {
      v3 ^= word;
      round();
      round();
      v0 ^= word;
    }

    long squeeze() {
      round();
      round();
      round();
      round();
      return v0 ^ v1 ^ v2 ^ v3;
    }

    private void round() {
      v0 += v1;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v0 = Long.rotateLeft(v0, 32);
      v2 += v3;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 += v3;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v2 = Long.rotateLeft(v2, 32);
    }
  }

  /** Little-endian. The last word is short, and ends with the key's length. */
  private static long word(ByteBuffer in, int at, int length, int from) {
    if (length - from >= Long.BYTES) {
      return Long.reverseBytes(in.getLong(at + from));
    }
    long word = (long) length << 56;
    if (length >= Long.BYTES) {
      // Two shifts, since one of 64 bits would do nothing.
      long last = Long.reverseBytes(in.getLong(at + length - Long.BYTES));
      return word | (last >>> Byte.SIZE >>> (Byte.SIZE * (Long.BYTES - 1 - length + from)));
    }
    for (int i = from; i < length; i++) {
      word |= (in.get(at + i) & 0xffL) << (8 * (i - from));
    }
    return word;
  }
}
