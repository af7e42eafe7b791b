package io.tenure.core.store;

import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Deals a stopped host's replicas among another number of logs. The old logs are only read, and
 * stay the folder's until the new ones are whole, so it may be refused or killed at any point. Its
 * thread and its disk must be closed before the host starts. See journal/shard-loops.md.
 */
public final class Redeal {
  private static final int STEP_BYTES = 4 << 20;

  /** A step's last page may begin just short of that, and ends with a whole record. */
  private static final int MOST_STEP_BYTES = 4 * STEP_BYTES;

  private final Disk disk;
  private final Logs logs;
  private final List<LogStore> targets = new ArrayList<>();
  private final Queue<Store.Replica> sources = new ArrayDeque<>();
  private final Async<Done> copied = new Async<>();

  // The first source's copy, and the position that it has come to.
  private Store.@Nullable Replica copy;
  private long reached;

  private Redeal(Ports ports, Logs old, Logs logs) {
    this.logs = logs;
    disk = ports.disk();
    var reading = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
    for (int loop = 0; loop < old.count(); loop++) {
      sources.addAll(LogStore.soundReplicas(ports, reading, old, loop));
    }
    long bothBytes = 2 * old.keptBytes.get();
    if (bothBytes > Memory.startableBytes(ports.heapBytes())) {
      throw refusal(Memory.tooSmall(ports.heapBytes(), bothBytes));
    }
    for (int loop = 0; loop < logs.count(); loop++) {
      logs.diskOf(loop, disk).bootMemory().mayShrinkTo(BootMemory.Log.STORE, 0);
      var work = new WorkScheduler(ports.scheduler(), ports.probe(), ports.heapBytes());
      targets.add(new LogStore(ports, work, () -> Async.DONE, logs, loop));
    }
  }

  /** If it is refused, the folder keeps its count, and the reason says what to do. */
  public static Async<Done> to(int count, Ports ports) {
    Disk disk = ports.disk();
    Logs old = Logs.in(disk, count);
    if (old.count() == count) {
      return Async.DONE;
    }
    if (old.count() == 1 && !Logs.mayRedeal(disk)) {
      return Async.refused(refusal("restart it once every host of its cluster runs 0.5.0"));
    }
    var logs = new Logs(count);
    return Async.attempt(
            () -> {
              requireRoom(disk, 0);
              return old.declareWhole(disk);
            })
        .then(
            _ -> {
              old.tidy(disk);
              return Logs.synced(disk::syncDeletions);
            })
        .then(_ -> logs.beginDeal(disk))
        .then(_ -> new Redeal(ports, old, logs).step())
        .then(_ -> logs.endDeal(disk))
        .map(
            done -> {
              old.retire(disk);
              return done;
            });
  }

  /** A write to a full disk would wait for ever. */
  private static void requireRoom(Disk disk, long clearanceBytes) {
    if (disk.freeBytes() < clearanceBytes + MOST_STEP_BYTES) {
      throw refusal("its disk cannot hold its objects twice; make room, and restart it");
    }
  }

  static Refusal refusal(String advice) {
    return new Refusal(ErrorCode.UNAVAILABLE, advice);
  }

  private Async<Done> step() {
    try {
      for (long bytes = 0; bytes < STEP_BYTES && !sources.isEmpty(); ) {
        bytes += copySome(sources.element());
      }
    } catch (Refusal unfit) {
      copied.refuse(unfit);
      return copied;
    }
    Async.all(targets.stream().map(Redeal::seal).toList())
        .always(sources.isEmpty() ? () -> copied.complete(Done.DONE) : this::step);
    return copied;
  }

  private static Async<Done> seal(LogStore store) {
    return Logs.synced(done -> store.syncSealed(() -> {}, done));
  }

  /** Copies a page of records, or else the tail. Returns about how many bytes that took. */
  private long copySome(Store.Replica source) {
    LogStore target = targets.get(logs.loopOf(source.id()));
    requireRoom(disk, target.clearanceBytes());
    if (copy == null) {
      copy = target.replica(source.id());
      copy.reset(source.meta(), source.committed(), source.committed());
      reached = 0;
    }
    long before = target.unsyncedBytes();
    if (reached < source.committed()) {
      Store.Page page = source.copy(reached, source.committed(), STEP_BYTES);
      LogStore.requireSound(source.damaged().isEmpty());
      page.records().forEach(copy::merge);
      reached = page.through();
    } else if (reached < source.last()) {
      copy.append(source.tail().entry(++reached));
    } else if (copy.records() == source.records()) {
      sources.remove();
      copy = null;
    } else {
      throw new IllegalStateException("the copy of replica " + source.id() + " differs");
    }
    return target.unsyncedBytes() - before;
  }
}
