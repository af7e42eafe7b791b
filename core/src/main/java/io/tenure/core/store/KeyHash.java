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

  ByteString secret() {
    return ByteString.copyFrom(ByteBuffer.allocate(2 * Long.BYTES).putLong(k0).putLong(k1).flip());
  }

  Digest of(ByteString key) {
    var state = new State(k0, k1);
    int length = key.size();
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (key.byteAt(i) & 0xffL) << (8 * (i % 8));
      if (i % 8 == 7) {
        state.absorb(word);
        word = 0;
      }
    }
    state.absorb(word | ((long) length << 56));
    state.v2 ^= 0xee;
    long low = state.squeeze();
    state.v1 ^= 0xdd;
    return new Digest(state.squeeze(), low);
  }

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
      mix(2);
      v0 ^= word;
    }

    long squeeze() {
      mix(4);
      return v0 ^ v1 ^ v2 ^ v3;
    }

    private void mix(int rounds) {
      for (int round = 0; round < rounds; round++) {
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
  }
}
