package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.KeyHash.Digest;
import io.tenure.core.wire.ShardEntry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One pass over a replica's tail, which takes each body from the log as it is asked for. */
final class TailReader implements Store.Tail {
  private final Index index;
  private final Records records;
  private final Log log;

  /** Of the entries passed, the last that gave each record a body or removed it. */
  private final Map<Digest, IndexUpdate> bodies = new HashMap<>();

  private @Nullable IndexUpdate next;

  TailReader(ReplicaState state, Records records, Log log) {
    index = state.index;
    next = state.oldest();
    this.records = records;
    this.log = log;
  }

  @Override
  public ShardEntry entry(long position) {
    IndexUpdate change = moveTo(position);
    return change.kind == ShardEntry.Kind.PUT ? whole(change) : change.front;
  }

  @Override
  public ShardEntry whole(long position) {
    IndexUpdate change = moveTo(position);
    return change.kind == ShardEntry.Kind.TOMBSTONE ? change.front : whole(change);
  }

  @Override
  public ShardEntry front(long position) {
    return moveTo(position).front;
  }

  @Override
  public int wholeBytes(long position) {
    IndexUpdate change = moveTo(position);
    if (change.kind == ShardEntry.Kind.TOMBSTONE) {
      return change.bytes;
    }
    IndexUpdate saved = saved(change);
    return saved != null ? saved.bytes : committed(change).bodyBytes();
  }

  private ShardEntry whole(IndexUpdate change) {
    IndexUpdate saved = saved(change);
    ByteString body = saved != null ? read(saved) : records.body(change.front.getKey());
    if (body == null) {
      throw Store.damage();
    }
    return Records.withBody(change.front, body);
  }

  private @Nullable ByteString read(IndexUpdate saved) {
    ByteString body = log.body(saved.logged());
    saved.bodyLost = body == null;
    return body;
  }

  /** The entry that has a change's body; null if that is the committed record's. */
  private @Nullable IndexUpdate saved(IndexUpdate change) {
    IndexUpdate saved = bodies.get(change.key());
    if (saved != null && (saved.bodyLost || saved.kind == ShardEntry.Kind.TOMBSTONE)) {
      throw Store.damage();
    }
    return saved;
  }

  private Row committed(IndexUpdate change) {
    Row row = index.find(change.key());
    if (row == null || row.isTombstone() || row.bodyAt() == Row.LOST) {
      throw Store.damage();
    }
    return row;
  }

  private IndexUpdate moveTo(long position) {
    for (IndexUpdate change = next; change != null; change = change.next) {
      if (change.kind != ShardEntry.Kind.HEAD) {
        bodies.put(change.key(), change);
      }
      if (change.position == position) {
        next = change;
        return change;
      }
    }
    throw new IllegalArgumentException(position + " is not in the rest of the tail");
  }
}
