package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A replica's reads. They take committed records from the log, and mark what is damaged. */
abstract sealed class Records implements Store.Replica permits LogReplica {
  private static final int KEYS_AHEAD = 256;

  final Bookmark bookmark;
  final ReplicaState state;
  final Log log;
  private final KeyHash hash;
  private final Scheduler scheduler;

  Records(ReplicaState state, Log log, Scheduler scheduler) {
    this.hash = state.hash;
    this.state = state;
    this.log = log;
    this.scheduler = scheduler;
    bookmark = new Bookmark(state, scheduler);
  }

  /** A record whose head is still remembered has most likely not gone cold since it was used. */
  @Override
  public Async<Done> fetch(ByteString key) {
    Row row = log.readsAreCold() ? state.index().find(hash.of(key)) : null;
    if (row == null || row.isTombstone() || state.recentHeads().get(hash, row.headAt()) != null) {
      return Async.DONE;
    }
    return fetch(row);
  }

  Async<Done> fetch(Row row) {
    Async<Done> body = log.fetch(row.bodyAt(), row.bodyBytes());
    Async<Done> head = row.isOneFrame() ? Async.DONE : log.fetch(row.headAt(), row.headBytes());
    return body.then(_ -> head);
  }

  @Override
  public @Nullable ByteString head(ByteString key) {
    RowTable rows = state.index().table();
    ByteBuffer flat = state.shared.flat(key);
    int row = find(rows, flat, key.size());
    if (row == RowTable.ABSENT || rows.bodyAt(row) == Row.NONE) {
      return null;
    }
    long address = rows.headAt(row);
    if (address == Row.LOST || rows.bodyAt(row) == Row.LOST) {
      throw Store.damage();
    }
    RecentHeads recent = state.recentHeads();
    ByteString head = recent.get(hash, address);
    if (head != null) {
      return head;
    }
    ByteBuffer in = log.front(address, rows.headBytes(row));
    if (in == null) {
      lose(rows.get(row), address, false);
      throw Store.damage();
    }
    requireKey(in, flat, key.size());
    recent.add(hash, address, in, 0);
    return Frames.head(in, 0);
  }

  @Override
  public ByteString body(ByteString key) {
    return Objects.requireNonNullElse(findBody(key), ByteString.EMPTY);
  }

  /** Null if there is no record. */
  @Nullable ByteString findBody(ByteString key) {
    RowTable rows = state.index().table();
    ByteBuffer flat = state.shared.flat(key);
    int row = find(rows, flat, key.size());
    if (row == RowTable.ABSENT || rows.bodyAt(row) == Row.NONE) {
      return null;
    }
    ByteBuffer in = log.whole(rows.bodyAt(row), rows.bodyBytes(row));
    if (in == null) {
      lose(rows.get(row), rows.bodyAt(row), true);
      throw Store.damage();
    }
    requireKey(in, flat, key.size());
    return Frames.viewOfBody(in);
  }

  @Override
  public int bodyBytes(ByteString key) {
    RowTable rows = state.index().table();
    int row = find(rows, state.shared.flat(key), key.size());
    return row == RowTable.ABSENT ? 0 : Math.max(0, rows.bodyBytes(row) - rows.headBytes(row));
  }

  @Override
  public long position(ByteString key) {
    RowTable rows = state.index().table();
    int row = find(rows, state.shared.flat(key), key.size());
    return row == RowTable.ABSENT ? 0 : rows.position(row);
  }

  private int find(RowTable rows, ByteBuffer key, int length) {
    hash.take(key, 0, length);
    return rows.find(hash.high(), hash.low());
  }

  /** The latest change without its body; null if that is damaged. */
  @Nullable ShardEntry front(Row row) {
    return front(row, bookmark.readAhead());
  }

  private @Nullable ShardEntry front(Row row, @Nullable ReadAhead ahead) {
    ByteBuffer in =
        ahead == null
            ? log.front(row.headAt(), row.headBytes())
            : ahead.front(row.headAt(), row.headBytes());
    if (in == null) {
      lose(row, row.headAt(), false);
      return null;
    }
    return Frames.decode(in, 0, ByteString.EMPTY).entry();
  }

  /** A {@code PUT} or a {@code TOMBSTONE}; null if any of it is damaged. */
  @Nullable ShardEntry whole(Row row) {
    if (row.isDamaged()) {
      return null;
    }
    if (row.isTombstone()) {
      return front(row);
    }
    ReadAhead ahead = bookmark.readAhead();
    ByteBuffer saved =
        ahead == null
            ? log.whole(row.bodyAt(), row.bodyBytes())
            : ahead.whole(row.bodyAt(), row.bodyBytes());
    if (saved == null) {
      lose(row, row.bodyAt(), true);
      return null;
    }
    ByteString body = Frames.viewOfBody(saved);
    if (row.isOneFrame()) {
      return Frames.decode(saved, 0, body).entry();
    }
    ShardEntry amended = front(row);
    return amended == null ? null : withBody(amended, body);
  }

  @Override
  public List<ShardEntry> headsOfDamaged() {
    return state.index().damagedRows().stream().map(this::front).filter(Objects::nonNull).toList();
  }

