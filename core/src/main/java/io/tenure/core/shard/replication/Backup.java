package io.tenure.core.shard.replication;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Prefetcher;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMapMachine;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.RunRemark.Verdict;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermStart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * This host as a backup: takes each batch, in any order and any number of times, and answers it.
 */
public final class Backup {
  /** A term's starting tail, gathered in memory so that the disk takes it in one step. */
  private record Joining(long term, TermStart start, List<ShardEntry> tail) {
    long last() {
      return start.getCommitted() + tail.size();
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Store store;
  private final ShardMapMachine map;
  private final Replicas replicas;
  private final ShardLookahead lookahead;
  private final Primaries primaries;
  private final PlacementCheck placementCheck;
  private final Consumer<Replica> onJoined;
  private final Map<ShardId, Joining> joining = new HashMap<>();

  public Backup(
      Ports ports,
      Messenger messenger,
      Store store,
      ShardMapMachine map,
      Replicas replicas,
      Primaries primaries,
      PlacementCheck placementCheck,
      Consumer<Replica> onJoined) {
    this.ports = ports;
    this.messenger = messenger;
    this.store = store;
    lookahead = new ShardLookahead(store);
    this.map = map;
    this.replicas = replicas;
    this.primaries = primaries;
    this.placementCheck = placementCheck;
    this.onJoined = onJoined;
    messenger.on(ShardBatch.class, Messenger.Scope.CLUSTER, this::receive);
  }

  /** Frees the part of a tail that came for a term that has been passed. */
  public void forgetBefore(ShardId shard, long term) {
    Joining partial = joining.get(shard);
    if (partial != null && partial.term() < term) {
      joining.remove(shard);
    }
  }

  private void receive(Peer from, ShardBatch batch) {
    if (batch.getToIncarnation() != ports.self().incarnation()) {
      ports.probe().count("shard_batch_for_earlier_process");
      return;
    }
    ShardBatchAck.Builder ack = ShardBatchAck.newBuilder().setId(batch.getId());
    // An empty batch asks whether earlier ones were lost, so its answer must not overtake theirs.
    boolean needsSync = batch.getRunsCount() == 0;
    for (int index = 0; index < batch.getRunsCount(); index++) {
      Prefetcher.ahead(batch.getRunsList(), index, runs -> lookahead.forFollowing(runs, replicas));
      ShardRun run = batch.getRuns(index);
      needsSync |= run.hasStart() || run.getEntriesCount() > 0;
      RunRemark remark = take(run);
      if (!remark.equals(RunRemark.getDefaultInstance())) {
        ack.addRemarks(remark.toBuilder().setRun(index));
      }
    }
    if (needsSync) {
      store.sync(() -> messenger.send(from.address(), ack.build()));
    } else {
      messenger.send(from.address(), ack.build());
    }
  }

  private RunRemark take(ShardRun run) {
    Replica replica = replicas.find(run.getShard());
    long promised = replica == null ? 0 : replica.promised();
    if (run.getTerm() < Math.max(promised, map.recoveredAt())) {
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
    if (replica.term() != run.getTerm()) {
      Joining partial = joining.get(replica.id);
      if (partial == null) {
        return turnAway(Verdict.SEALED);
      }
      if (skipsPast(run, partial.last())) {
        return turnAway(Verdict.EARLY);
      }
      if (!gather(replica, partial, run)) {
        return RunRemark.newBuilder().setIncomplete(true).build();
      }
    }
    return append(replica, run);
  }

  /** A dropped replica no longer remembers that it was sealed, but the map does. */
  private boolean passed(ShardRun run) {
    ShardState state = map.state(ShardId.unpack(run.getShard()));
    return state != null && run.getTerm() < state.getOpen().getNumber();
  }

  private Replica promise(ShardRun run) {
    primaries.resign(run.getShard());
    Replica replica = replicas.findOrCreate(run.getShard());
    replica.promise(run.getTerm());
    joining.put(replica.id, new Joining(run.getTerm(), run.getStart(), new ArrayList<>()));
    return replica;
  }

  /** Whether the run brought the last of the starting tail. */
  private boolean gather(Replica replica, Joining partial, ShardRun run) {
    for (ShardEntry entry : run.getEntriesList()) {
      if (entry.getPosition() > partial.last() && partial.last() < partial.start().getLast()) {
        partial.tail().add(entry);
      }
    }
    if (partial.last() < partial.start().getLast()) {
      ports.probe().count("shard_tail_in_parts");
      return false;
    }
    joining.remove(replica.id);
    replica.join(partial.start(), partial.tail());
    onJoined.accept(replica);
    return true;
  }

  private RunRemark append(Replica replica, ShardRun run) {
    Store.Replica disk = replica.disk();
    if (skipsPast(run, disk.last())) {
      return turnAway(Verdict.EARLY);
    }
    for (int index = 0; index < run.getEntriesCount(); index++) {
      ShardEntry entry = run.getEntries(index);
      if (entry.getPosition() > disk.last()) {
        disk.append(entry);
      }
    }
    disk.commit(run.getCommitted());
    replica.raiseHorizon(run.getHorizon());
    String objection = placementCheck.objection(ShardId.unpack(run.getShard()).table());
    MemoryState memory = placementCheck.memory();
    if (objection.isEmpty() && replica.complete() && memory == MemoryState.MEMORY_ROOMY) {
      return RunRemark.getDefaultInstance();
    }
    return RunRemark.newBuilder()
        .setIncomplete(!replica.complete())
        .setObjection(objection)
        .setMemory(memory)
        .build();
  }

  private static boolean skipsPast(ShardRun run, long last) {
    return run.getEntriesCount() > 0 && run.getEntries(0).getPosition() > last + 1;
  }

  private RunRemark turnAway(Verdict verdict) {
    ports.probe().count(verdict == Verdict.SEALED ? "shard_sealed" : "shard_run_early");
    return RunRemark.newBuilder().setVerdict(verdict).build();
  }
}
