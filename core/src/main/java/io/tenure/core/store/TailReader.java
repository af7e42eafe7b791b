package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/** One pass over a replica's tail, which takes each body from the log as it is asked for. */
final class TailReader implements Store.Tail {
  private final ReplicaState state;
  private final EntryPool pool;
  private final Records records;

  /** Of the entries passed, the last that gave each record a body or removed it. */
  private final Object2IntMap<Digest> bodies = new Object2IntOpenHashMap<>(2);

  private int next;

  TailReader(Records records) {
    state = records.state;
    this.records = records;
    pool = state.shared.entries;
    next = state.oldest();
  }

  @Override
  public ShardEntry entry(long position) {
    int entry = moveTo(position);
    return pool.kind(entry) == ShardEntry.Kind.PUT ? wholeOf(entry) : pool.front(entry);
  }

  @Override
  public ShardEntry whole(long position) {
    int entry = moveTo(position);
    return pool.kind(entry) == ShardEntry.Kind.TOMBSTONE ? pool.front(entry) : wholeOf(entry);
  }

  @Override
  public ShardEntry front(long position) {
    return pool.front(moveTo(position));
  }

  @Override
  public int wholeBytes(long position) {
    int entry = moveTo(position);
    if (pool.kind(entry) == ShardEntry.Kind.TOMBSTONE) {
      return pool.bytes(entry);
    }
    int saved = saved(entry);
    return saved != EntryPool.NONE ? pool.bytes(saved) : committed(entry).bodyBytes();
  }

  private ShardEntry wholeOf(int entry) {
    ShardEntry front = pool.front(entry);
    int saved = saved(entry);
    ByteString body = saved != EntryPool.NONE ? read(saved) : records.findBody(front.getKey());
    if (body == null) {
      throw Store.damage();
    }
    return Records.withBody(front, body);
  }

  private @Nullable ByteString read(int saved) {
    ByteString body = records.log.body(pool.logged(saved));
    state.setBodyLost(saved, body == null);
    return body;
  }

  /** The entry that has another's body; none if that is the committed record's. */
  private int saved(int entry) {
    int saved = bodies.getOrDefault(pool.key(entry), EntryPool.NONE);
    if (saved != EntryPool.NONE
        && (pool.bodyLost(saved) || pool.kind(saved) == ShardEntry.Kind.TOMBSTONE)) {
      throw Store.damage();
    }
    return saved;
  }

  private Row committed(int entry) {
    Row row = state.index().find(pool.key(entry));
    if (row == null || row.isTombstone() || row.bodyAt() == Row.LOST) {
      throw Store.damage();
    }
    return row;
  }

  private int moveTo(long position) {
    for (int entry = next; entry != EntryPool.NONE; entry = pool.next(entry)) {
      if (pool.kind(entry) != ShardEntry.Kind.HEAD) {
        bodies.put(pool.key(entry), entry);
      }
      if (pool.position(entry) == position) {
        next = entry;
        return entry;
      }
    }
    throw new IllegalArgumentException(position + " is not in the rest of the tail");
  }
}