  @Override
  public List<Ruin> ruins() {
    return state.index().damagedRows().stream()
        .filter(row -> front(row) == null)
        .map(this::digest)
        .toList();
  }

  @Override
  public List<Ruin> digestsOfDamaged() {
    return state.index().damagedRows().stream().map(this::digest).toList();
  }

  private Ruin digest(Row row) {
    return Ruin.newBuilder()
        .setPosition(row.position())
        .setSecret(hash.secret())
        .setHigh(row.key().high())
        .setLow(row.key().low())
        .build();
  }

  @Override
  public List<Long> replacedBy(List<Ruin> ruins) {
    var positions = new ArrayList<Long>();
    for (int number = 0; number < (ruins.isEmpty() ? 0 : state.index().size()); number++) {
      Row row = state.index().get(number);
      ShardEntry front = front(row);
      if (front != null
          && ruins.stream()
              .anyMatch(
                  ruin ->
                      row.position() < ruin.getPosition() && Store.isKeyOf(ruin, front.getKey()))) {
        positions.add(row.position());
      }
    }
    return positions;
  }

  @Override
  public List<Ruin> stillMissing(List<Ruin> ruins) {
    var missing = new ArrayList<>(ruins);
    for (int number = 0; number < state.index().size() && !missing.isEmpty(); number++) {
      Row row = state.index().get(number);
      ShardEntry front = front(row);
      if (front != null) {
        missing.removeIf(
            ruin -> row.position() >= ruin.getPosition() && Store.isKeyOf(ruin, front.getKey()));
      }
    }
    return missing;
  }

  static ShardEntry withBody(ShardEntry head, ByteString body) {
    return head.toBuilder().setKind(ShardEntry.Kind.PUT).setBody(body).build();
  }

  @Override
  public Async<Done> fetchPage(long after, long through, int maxBytes) {
    return log.readsAreCold() && bookmark.next(after, Math.min(through, committed())) != null
        ? bookmark.readAhead(log, maxBytes)
        : Async.DONE;
  }

  @Override
  public Store.Page copy(long after, long through, int maxBytes) {
    var page = new ArrayList<ShardEntry>();
    long limit = Math.min(through, state.committed());
    Row row = bookmark.next(after, limit);
    var budget = new Budget(scheduler, maxBytes);
    for (; row != null; row = bookmark.next(row.position(), limit)) {
      ShardEntry entry = page.isEmpty() || budget.isLeft() ? whole(row) : null;
      if (entry == null) {
        var _ = bookmark.readAhead(log, Math.min(maxBytes, ReadAhead.MOST_BYTES));
        return new Store.Page(page, row.position() - 1);
      }
      page.add(entry);
      budget.spendOnRead(entry.getSerializedSize());
    }
    bookmark.forget();
    return new Store.Page(page, through);
  }

  @Override
  public Store.Keys keys() {
    return new Store.Keys() {
      private final ReadAhead ahead = new ReadAhead(log);
      private int left = state.index().size();
      private int unread = left;

      // Where the reads that were begun last end. The rows from here on were read before.
      private int read = left;

      @Override
      public Async<Done> fetch() {
        readAhead();
        return read == 0 || left - read >= FETCHED ? Async.DONE : ahead.latest();
      }

      @Override
      public List<Store.Front> fronts(int limit) {
        var keys = new ArrayList<Store.Front>();
        int number = Math.min(left, state.index().size());
        while (number > 0 && keys.size() < Math.max(limit, 1)) {
          Row row = state.index().get(--number);
          if (!row.isTombstone()) {
            ShardEntry front = front(row, ahead);
            if (front == null) {
              throw Store.damage();
            }
            keys.add(new Store.Front(front.getKey(), front.getHead(), row.bodyBytes()));
          }
        }
        // Only now, so that a call that meets damage can be made again and miss nothing.
        left = number;
        readAhead();
        return keys;
      }

      private void readAhead() {
        if (left - unread < KEYS_AHEAD && ahead.latest().isDone()) {
          read = Math.min(Math.min(unread, left), state.index().size());
          unread = Math.max(0, read - KEYS_AHEAD);
          ahead.begin(IntStream.range(unread, read).mapToObj(state.index()::get).toList(), false);
        }
      }
    };
  }

  /** After a read at that address has failed. */
  private void lose(Row row, long address, boolean withBody) {
    if (address != Row.LOST) {
      // A head has its own checksum. With it, a state can be taken back from another cluster.
      boolean headSound =
          withBody && row.isOneFrame() && log.front(address, row.headBytes()) != null;
      state.index().put(headSound ? row.losingBody() : row.losing(address));
    }
  }

  private static void requireKey(ByteBuffer frame, ByteBuffer key, int length) {
    int from = frame.arrayOffset() + Frames.HEADER_BYTES;
    int to = from + Frames.keyBytes(frame, 0);
    int keyAt = key.arrayOffset();
    if (!Arrays.equals(frame.array(), from, to, key.array(), keyAt, keyAt + length)) {
      throw new IllegalStateException("The index points at another key's record");
    }
  }
}
