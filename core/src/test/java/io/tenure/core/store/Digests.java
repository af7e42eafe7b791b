package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.Ruin;

/** Lets the tests of other packages name a damaged record without a store. */
public final class Digests {
  private static final ByteString SECRET = ByteString.copyFromUtf8("sixteen letters.");

  private Digests() {}

  public static Ruin of(ByteString key, long position) {
    KeyHash.Digest digest = KeyHash.withSecret(SECRET).of(key);
    return Ruin.newBuilder()
        .setPosition(position)
        .setSecret(SECRET)
        .setHigh(digest.high())
        .setLow(digest.low())
        .build();
  }
}
