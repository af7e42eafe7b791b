package io.tenure.core.history;

import com.google.protobuf.ByteString;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.work.Permit;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A shard's copies of the changes that were replaced before they were archived. Each is a record
 * that goes into the log ahead of its replacement, so any later primary has it.
 */
final class KeptChanges {
  private static final int SERIAL_DIGITS = 16;
  private static final int MOST_REMOVED_AT_ONCE = 512;

  private record Kept(ByteString key, int bytes) {}

  private final ServedShard served;
  private final Allowance allowance;
  private final int feed;

  /** An earlier primary's are here once a scan or a sweep has met them. */
  private final Long2ObjectSortedMap<Kept> bySerial = new Long2ObjectRBTreeMap<>();

  private boolean removing;

  KeptChanges(ServedShard served, Allowance allowance, long feed) {
    this.served = served;
    this.allowance = allowance;
    this.feed = (int) feed;
  }

  static String idIn(Key key) {
    return key.kind() == Key.Kind.KEPT ? key.id().substring(SERIAL_DIGITS) : key.id();
  }

  /** Zero for one of an earlier feed. */
  long serialIn(Key kept) {
    return kept.subject() == feed ? HexFormat.fromHexDigitsToLong(kept.id(), 0, SERIAL_DIGITS) : 0;
  }

  boolean isEmpty() {
    return bySerial.isEmpty();
  }

  @Nullable ByteString keyOf(long serial) {
    Kept kept = bySerial.get(serial);
    return kept == null ? null : kept.key();
  }

  /** Copies the record unless that is done, or throws the refusal. */
  void keep(long serial, ByteString key, ByteString head) {
    if (bySerial.containsKey(serial)) {
      return;
    }
    PrimaryHandle primary = served.primary();
    if (!allowance.mayKeep()) {
      throw Refusals.unavailable("the host keeps as many changes as it may");
    }
    String id = HexFormat.of().toHexDigits(serial) + Key.parse(key).id();
    ByteString keptKey = new Key(Key.Kind.KEPT, feed, 0, id).bytes();
    ByteString body = primary.body(key, Permit.WITHIN_STEP);
    Refusal refusal = primary.commit(new Change.Preserve(keptKey, head, body)).refusal();
    if (refusal != null) {
      throw refusal;
    }
    note(serial, keptKey, body.size());
  }

  void note(long serial, ByteString key, int bytes) {
    if (bySerial.putIfAbsent(serial, new Kept(key, bytes)) == null) {
      allowance.kept(1, bytes);
    }
  }

  /**
   * A batch at a time, so that saves pass between them. What is refused waits for the next call.
   */
  void removeThrough(long serial) {
    if (removing || bySerial.isEmpty() || bySerial.firstLongKey() > serial) {
      return;
    }
    var removals = new ArrayList<Change.Single>();
    for (var due = bySerial.headMap(serial + 1).values().iterator();
        due.hasNext() && removals.size() < MOST_REMOVED_AT_ONCE; ) {
      removals.add(new Change.Remove(due.next().key()));
    }
    Async<Done> removed = served.primary().commit(new Change.Batch(removals));
    if (removed.refusal() != null) {
      return;
    }
    removals.forEach(_ -> allowance.kept(-1, -bySerial.remove(bySerial.firstLongKey()).bytes()));
    removing = true;
    removed.whenDone(
        _ -> {
          removing = false;
          removeThrough(serial);
        },
        handleEnded -> {});
  }

  void forget() {
    bySerial.values().forEach(kept -> allowance.kept(-1, -kept.bytes()));
    bySerial.clear();
  }
}
