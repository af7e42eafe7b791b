package io.tenure.core.shard.replication;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.port.Scheduler;
import io.tenure.core.shard.replication.Primary.SyncMark;
import io.tenure.core.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Syncs and seals what this host's primaries have written, and tells them. */
final class OwnSyncs {
  /** A seal that nobody waits for is put off for so long, as any later sync makes it needless. */
  private static final long LATE_SEAL_NANOS = Duration.ofMillis(10).toNanos();

  private final Scheduler scheduler;
  private final Store store;
  private final ShardLookahead lookahead;
  private final Runnable onSealOwed;
  private final Arrears arrears;
  private final Coalesced lateSeal;
  private List<Primary> unsynced = new ArrayList<>();
  private List<SyncMark> unsealed = new ArrayList<>();
  private Scheduler.@Nullable Timer deadline;
  private long unsyncedWork;
  private boolean sealAwaited;
  private boolean sealHurried;

  /**
   * @param onSealOwed must have {@link #begin} called before long
   */
  OwnSyncs(Scheduler scheduler, Store store, ShardLookahead lookahead, Runnable onSealOwed) {
    this.scheduler = scheduler;
    this.store = store;
    this.lookahead = lookahead;
    this.onSealOwed = onSealOwed;
    arrears = new Arrears(scheduler);
    lateSeal = new Coalesced(scheduler, LATE_SEAL_NANOS, () -> store.seal(() -> {}));
  }

  void add(Primary primary) {
    unsynced.add(primary);
  }

  /**
   * Something waits for the next sync to be sealed too. If it is patient, the sync after does that.
   */
  void awaitSeal(boolean patient) {
    sealAwaited = true;
    sealHurried |= !patient;
  }

  void owe(long work) {
    unsyncedWork += work;
    arrears.owe(work);
  }

  long waitNanos() {
    return arrears.waitNanos();
  }

  void beginWithin(long nanos) {
    if (deadline == null && !(unsynced.isEmpty() && unsealed.isEmpty())) {
      deadline = scheduler.after(nanos, this::begin);
    }
  }

  void begin() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
    if (!unsealed.isEmpty()) {
      List<SyncMark> marks = unsealed;
      unsealed = new ArrayList<>();
      store.seal(() -> advance(marks, SyncMark::sealed));
    }
    if (!unsynced.isEmpty()) {
      sync();
    }
  }

  private void sync() {
    var marks = new ArrayList<SyncMark>(unsynced.size());
    unsynced.forEach(primary -> marks.add(primary.mark()));
    unsynced = new ArrayList<>(marks.size());
    Arrears.Lot lot = arrears.begin(unsyncedWork);
    boolean awaited = sealAwaited;
    boolean hurried = sealHurried;
    unsyncedWork = 0;
    sealAwaited = false;
    sealHurried = false;
    Runnable synced =
        () -> {
          arrears.clear(lot);
          advance(marks, SyncMark::synced);
          if (!awaited) {
            lateSeal.request();
          } else if (!hurried) {
            unsealed.addAll(marks);
            onSealOwed.run();
          }
        };
    if (hurried) {
      store.syncSealed(synced, () -> advance(marks, SyncMark::sealed));
    } else {
      store.sync(synced);
    }
  }

  private void advance(List<SyncMark> marks, Predicate<SyncMark> step) {
    lookahead.forMarks(marks);
    var due = new ArrayList<Primary>();
    for (SyncMark mark : marks) {
      if (step.test(mark)) {
        due.add(mark.primary());
      }
    }
    Prefetcher.inGroups(due, lookahead::forAdvancing, Primary::advance);
  }
}
