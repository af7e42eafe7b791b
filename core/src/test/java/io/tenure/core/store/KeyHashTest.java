package io.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Checkpoints hold these hashes, so they may never change. */
class KeyHashTest {
  private final KeyHash hash = new KeyHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

  @Test
  void matchesTheSipHashOfOpenSsl() {
    assertThat(hex("")).isEqualTo("a3817f04ba25a8e66df67214c7550293");
    assertThat(hex("000102030405060708090a0b0c0d0e")).isEqualTo("5493e99933b0a8117e08ec0f97cfc3d9");
  }

  private String hex(String input) {
    KeyHash.Digest digest = KeyHash.withSecret(hash.secret()).of(ByteString.fromHex(input));
    return "%016x%016x"
        .formatted(Long.reverseBytes(digest.low()), Long.reverseBytes(digest.high()));
  }
}
