package io.tenure.core.shard.replication;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.RunRemark.Verdict;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * This host as a backup: takes each batch, in any order and any number of times, and answers it.
 */
public final class Backup {
  /** A run of up to this size is taken however much waits for the disk. */
  private static final int SMALL_RUN_BYTES = 64 << 10;

  private final Ports ports;
  private final Messenger messenger;
  private final Store store;
  private final Views views;
  private final Replicas replicas;
  private final ShardLookahead lookahead;
  private final Primaries primaries;
  private final PlacementCheck placementCheck;
  private final Consumer<Replica> onJoined;
  private final Unanswered unanswered;

  public Backup(
      Ports ports,
      Messenger messenger,
      Store store,
      Views views,
      Replicas replicas,
      Primaries primaries,
      PlacementCheck placementCheck,
      Consumer<Replica> onJoined) {
    this.ports = ports;
    this.messenger = messenger;
    this.store = store;
    lookahead = new ShardLookahead(store);
    this.views = views;
    this.replicas = replicas;
    this.primaries = primaries;
    this.placementCheck = placementCheck;
    this.onJoined = onJoined;
    unanswered = new Unanswered(ports.scheduler(), messenger, store);
    messenger.on(ShardBatch.class, Messenger.Scope.CLUSTER, this::receive);
  }

  private void receive(Peer from, ShardBatch batch) {
    if (batch.getToIncarnation() != ports.self().incarnation()) {
      ports.probe().count("shard_batch_for_earlier_process");
      return;
    }
    var remarks = new ArrayList<RunRemark>(batch.getRunsCount());
    var tables = new int[batch.getRunsCount()];
    // An empty batch asks whether earlier ones were lost, so its answer must not overtake theirs.
    boolean needsSync = batch.getRunsCount() == 0;
    for (int index = 0; index < batch.getRunsCount(); index++) {
      Prefetcher.ahead(batch.getRunsList(), index, runs -> lookahead.forFollowing(runs, replicas));
      ShardRun run = batch.getRuns(index);
      needsSync |= run.hasStart() || run.getEntriesCount() > 0 || run.getUnvouchedFrom() > 0;
      remarks.add(take(run));
      tables[index] = ShardId.unpack(run.getShard()).table();
    }
    long id = batch.getId();
    if (needsSync) {
      unanswered.untilSynced(from.address(), id);
      store.timedSync(marking -> messenger.send(from.address(), ack(id, remarks, tables, marking)));
    } else {
      messenger.send(from.address(), ack(id, remarks, tables, 0));
    }
  }

  /** The disk is judged only now, with all of the batch on it. */
  private ShardBatchAck ack(long id, List<RunRemark> remarks, int[] tables, long markingNanos) {
    ShardBatchAck.Builder ack = ShardBatchAck.newBuilder().setId(id).setMarkingNanos(markingNanos);
    for (int index = 0; index < tables.length; index++) {
      RunRemark remark = remarks.get(index);
      String objection =
          remark.getVerdict() == Verdict.TAKEN ? placementCheck.objection(tables[index]) : "";
      if (!objection.isEmpty() || !remark.equals(RunRemark.getDefaultInstance())) {
        ack.addRemarks(remark.toBuilder().setRun(index).setObjection(objection));
      }
    }
    return ack.build();
  }

  private RunRemark take(ShardRun run) {
    Replica replica = replicas.find(run.getShard());
    long promised = replica == null ? 0 : replica.promised();
    if (run.getTerm() < Math.max(promised, views.current().sealedBelow())) {
      return turnAway(Verdict.SEALED);
    }
    if (replica == null || run.getTerm() > promised) {
      if (passed(run)) {
        return turnAway(Verdict.SEALED);
      }
      if (!run.hasStart()) {
        return turnAway(Verdict.EARLY);
      }
      replica = promise(run);
    }
    return append(replica, run);
  }

  /** A dropped replica no longer remembers that it was sealed, but the map does. */
  private boolean passed(ShardRun run) {
    ShardState state = views.current().shard(run.getShard());
    return state != null && run.getTerm() < state.getOpen().getNumber();
  }

  private Replica promise(ShardRun run) {
    primaries.resign(run.getShard());
    Replica replica = replicas.findOrCreate(run.getShard());
    replica.startJoining(run.getTerm(), run.getStart());
    return replica;
  }

  private RunRemark append(Replica replica, ShardRun run) {
    Store.Replica disk = replica.disk();
    if (skipsPast(run, disk.last())) {
      return turnAway(Verdict.EARLY);
    }
    if (run.getSerializedSize() > SMALL_RUN_BYTES && store.isSwamped()) {
      // Each other host has its own window, so together they could fill this one's heap.
      ports.probe().count("shard_run_put_off");
      return RunRemark.newBuilder().setVerdict(Verdict.EARLY).build();
    }
    for (int index = 0; index < run.getEntriesCount(); index++) {
      ShardEntry entry = run.getEntries(index);
      if (entry.getPosition() > disk.last()) {
        disk.append(entry.getBodyLost() ? withoutState(replica, entry) : entry);
      }
    }
    if (replica.finishJoining()) {
      onJoined.accept(replica);
    } else if (replica.joining()) {
      ports.probe().count("shard_tail_in_parts");
    }
    disk.commit(run.getCommitted());
    if (run.getUnvouchedFrom() > 0) {
      replica.vouch().write(run.getUnvouchedFrom());
    }
    replica.coverage().raiseHorizon(run.getHorizon());
    MemoryState memory = placementCheck.memory();
    long has = asksFirst(run) ? disk.last() : 0;
    if (has == 0 && replica.complete() && memory == MemoryState.MEMORY_ROOMY) {
      return RunRemark.getDefaultInstance();
    }
    return RunRemark.newBuilder()
        .setIncomplete(!replica.complete())
        .setMemory(memory)
        .setLast(has)
        .build();
  }

  /** A disk with no gaps has the body that a head belongs to. Any other may have an older one. */
  private static ShardEntry withoutState(Replica replica, ShardEntry entry) {
    return entry.getKind() == ShardEntry.Kind.HEAD && !replica.coverage().hasGaps()
        ? entry.toBuilder().clearBodyLost().build()
        : entry.toBuilder().setKind(ShardEntry.Kind.PUT).build();
  }

  /** Whether the primary holds its starting tail back until it hears how much of it is needed. */
  private static boolean asksFirst(ShardRun run) {
    return run.getEntriesCount() == 0 && run.getStart().getLast() > run.getStart().getCommitted();
  }

  private static boolean skipsPast(ShardRun run, long last) {
    return run.getEntriesCount() > 0 && run.getEntries(0).getPosition() > last + 1;
  }

  private RunRemark turnAway(Verdict verdict) {
    ports.probe().count(verdict == Verdict.SEALED ? "shard_sealed" : "shard_run_early");
    return RunRemark.newBuilder().setVerdict(verdict).build();
  }
}
