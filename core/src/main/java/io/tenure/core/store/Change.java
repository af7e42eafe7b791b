package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import org.jspecify.annotations.Nullable;

/**
 * A logged entry on its way into the index. All that its row needs is worked out as it is logged.
 * By the commit the entry has left the processor's cache, and each of its parts would be a wait.
 */
final class Change {
  final Logged logged;
  final Digest key;
  final ShardEntry.Kind kind;
  final long position;
  final int frontBytes;
  final int bytes;

  /** The one after it in a replica's tail. */
  @Nullable Change next;

  Change(Logged logged, KeyHash hash) {
    ShardEntry entry = logged.entry();
    this.logged = logged;
    key = hash.of(entry.getKey());
    kind = entry.getKind();
    position = entry.getPosition();
    frontBytes = FrameCodec.frontBytes(entry);
    bytes = FrameCodec.bytes(entry);
  }
}
