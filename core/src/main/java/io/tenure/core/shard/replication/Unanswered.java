package io.tenure.core.shard.replication;

import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.store.Store;
import io.tenure.core.wire.StillSyncing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;

/**
 * The batches that wait for this host's disk. An answer takes up to four writes in a row, so their
 * primaries are told how the disk is getting on, and need not take a slow one for a stuck one.
 */
final class Unanswered {
  private static final long TELL_NANOS = Duration.ofMillis(250).toNanos();

  private record Batch(Address from, long id, long sinceNanos) {}

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Store store;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private final Coalesced telling;

  Unanswered(Scheduler scheduler, Messenger messenger, Store store) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.store = store;
    telling = new Coalesced(scheduler, TELL_NANOS, this::tell);
  }

  void untilSynced(Address from, long id) {
    var batch = new Batch(from, id, scheduler.nowNanos());
    batches.add(batch);
    telling.request();
    store.sync(() -> batches.remove(batch));
  }

  private void tell() {
    var words = new LinkedHashMap<Address, StillSyncing.Builder>();
    for (Batch batch : batches) {
      if (scheduler.nowNanos() - batch.sinceNanos() >= TELL_NANOS) {
        words.computeIfAbsent(batch.from(), _ -> StillSyncing.newBuilder()).addBatches(batch.id());
      }
    }
    words.forEach((to, word) -> messenger.send(to, word.setStuckNanos(store.stuckNanos()).build()));
    if (!batches.isEmpty()) {
      telling.request();
    }
  }
}
