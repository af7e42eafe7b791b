package io.tenure.experiments.rocksdb;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardEntry.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica as four ranges of keys. An entry is written to the tail, and again as a record when it
 * commits, because the record that it replaces must be readable until then.
 */
final class RocksReplica implements Store.Replica {
  static final byte META = 'm';
  private static final byte COMMITTED = 'c';
  private static final byte TAIL = 't';
  private static final byte HEAD = 'h';
  private static final byte BODY = 'b';

  private final long id;
  private final Rocks rocks;
  private final Runnable onDrop;
  private final Deque<ShardEntry> tail = new ArrayDeque<>();
  private @Nullable ByteString meta;
  private long committed;

  RocksReplica(long id, Rocks rocks, Runnable onDrop) {
    this.id = id;
    this.rocks = rocks;
    this.onDrop = onDrop;
    byte[] saved = rocks.get(key(META));
    meta = saved == null ? null : ByteString.copyFrom(saved);
    byte[] position = rocks.get(key(COMMITTED));
    committed = position == null ? 0 : ByteBuffer.wrap(position).getLong();
    rocks.scan(key(TAIL), (_, entry) -> tail.add(parse(entry)));
  }

  boolean isOnDisk() {
    return meta != null;
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public ByteString meta() {
    return meta == null ? ByteString.EMPTY : meta;
  }

  @Override
  public void setMeta(ByteString next) {
    meta = next;
    rocks.put(key(META), next.toByteArray());
  }

  @Override
  public long committed() {
    return committed;
  }

  @Override
  public long last() {
    return committed + tail.size();
  }

  @Override
  public void append(ShardEntry entry) {
    if (meta == null) {
      setMeta(ByteString.EMPTY);
    }
    tail.add(entry);
    rocks.put(tailKey(entry), entry.toByteArray());
  }

  @Override
  public void commit(long position) {
    if (position > committed) {
      for (long next = committed; next < position; next++) {
        ShardEntry entry = tail.removeFirst();
        rocks.delete(tailKey(entry));
        record(entry);
      }
      setCommitted(position);
    }
  }

  @Override
  public List<ShardEntry> tail() {
    var bodies = new HashMap<ByteString, ByteString>();
    var whole = new ArrayList<ShardEntry>();
    for (ShardEntry entry : tail) {
      boolean amends = entry.getKind() == Kind.HEAD;
      whole.add(amends ? put(entry, bodies.computeIfAbsent(entry.getKey(), this::body)) : entry);
      bodies.put(entry.getKey(), whole.getLast().getBody());
    }
    return whole;
  }

  @Override
  public void reset(ByteString nextMeta, long nextCommitted, List<ShardEntry> nextTail) {
    tail.forEach(entry -> rocks.delete(tailKey(entry)));
    tail.clear();
    setMeta(nextMeta);
    setCommitted(nextCommitted);
    nextTail.forEach(this::append);
  }

  @Override
  public void merge(ShardEntry record) {
    byte[] old = rocks.get(key(HEAD, record.getKey()));
    if (old == null || parse(old).getPosition() < record.getPosition()) {
      record(record);
    }
  }

  @Override
  public Store.Page copy(long after, long through, int maxBytes) {
    var page = new ArrayList<ShardEntry>();
    long bytes = 0;
    for (ShardEntry head :
        heads(head -> head.getPosition() > after && head.getPosition() <= through)) {
      if (bytes > maxBytes) {
        return new Store.Page(page, head.getPosition() - 1);
      }
      page.add(isLive(head) ? put(head, body(head.getKey())) : head);
      bytes += page.getLast().getSerializedSize();
    }
    return new Store.Page(page, through);
  }

  @Override
  public void forgetTombstones(long through) {
    heads(head -> !isLive(head) && head.getPosition() <= through).forEach(this::remove);
  }

  @Override
  public void discard(ByteString nextMeta, long through) {
    heads(head -> head.getPosition() <= through).forEach(this::remove);
    setMeta(nextMeta);
  }

  @Override
  public @Nullable ByteString head(ByteString key) {
    byte[] saved = rocks.get(key(HEAD, key));
    ShardEntry head = saved == null ? null : parse(saved);
    return head != null && isLive(head) ? head.getHead() : null;
  }

  @Override
  public ByteString body(ByteString key) {
    byte[] body = rocks.get(key(BODY, key));
    return body == null ? ByteString.EMPTY : ByteString.copyFrom(body);
  }

  @Override
  public long position(ByteString key) {
    byte[] saved = rocks.get(key(HEAD, key));
    return saved == null ? 0 : parse(saved).getPosition();
  }

  @Override
  public Store.Keys keys() {
    Iterator<ShardEntry> left = heads(RocksReplica::isLive).iterator();
    return limit -> {
      var keys = new ArrayList<Store.Front>();
      while (left.hasNext() && keys.size() < limit) {
        ShardEntry entry = left.next();
        keys.add(new Store.Front(entry.getKey(), entry.getHead(), body(entry.getKey()).size()));
      }
      return keys;
    };
  }

  @Override
  public List<Long> damaged() {
    return List.of();
  }

  @Override
  public long bytes() {
    return heads(_ -> true).stream()
        .mapToLong(h -> h.getSerializedSize() + body(h.getKey()).size())
        .sum();
  }

  @Override
  public long records() {
    return heads(RocksReplica::isLive).size();
  }

  @Override
  public void forgo(long position) {
    throw new UnsupportedOperationException("The race damages no record");
  }

  @Override
  public void drop() {
    heads(_ -> true).forEach(this::remove);
    tail.forEach(entry -> rocks.delete(tailKey(entry)));
    rocks.delete(key(COMMITTED));
    rocks.delete(key(META));
    onDrop.run();
  }

  private void record(ShardEntry entry) {
    rocks.put(key(HEAD, entry.getKey()), entry.toBuilder().clearBody().build().toByteArray());
    if (entry.getKind() == Kind.PUT) {
      rocks.put(key(BODY, entry.getKey()), entry.getBody().toByteArray());
    } else if (entry.getKind() == Kind.TOMBSTONE) {
      rocks.delete(key(BODY, entry.getKey()));
    }
  }

  private void remove(ShardEntry head) {
    rocks.delete(key(HEAD, head.getKey()));
    rocks.delete(key(BODY, head.getKey()));
  }

  private void setCommitted(long position) {
    committed = position;
    rocks.put(key(COMMITTED), ByteBuffer.allocate(Long.BYTES).putLong(position).array());
  }

  private List<ShardEntry> heads(Predicate<ShardEntry> wanted) {
    var heads = new ArrayList<ShardEntry>();
    rocks.scan(key(HEAD), (_, head) -> heads.add(parse(head)));
    return heads.stream()
        .filter(wanted)
        .sorted(Comparator.comparingLong(ShardEntry::getPosition))
        .toList();
  }

  private byte[] key(byte range) {
    return key(range, ByteString.EMPTY);
  }

  private byte[] key(byte range, ByteString rest) {
    var key = ByteBuffer.allocate(1 + Long.BYTES + rest.size()).put(range).putLong(id);
    rest.copyTo(key);
    return key.array();
  }

  private byte[] tailKey(ShardEntry entry) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES)
        .put(TAIL)
        .putLong(id)
        .putLong(entry.getPosition())
        .array();
  }

  private static boolean isLive(ShardEntry head) {
    return head.getKind() != Kind.TOMBSTONE;
  }

  private static ShardEntry put(ShardEntry head, ByteString body) {
    return head.toBuilder().setKind(Kind.PUT).setBody(body).build();
  }

  private static ShardEntry parse(byte[] bytes) {
    try {
      return ShardEntry.parseFrom(bytes);
    } catch (InvalidProtocolBufferException unreadable) {
      throw new IllegalStateException(unreadable);
    }
  }
}
