package io.tenure.core.shard.replication;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.store.Frames;
import io.tenure.core.store.Store;
import io.tenure.core.view.Views;
import io.tenure.core.wire.RunRemark;
import io.tenure.core.wire.RunRemark.Verdict;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.ShardState;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * This host as a backup: takes each batch, in any order and any number of times, and answers it.
 */
public final class Backup {
  /** The run was taken by a complete member. */
  static final RunRemark PLAIN = RunRemark.getDefaultInstance();

  /** A run of up to this size is taken however much waits for the disk. */
  private static final int SMALL_RUN_BYTES = 64 << 10;

  /** A run of up to this size is taken however full the disk is. */
  private static final int HEADS_BYTES = 512;

  private final Ports ports;

  private final Store store;
  private final Views views;
  private final Replicas replicas;
  private final ShardLookahead lookahead = new ShardLookahead();
  private final Primaries primaries;
  private final PlacementCheck placementCheck;

  private final Consumer<Replica> onJoined;
  private final Answers answers;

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

    this.store = store;

    this.views = views;
    this.replicas = replicas;
    this.primaries = primaries;
    this.placementCheck = placementCheck;

    this.onJoined = onJoined;
    answers = new Answers(ports, messenger, store, placementCheck, primaries.outbox.syncs::begin);
    messenger.onFlat(this::receive);
    // Release 0.4.1 opens each link with these.
    messenger.on(
        ShardBatch.class,
        Messenger.Scope.CLUSTER,
        (from, message) -> {
          var flat = new BatchWriter();
          BatchMessages.write(message, flat);
          receive(from, flat.array(), 0, flat.size());
        });
  }

  private void receive(Peer from, byte[] bytes, int offset, int length) {
    BatchReader batch = BatchReader.open(bytes, offset, length);
    if (batch == null) {
      // As if it were lost. Its primary sends it again.
      ports.probe().count("shard_batch_damaged");
    } else if (batch.toIncarnation() != ports.self().incarnation()) {
      ports.probe().count("shard_batch_for_earlier_process");
    } else {
      receive(from, batch);
    }
  }

  private void receive(Peer from, BatchReader batch) {
    int count = batch.runs().size();
    var tables = new int[count];
    var remarks = new RunRemark[count];
    // An empty batch asks whether earlier ones were lost, so its answer must not overtake theirs.
    boolean needsSync = count == 0;
    for (int index = 0; index < count; index++) {
      lookahead.forFollowing(batch.runs(), index, replicas);
      BatchReader.Run run = batch.runs().get(index);
      needsSync |= run.rareFields().hasStart() || run.hasEntries() || run.unvouchedFrom() > 0;
      remarks[index] = take(run, batch.in());
      tables[index] = ShardId.unpack(run.shard()).table();
    }
    var taken =
        new Answers.Taken(
            from.address(), batch.id(), ports.scheduler().nowNanos(), tables, remarks);
    if (needsSync) {
      answers.sendOnceSynced(taken);
    } else {
      answers.sendNow(taken);
    }
  }

  private RunRemark take(BatchReader.Run run, ByteBuffer in) {
    ShardRun rare = run.rareFields();
    Replica replica = replicas.find(run.shard());
    long promised = replica == null ? 0 : replica.promised();
    if (run.term() < Math.max(promised, views.current().sealedBelow())) {
      return turnAway(Verdict.SEALED);
    }
    if (replica == null || run.term() > promised) {
      if (passed(run)) {
        return turnAway(Verdict.SEALED);
      }
      if (!rare.hasStart()) {
        return turnAway(Verdict.EARLY);
      }
      primaries.resign(run.shard());
      replica = replicas.findOrCreate(run.shard());
      replica.startJoining(run.term(), rare.getStart());
    }
    return append(replica, run, in);
  }

  /** A dropped replica no longer remembers that it was sealed, but the map does. */
  private boolean passed(BatchReader.Run run) {
    ShardState state = views.current().shard(run.shard());
    return state != null && run.term() < state.getOpen().getNumber();
  }

  private RunRemark append(Replica replica, BatchReader.Run run, ByteBuffer in) {
    ShardRun rare = run.rareFields();
    Store.Replica disk = replica.disk();
    if (run.hasEntries() && Frames.position(in, run.framesAt()) > disk.last() + 1) {
      return turnAway(Verdict.EARLY);
    }
    if (run.hasEntries() && mustPutOff(replica, run.end() - run.framesAt())) {
      ports.probe().count("shard_run_put_off");
      return RunRemark.newBuilder().setVerdict(Verdict.EARLY).build();
    }
    for (int at = run.framesAt(); at < run.end(); at += Frames.bytesAt(in, at)) {
      if (Frames.position(in, at) <= disk.last()) {
        continue;
      }
      if (Frames.bodyLost(in, at)) {
        disk.append(withoutState(replica, Frames.entry(in, at)));
      } else {
        disk.append(in, at);
      }
    }
    if (replica.finishJoining()) {
      onJoined.accept(replica);
    } else if (replica.joining()) {
      ports.probe().count("shard_tail_in_parts");
    }
    disk.commit(run.committed());
    if (run.unvouchedFrom() > 0) {
      replica.vouch().write(run.unvouchedFrom());
    }
    if (rare.getHorizon() > 0) {
      replica.coverage().raiseHorizon(rare.getHorizon());
    }
    long has = !run.hasEntries() && holdsTailBack(rare) ? disk.last() : 0;
    return has == 0 && replica.complete()
        ? PLAIN
        : RunRemark.newBuilder()
            .setIncomplete(!replica.complete())
            .setNewcomer(replica.isNew())
            .setLast(has)
            .build();
  }

  private boolean mustPutOff(Replica replica, int bytes) {
    // Each other host has its own window, so together they could fill this one's heap.
    return (bytes > SMALL_RUN_BYTES && store.isSwamped())
        || (bytes > HEADS_BYTES && !replica.complete() && placementCheck.putsOff(replica, bytes));
  }

  /** A disk with no gaps has the body that a head belongs to. Any other may have an older one. */
  private static ShardEntry withoutState(Replica replica, ShardEntry entry) {
    return entry.getKind() == ShardEntry.Kind.HEAD && !replica.coverage().hasGaps()
        ? entry.toBuilder().clearBodyLost().build()
        : entry.toBuilder().setKind(ShardEntry.Kind.PUT).build();
  }

  /** A primary that sends a start without its tail waits to hear how much of that is needed. */
  private static boolean holdsTailBack(ShardRun rare) {
    return rare.hasStart() && rare.getStart().getLast() > rare.getStart().getCommitted();
  }

  private RunRemark turnAway(Verdict verdict) {
    ports.probe().count(verdict == Verdict.SEALED ? "shard_sealed" : "shard_run_early");
    return RunRemark.newBuilder().setVerdict(verdict).build();
  }
}
