package io.tenure.core.record;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.Head;
import java.util.HashMap;
import java.util.Map;

/**
 * The changes of a served shard that a standby has, though their stored heads do not yet say so. As
 * a rule a record soon changes again, and its next head tells that for nothing. If this knowledge
 * is lost, the change is only sent again.
 */
final class Confirmations {
  private final Map<ByteString, Head> unsaved = new HashMap<>();

  void note(ByteString key, Head confirmed) {
    unsaved.put(key, confirmed);
  }

  /** The record is about to change. */
  void forget(ByteString key) {
    if (!unsaved.isEmpty()) {
      unsaved.remove(key);
    }
  }

  /** The stored head, as it would be with its confirmation. */
  Head addTo(ByteString key, Head stored) {
    if (!stored.getUnconfirmed()) {
      forget(key);
      return stored;
    }
    Head confirmed = unsaved.get(key);
    return confirmed != null && Standby.COPY_ORDER.compare(confirmed, stored) == 0
        ? Heads.confirmed(stored, confirmed.getMissed())
        : stored;
  }
}
