package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.Configuration;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Post;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Update;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** What is remembered of a call, in order to know its repeat. */
final class Digests {
  private static final int BYTES = 16;

  private Digests() {}

  /** Empty for a write with nothing but a state, which tells its repeat. */
  static ByteString of(List<Part> parts) {
    Part first = parts.getFirst();
    if (parts.size() == 1 && Requests.isOnlyAState(first)) {
      return ByteString.EMPTY;
    }
    var rest = Transaction.newBuilder().addAllParts(parts);
    rest.getPartsBuilder(0).clearWrite();
    return ByteString.copyFrom(sha256(rest.build().toByteArray()), 0, BYTES);
  }

  static long ofKey(Post post) {
    return of(post.getKey());
  }

  /** A key that is used again with another tag is another update's. */
  static long ofKey(Update update) {
    return of(update.getTag() + update.getKey());
  }

  /** One that names no caller is its own. */
  static long ofCaller(Update update) {
    return update.getCaller().isEmpty() ? ofKey(update) : of("/" + update.getCaller());
  }

  static long ofScope(Configuration configuration, Place place) {
    return ofScope(configuration, place.served().table(), place.id());
  }

  static long ofScope(Configuration configuration, int table, String id) {
    return of(configuration.getGroup() + "/" + configuration.getEra() + "/" + table + "/" + id);
  }

  private static long of(String text) {
    return ByteBuffer.wrap(sha256(text.getBytes(StandardCharsets.UTF_8))).getLong();
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
