package io.tenure.core.history;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;

/**
 * Where a shard's unarchived changes lie, by serial. It is only a cache of what the heads say: a
 * new primary scans them, and so does one whose list had to be cut short.
 */
final class Unarchived {
  /** So that one shard's backlog cannot stop the others. */
  private static final int ALWAYS_LISTED = 256;

  private final Allowance allowance;
  private final Long2ObjectSortedMap<ByteString> keys = new Long2ObjectRBTreeMap<>();

  /** Once any scan has ended, every change up to here is listed. No later one is. */
  private long limit;

  Unarchived(Allowance allowance) {
    this.allowance = allowance;
  }

  long limit() {
    return limit;
  }

  void beginScan() {
    limit = Long.MAX_VALUE;
  }

  void add(long serial, ByteString key) {
    // A new change comes last, and so needs no search for an earlier entry.
    if (serial > limit
        || (!keys.isEmpty() && serial <= keys.lastLongKey() && keys.containsKey(serial))) {
      return;
    }
    keys.put(serial, key);
    if (allowance.mayList() || keys.size() <= ALWAYS_LISTED) {
      allowance.listed(1);
    } else {
      limit = keys.lastLongKey() - 1;
      keys.remove(limit + 1);
    }
  }

  Iterable<Long2ObjectMap.Entry<ByteString>> after(long serial) {
    return keys.tailMap(serial + 1).long2ObjectEntrySet();
  }

  void removeThrough(long serial) {
    while (!keys.isEmpty() && keys.firstLongKey() <= serial) {
      keys.remove(keys.firstLongKey());
      allowance.listed(-1);
    }
  }

  void forget() {
    allowance.listed(-keys.size());
    keys.clear();
    limit = 0;
  }
}
