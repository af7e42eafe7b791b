package io.tenure.core.config.change;

import com.google.protobuf.Message;
import java.util.Collection;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Hashes that are the same in every process, which a message's {@code hashCode} is not. */
public final class Fingerprints {
  private Fingerprints() {}

  public static long of(Message message) {
    byte[] bytes = message.toByteArray();
    var high = new CRC32();
    var low = new CRC32C();
    high.update(bytes);
    low.update(bytes);
    return high.getValue() << 32 | low.getValue();
  }

  /** The same for any order. */
  public static long of(Collection<? extends Message> messages) {
    return messages.stream().mapToLong(Fingerprints::of).sum();
  }
}
