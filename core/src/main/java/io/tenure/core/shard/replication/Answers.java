package io.tenure.core.shard.replication;

import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.StillSyncing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;

/**
 * A backup's answers to batches. All that a turn brings share one sync. That takes up to four
 * writes in a row, so their primaries are told how the disk is getting on, and need not take a slow
 * one for a stuck one.
 */
final class Answers {
  private static final long TELL_NANOS = Duration.ofMillis(250).toNanos();

  /** A batch as it was taken: for each run, its table and what there is to say of it. */
  @SuppressWarnings("ArrayRecordComponent")
  record Taken(Address from, long id, long atNanos, int[] tables, RunRemark[] remarks) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Store store;
  private final PlacementCheck placementCheck;
  private final Queue<Taken> unsynced = new ArrayDeque<>();
  private final Coalesced telling;
  private final Runnable onSync;

  /** How many of the last of those the store has yet to be asked to sync. */
  private int fresh;

  Answers(
      Ports ports,
      Messenger messenger,
      Store store,
      PlacementCheck placementCheck,
      Runnable onSync) {
    this.onSync = onSync;
    this.ports = ports;

    this.messenger = messenger;
    this.store = store;
    this.placementCheck = placementCheck;
    telling = new Coalesced(ports.scheduler(), TELL_NANOS, this::tell);
  }

  void sendNow(Taken batch) {
    send(batch, 0);
  }

  void sendOnceSynced(Taken batch) {
    unsynced.add(batch);
    telling.request();
    if (fresh++ == 0) {
      ports.scheduler().soon(this::sync);
    }
  }

  private void sync() {
    int count = fresh;
    fresh = 0;
    store.timedSync(markingNanos -> sendOldest(count, markingNanos));
    onSync.run();
  }

  private void sendOldest(int count, long markingNanos) {
    for (int sent = 0; sent < count; sent++) {
      send(unsynced.remove(), markingNanos);
    }
  }

  /** The host is judged only now, with all of the batch on it. */
  private void send(Taken batch, long markingNanos) {
    ShardBatchAck.Builder ack =
        ShardBatchAck.newBuilder()
            .setId(batch.id())
            .setMarkingNanos(markingNanos)
            // Release 0.4.1 sends messages until it has seen this.
            .setReadsFlat(true);
    MemoryState memory = placementCheck.memory();
    for (int run = 0; run < batch.tables().length; run++) {
      RunRemark remark = batch.remarks()[run];
      if (remark.getVerdict() != RunRemark.Verdict.TAKEN) {
        ack.addRemarks(remark.toBuilder().setRun(run));
        continue;
      }
      String objection = placementCheck.objection(batch.tables()[run]);
      if (!objection.isEmpty()
          || memory != MemoryState.MEMORY_ROOMY
          || !remark.equals(Backup.PLAIN)) {
        ack.addRemarks(remark.toBuilder().setRun(run).setObjection(objection).setMemory(memory));
      }
    }
    messenger.send(batch.from(), ack.build());
  }

  private void tell() {
    var words = new LinkedHashMap<Address, StillSyncing.Builder>();
    for (Taken batch : unsynced) {
      if (ports.scheduler().nowNanos() - batch.atNanos() >= TELL_NANOS) {
        words.computeIfAbsent(batch.from(), _ -> StillSyncing.newBuilder()).addBatches(batch.id());
      }
    }
    words.forEach((to, word) -> messenger.send(to, word.setStuckNanos(store.stuckNanos()).build()));
    if (!unsynced.isEmpty()) {
      telling.request();
    }
  }
}
