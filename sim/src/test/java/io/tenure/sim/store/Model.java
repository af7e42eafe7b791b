package io.tenure.sim.store;

import com.google.protobuf.ByteString;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ShardEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** What a replica should hold, as a value. */
record Model(
    ByteString meta, long committed, List<ShardEntry> tail, Map<ByteString, ShardEntry> records) {
  static final Model EMPTY = new Model(ByteString.EMPTY, 0, List.of(), Map.of());

  /** What a real replica shows. */
  static Model of(Store.Replica replica) {
    var records = new HashMap<ByteString, ShardEntry>();
    for (long after = 0; after < replica.committed(); ) {
      Store.Page page = replica.copy(after, replica.committed(), 2000);
      if (page.through() == after) {
        throw new AssertionError("Damaged: " + replica.damaged());
      }
      page.records().forEach(record -> records.put(record.getKey(), record));
      after = page.through();
    }
    List<ShardEntry> tail =
        LongStream.rangeClosed(replica.committed() + 1, replica.last())
            .mapToObj(replica.tail()::whole)
            .toList();
    return new Model(replica.meta(), replica.committed(), tail, records);
  }

  long last() {
    return committed + tail.size();
  }

  Model withMeta(ByteString next) {
    return new Model(next, committed, tail, records);
  }

  Model append(ShardEntry entry) {
    var longer = new ArrayList<>(tail);
    longer.add(entry);
    return new Model(meta, committed, longer, records);
  }

  Model commit(long position) {
    int count = Math.clamp(position - committed, 0, tail.size());
    var next = new HashMap<>(records);
    tail.subList(0, count).forEach(entry -> next.put(entry.getKey(), whole(entry, next)));
    return new Model(meta, committed + count, List.copyOf(tail.subList(count, tail.size())), next);
  }

  Model merge(ShardEntry record) {
    var next = new HashMap<>(records);
    next.merge(
        record.getKey(),
        record,
        (old, copy) -> old.getPosition() < copy.getPosition() ? copy : old);
    return new Model(meta, committed, tail, next);
  }

  Model remove(long through, boolean onlyTombstones) {
    var next = new HashMap<>(records);
    next.values().removeIf(r -> r.getPosition() <= through && (!onlyTombstones || isTombstone(r)));
    return new Model(meta, committed, tail, next);
  }

  /** With whole records in the tail, as the store shows it. */
  Model shown() {
    var next = new HashMap<>(records);
    var wholeTail = new ArrayList<ShardEntry>();
    for (ShardEntry entry : tail) {
      wholeTail.add(whole(entry, next));
      next.put(entry.getKey(), wholeTail.getLast());
    }
    return new Model(meta, committed, wholeTail, records);
  }

  List<ShardEntry> live() {
    return records.values().stream()
        .filter(record -> !isTombstone(record))
        .sorted(Comparator.comparingLong(ShardEntry::getPosition))
        .toList();
  }

  /** Whether a recovered replica is this one, but for commits that it may have forgotten. */
  boolean explains(Model recovered) {
    return recovered.commit(committed).equals(shown());
  }

  static boolean isTombstone(ShardEntry entry) {
    return entry.getKind() == ShardEntry.Kind.TOMBSTONE;
  }

  private static ShardEntry whole(ShardEntry entry, Map<ByteString, ShardEntry> before) {
    return entry.getKind() != ShardEntry.Kind.HEAD
        ? entry
        : entry.toBuilder()
            .setKind(ShardEntry.Kind.PUT)
            .setBody(before.get(entry.getKey()).getBody())
            .build();
  }
}
