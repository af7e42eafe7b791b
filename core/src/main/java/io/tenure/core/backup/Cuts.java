package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CutMark;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.MusterAnswer;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A primary's side of a backup. A group takes one at a time. */
final class Cuts {
  private final Ports ports;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final ServedShards servedShards;
  private final Shards shards;
  private final IntSupplier sessions;
  private final Consumer<PrimaryHandle> tidy;

  /** More than one only if a shard came here with a cut whose end it had missed. */
  private final Map<Long, Cut> cuts = new LinkedHashMap<>();

  Cuts(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      ServedShards servedShards,
      Shards shards,
      ClusterRpc rpc,
      IntSupplier sessions,
      Consumer<PrimaryHandle> tidy) {
    this.ports = ports;
    this.work = work;
    this.configView = configView;
    this.servedShards = servedShards;
    this.shards = shards;
    this.sessions = sessions;
    this.tidy = tidy;
    servedShards.onOpen(this::inherit);
    rpc.serve(ClusterRequest.KindCase.CUT_PAGE, this::page);
    rpc.serve(ClusterRequest.KindCase.GENERATION_AT_CUT, this::lookUp);
  }

  Async<MusterAnswer> take(Muster muster) {
    var answer = MusterAnswer.newBuilder().setSessions(sessions.getAsInt());
    Cut own = cuts.get(muster.getCut());
    switch (muster.getStep()) {
      case COUNT ->
          served(muster).stream()
              .filter(shard -> muster.getToRewriteList().contains(shard.table()))
              .forEach(this::requireReadable);
      case PREPARE -> {
        served(muster);
        requireIdle();
      }
      case MARK -> answer.addMarks((own == null ? mark(muster) : own).mark);
      case RESUME -> {
        if (own == null || !muster.getMarksList().contains(own.mark)) {
          throw Cut.changedPrimary();
        }
        return own.resume(served(muster));
      }
      case KEEP -> {
        if (own != null) {
          own.keep();
        }
      }
      // A shard that has just come here may not have been opened yet.
      case END ->
          cuts.computeIfAbsent(muster.getCut(), id -> unpaused(id, 0)).end("the backup has ended");
      case UNRECOGNIZED -> throw new Refusal(ErrorCode.INVALID, "the step is of a later release");
    }
    return Async.of(answer.build());
  }

  /** A restore can neither replace such a record nor pass it by, and could not open the group. */
  private void requireReadable(ServedShard served) {
    if (served.primary().hasUnreadable()) {
      throw Refusals.unavailable(
          ("shard %d of class %s has a record whose head is damaged. Unless another replica mends"
                  + " it, give that record up with `tenure config give-up`, or restore"
                  + " the other classes with --class")
              .formatted(served.index(), configView.objectClass(served.table()).getName()));
    }
  }

  private Cut mark(Muster muster) {
    List<ServedShard> served = served(muster);
    requireIdle();
    var cut = new Cut(ports, work, configView.losses(), tidy, muster.getCut(), muster.getVersion());
    cuts.clear();
    cuts.put(cut.id, cut);
    served.forEach(shard -> cut.add(shard, false));
    return cut;
  }

  /**
   * The directory has no cut, but a backup may read lost names from it. So its entries stay, though
   * they have been handed over, while this host keeps a cut.
   */
  private final class EntryHold implements ServedShard.Witness {
    private final ServedShard served;

    EntryHold(ServedShard served) {
      this.served = served;
    }

    @Override
    public Async<Done> beforeChange(ByteString key, @Nullable Head amended) {
      return Async.DONE;
    }

    @Override
    public boolean needs(Key entry) {
      Optional<Cut> live = cuts.values().stream().filter(cut -> !cut.isOver()).findAny();
      live.ifPresent(cut -> cut.tidyAtEnd(served));
      return live.isPresent();
    }
  }

  private void inherit(ServedShard served) {
    if (served.table() == ShardId.DIRECTORY) {
      served.witness(new EntryHold(served));
      return;
    }
    CutMark mark = ShardCut.inherited(served);
    if (mark.getCut() != 0) {
      ports.probe().count("backup_cut_inherited");
      cuts.computeIfAbsent(mark.getCut(), id -> unpaused(id, mark.getVersion())).add(served, true);
    }
  }

  /** For a cut that was made elsewhere: its mark is committed only once the pause is over. */
  private Cut unpaused(long id, long version) {
    var cut = new Cut(ports, work, configView.losses(), tidy, id, version);
    cut.pause.complete(Done.DONE);
    return cut;
  }

  private void requireIdle() {
    cuts.values().forEach(Cut::endIfForsaken);
    if (!cuts.values().stream().allMatch(Cut::isGone)) {
      throw new Refusal(
          ErrorCode.CHANGE_PENDING,
          "waiting for another backup to end; one that was interrupted ends within 30 s");
    }
  }

  /** A later configuration may have a class or a cluster that the cut would leave out. */
  private List<ServedShard> served(Muster muster) {
    if (configView.version() != muster.getVersion()) {
      throw Refusals.superseded();
    }
    var all = new ArrayList<ServedShard>();
    for (long packed : muster.getShardsList()) {
      ShardId shard = ShardId.unpack(packed);
      ServedShard served = servedShards.at(shard);
      if (served == null) {
        throw Refusals.unavailable("shard " + shard + " is changing its primary");
      }
      all.add(served);
    }
    return all;
  }

  private Cut kept(ServedShard served, long id) {
    Cut cut = cuts.get(id);
    if (cut == null) {
      throw Cut.notKept();
    }
    requireNothingGivenUp(served, cut);
    return cut;
  }

  /** Damaged records are removed below the witness, and so leave no image. */
  private void requireNothingGivenUp(ServedShard served, Cut cut) {
    if (cut.version > 0 && shards.givenUpIn(served.primary().shard()) > cut.version) {
      throw Cut.givenUpSince();
    }
  }

  private Async<ClusterAnswer> lookUp(ServedShard served, ClusterRequest request) {
    var key = new Key(Key.Kind.HOME, request.getSubject(), request.getList(), request.getId());
    return Async.of(kept(served, request.getGenerationAtCut()).of(served).lookUp(key));
  }

  private Async<ClusterAnswer> page(ServedShard served, ClusterRequest request) {
    Cut cut = kept(served, request.getCutPage().getCut());
    return cut.of(served)
        .page(request.getCutPage())
        .map(
            page -> {
              // A page is filled in several steps.
              requireNothingGivenUp(served, cut);
              return ClusterAnswer.newBuilder().setCutPage(page).build();
            });
  }
}
