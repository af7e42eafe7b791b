package io.tenure.core.store;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Ruin;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one replica's committed records from the log, and marks in the index what is damaged. */
final class Records {
  final Bookmark bookmark;
  private final Index index;
  private final KeyHash hash;
  private final ReplicaState state;
  private final Log log;
  private final Scheduler scheduler;

  Records(ReplicaState state, Log log, Scheduler scheduler) {
    this.index = state.index;
    this.hash = state.hash;
    this.state = state;
    this.log = log;
    this.scheduler = scheduler;
    bookmark = new Bookmark(index, scheduler);
  }

  /** A record whose head is still remembered has most likely not gone cold since it was used. */
  Async<Done> fetch(ByteString key) {
    Row row = index.find(hash.of(key));
    if (row == null || row.isTombstone() || state.recentHeads().get(row) != null) {
      return Async.DONE;
    }
    Async<Done> body = log.fetch(row.bodyAt(), row.bodyBytes());
    Async<Done> head = row.isOneFrame() ? Async.DONE : log.fetch(row.headAt(), row.headBytes());
    return body.then(_ -> head);
  }

  @Nullable ByteString head(ByteString key) {
    Row row = index.find(hash.of(key));
    if (row == null || row.isTombstone()) {
      return null;
    }
    if (row.isDamaged()) {
      throw Store.damage();
    }
    RecentHeads recent = state.recentHeads();
    ByteString head = recent.get(row);
    if (head == null) {
      head = require(front(row), key).getHead();
      recent.add(row, head);
    }
    return head;
  }

  /** Null if there is no record. */
  @Nullable ByteString body(ByteString key) {
    Row row = index.find(hash.of(key));
    if (row == null || row.isTombstone()) {
      return null;
    }
    return require(read(row, row.bodyAt(), row.bodyBytes(), true), key).getBody();
  }

  /** The latest change without its body; null if that is damaged. */
  @Nullable ShardEntry front(Row row) {
    return read(row, row.headAt(), row.headBytes(), false);
  }

  /** A {@code PUT} or a {@code TOMBSTONE}; null if any of it is damaged. */
  @Nullable ShardEntry whole(Row row) {
    if (row.isDamaged()) {
      return null;
    }
    if (row.isTombstone()) {
      return front(row);
    }
    ShardEntry saved = read(row, row.bodyAt(), row.bodyBytes(), true);
    if (saved == null || row.isOneFrame()) {
      return saved;
    }
    ShardEntry amended = front(row);
    return amended == null ? null : withBody(amended, saved.getBody());
  }

  List<ShardEntry> headsOfDamaged() {
    return index.damagedRows().stream().map(this::front).filter(Objects::nonNull).toList();
  }

  List<Ruin> ruins() {
    return index.damagedRows().stream()
        .filter(row -> front(row) == null)
        .map(this::digest)
        .toList();
  }

  List<Ruin> digestsOfDamaged() {
    return index.damagedRows().stream().map(this::digest).toList();
  }

  private Ruin digest(Row row) {
    return Ruin.newBuilder()
        .setPosition(row.position())
        .setSecret(hash.secret())
        .setHigh(row.key().high())
        .setLow(row.key().low())
        .build();
  }

  List<Long> replacedBy(List<Ruin> ruins) {
    var positions = new ArrayList<Long>();
    for (int number = 0; number < (ruins.isEmpty() ? 0 : index.size()); number++) {
      Row row = index.get(number);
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

  List<Ruin> stillMissing(List<Ruin> ruins) {
    var missing = new ArrayList<>(ruins);
    for (int number = 0; number < index.size() && !missing.isEmpty(); number++) {
      Row row = index.get(number);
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

  Store.Page copy(long after, long through, int maxBytes) {
    var page = new ArrayList<ShardEntry>();
    long limit = Math.min(through, state.committed());
    Row row = bookmark.next(after, limit);
    var budget = new Budget(scheduler, maxBytes);
    for (; row != null; row = bookmark.next(row.position(), limit)) {
      ShardEntry entry = page.isEmpty() || budget.isLeft() ? whole(row) : null;
      if (entry == null) {
        return new Store.Page(page, row.position() - 1);
      }
      page.add(entry);
      budget.spendOnRead(entry.getSerializedSize());
    }
    bookmark.forget();
    return new Store.Page(page, through);
  }

  Store.Keys keys() {
    return new Store.Keys() {
      private int left = index.size();

      @Override
      public List<Store.Front> fronts(int limit) {
        var keys = new ArrayList<Store.Front>();
        int number = Math.min(left, index.size());
        while (number > 0 && keys.size() < Math.max(limit, 1)) {
          Row row = index.get(--number);
          if (!row.isTombstone()) {
            ShardEntry front = front(row);
            if (front == null) {
              throw Store.damage();
            }
            keys.add(new Store.Front(front.getKey(), front.getHead(), row.bodyBytes()));
          }
        }
        // Only now, so that a call that meets damage can be made again and miss nothing.
        left = number;
        return keys;
      }
    };
  }

  private @Nullable ShardEntry read(Row row, long address, int bytes, boolean withBody) {
    if (address == Row.LOST) {
      return null;
    }
    ShardEntry entry = log.read(address, bytes, withBody);
    if (entry == null) {
      // A head has its own checksum. With it, a state can be taken back from another cluster.
      boolean headSound =
          withBody && row.isOneFrame() && log.read(address, row.headBytes(), false) != null;
      index.put(headSound ? row.losingBody() : row.losing(address));
    }
    return entry;
  }

  private static ShardEntry require(@Nullable ShardEntry entry, ByteString key) {
    if (entry == null) {
      throw Store.damage();
    }
    if (!entry.getKey().equals(key)) {
      throw new IllegalStateException("The index points at another key's record");
    }
    return entry;
  }
}
