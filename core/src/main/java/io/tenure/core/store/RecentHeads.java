package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.KeyHash.Digest;
import org.jspecify.annotations.Nullable;

/**
 * The heads that were read of late, so that an owner's writes and its release cost no read. Each
 * key has one slot. A head is known by its address, which is never used twice, so none can be
 * stale.
 */
final class RecentHeads {
  private static final int MOST_SLOTS = 1 << 15;

  /** For each slot, half of the key's digest and then the address. */
  private long[] labels = new long[2];

  private @Nullable ByteString[] heads = new ByteString[1];
  private int added;

  @Nullable ByteString get(Row row) {
    int slot = slot(row.key());
    return labels[2 * slot + 1] == row.headAt() ? heads[slot] : null;
  }

  void add(Row row, ByteString head) {
    if (heads.length < MOST_SLOTS && ++added > heads.length) {
      labels = new long[4 * heads.length];
      heads = new ByteString[2 * heads.length];
      added = 0;
    }
    set(row.key(), row.headAt(), head);
  }

  /** Follows a change to a key that is here. So backups, which read nothing, add nothing. */
  void update(Digest key, long address, ByteString head) {
    if (labels[2 * slot(key)] == key.high()) {
      set(key, address, head);
    }
  }

  private void set(Digest key, long address, ByteString head) {
    int slot = slot(key);
    labels[2 * slot] = key.high();
    labels[2 * slot + 1] = address;
    heads[slot] = head;
  }

  private int slot(Digest key) {
    return (int) key.low() & (heads.length - 1);
  }
}
