package io.tenure.core.record;

import com.google.protobuf.Message;
import io.tenure.core.store.Store;

/** A record as a scan of its shard met it. It may have changed since. */
public record Scanned(Key key, Store.Front front) {
  public static Scanned of(Store.Front front) {
    return new Scanned(Key.parse(front.key()), front);
  }

  /** The argument gives the type. */
  public <M extends Message> M head(M type) {
    return ServedShard.parse(front.head(), type);
  }
}
