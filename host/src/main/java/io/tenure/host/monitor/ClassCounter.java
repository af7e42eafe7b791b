package io.tenure.host.monitor;

import io.tenure.core.ShardLoop;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ClassCount;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the objects of the shards that this host serves. It goes round those that have changed in
 * a fixed, tiny share of the thread, so a call pays nothing and the counts lag a little.
 */
final class ClassCounter {
  private static final long STEP_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SLICE_NANOS = STEP_NANOS / 500;
  private static final long ROUND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int KEYS_AT_ONCE = 4;

  private final ShardLoop loop;
  private final Scheduler scheduler;
  private final Map<PrimaryHandle, Count> counts = new HashMap<>();
  private final Queue<PrimaryHandle> due = new ArrayDeque<>();
  private ChainIndex chains = new ChainIndex(Configuration.getDefaultInstance());
  private @Nullable Count counting;

  private static final class Count {
    final PrimaryHandle primary;
    final long position;
    final long version;
    final PrimaryHandle.Scan scan;
    long objects;
    long bytes;

    Count(PrimaryHandle primary, long version) {
      this.primary = primary;
      this.version = version;
      position = primary.position();
      scan = primary.scan();
    }
  }

  ClassCounter(ShardLoop loop) {
    this.loop = loop;
    scheduler = loop.ports().scheduler();
    scheduler.after(ROUND_NANOS, this::beginRound);
  }

  /** For each class, of the shards that have been counted since they came here. */
  List<ClassCount> counts() {
    var byTable = new TreeMap<Integer, ClassCount>();
    for (Count count : counts.values()) {
      if (count.primary.serving()) {
        var one =
            ClassCount.newBuilder()
                .setTable(count.primary.shard().table())
                .setShards(1)
                .setObjects(count.objects)
                .setBytes(count.bytes);
        byTable.merge(one.getTable(), one.build(), ClassCounter::sum);
      }
    }
    return List.copyOf(byTable.values());
  }

  static ClassCount sum(ClassCount one, ClassCount other) {
    return one.toBuilder()
        .setShards(one.getShards() + other.getShards())
        .setObjects(one.getObjects() + other.getObjects())
        .setBytes(one.getBytes() + other.getBytes())
        .build();
  }

  /** Names hash evenly, so the shards that have been counted stand for the rest. */
  static ClassCount scaled(ClassCount count, int shards) {
    double factor = (double) shards / count.getShards();
    return count.toBuilder()
        .setShards(shards)
        .setUncounted(Math.max(0, shards - count.getShards()))
        .setObjects(Math.round(count.getObjects() * factor))
        .setBytes(Math.round(count.getBytes() * factor))
        .build();
  }

  private void beginRound() {
    Configuration configuration = loop.views().current().group().configuration();
    if (configuration.getVersion() != chains.version()) {
      chains = new ChainIndex(configuration);
    }
    counts.keySet().removeIf(primary -> !primary.serving());
    for (PrimaryHandle primary : loop.shards().primaries()) {
      Count last = counts.get(primary);
      if (primary.shard().table() != ShardId.DIRECTORY
          && (last == null
              || last.position != primary.position()
              || last.version != chains.version())) {
        due.add(primary);
      }
    }
    step();
  }

  private void step() {
    long began = scheduler.nowNanos();
    while (counting != null || !due.isEmpty()) {
      if (scheduler.freshNanos() - began > SLICE_NANOS) {
        scheduler.after(STEP_NANOS, this::step);
        return;
      }
      Async<Done> fetched = counting == null ? Async.DONE : counting.scan.fetch();
      if (!fetched.isDone()) {
        fetched.always(this::step);
        return;
      }
      try {
        counting = advance(counting != null ? counting : new Count(due.remove(), chains.version()));
      } catch (Refusal movedOrDamaged) {
        counting = null;
      }
    }
    scheduler.after(ROUND_NANOS, this::beginRound);
  }

  /** Null once the shard is counted. */
  private @Nullable Count advance(Count count) {
    List<Store.Front> fronts = count.scan.fronts(KEYS_AT_ONCE);
    if (fronts.isEmpty()) {
      counts.put(count.primary, count);
      return null;
    }
    for (Store.Front front : fronts) {
      if (isObject(count.primary.shard().table(), front)) {
        count.objects++;
        count.bytes += front.bytes();
      }
    }
    return count;
  }

  /** Not a pointer, a tombstone, a standby's copy, or what an earlier holder has left. */
  private boolean isObject(int table, Store.Front front) {
    Key key = Key.parse(front.key());
    ListChain chain = key.kind() == Key.Kind.HOME ? chains.find(table, key.subject()) : null;
    return chain != null
        && ConfigView.current(chain).getHolderSince() == key.list()
        && ServedShard.parse(front.head(), Head.getDefaultInstance()).getKind() == Head.Kind.HELD;
  }
}
