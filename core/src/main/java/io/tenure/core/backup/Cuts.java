package io.tenure.core.backup;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.MusterAnswer;
import io.tenure.core.wire.SavedObject;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A primary's side of a backup. A host takes part in one at a time. */
final class Cuts {
  private final Ports ports;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final ServedShards servedShards;
  private final ClusterRpc rpc;
  private final IntSupplier sessions;
  private @Nullable Cut latest;

  Cuts(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      ServedShards servedShards,
      ClusterRpc rpc,
      IntSupplier sessions) {
    this.ports = ports;
    this.work = work;
    this.configView = configView;
    this.servedShards = servedShards;
    this.rpc = rpc;
    this.sessions = sessions;
    rpc.serve(ClusterRequest.KindCase.CUT_PAGE, this::page);
    rpc.serve(ClusterRequest.KindCase.GENERATION_AT_CUT, this::generation);
  }

  Async<MusterAnswer> take(Muster muster) {
    var answer = MusterAnswer.newBuilder().setSessions(sessions.getAsInt());
    Cut own = latest != null && latest.id == muster.getCut() ? latest : null;
    switch (muster.getStep()) {
      case COUNT -> served(muster);
      case PREPARE -> {
        requireIdle();
        served(muster);
      }
      case MARK -> answer.addMarks((own == null ? mark(muster) : own).mark);
      case RESUME -> {
        if (own == null || !muster.getMarksList().contains(own.mark)) {
          throw Cut.changedPrimary();
        }
        return own.resume(served(muster), muster.getVersion());
      }
      case KEEP -> {
        if (own != null) {
          own.keep();
        }
      }
      case END -> {
        if (own != null) {
          own.end("the backup has ended");
        }
      }
      case UNRECOGNIZED -> throw new Refusal(ErrorCode.INVALID, "the step is of a later release");
    }
    return Async.of(answer.build());
  }

  private Cut mark(Muster muster) {
    requireIdle();
    latest =
        new Cut(ports, work, configView.group().configuration(), muster.getCut(), served(muster));
    return latest;
  }

  private void requireIdle() {
    if (latest != null && !latest.isOver()) {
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

  private Cut cut(long id) {
    if (latest == null || latest.id != id) {
      throw Cut.changedPrimary();
    }
    return latest;
  }

  private Async<ClusterAnswer> generation(ServedShard served, ClusterRequest request) {
    long generation =
        cut(request.getGenerationAtCut())
            .of(served)
            .generation(request.getSubject(), request.getId());
    return Async.of(
        ClusterAnswer.newBuilder().setHead(Head.newBuilder().setGeneration(generation)).build());
  }

  private Async<ClusterAnswer> page(ServedShard served, ClusterRequest request) {
    Cut cut = cut(request.getCutPage().getCut());
    return cut.of(served)
        .page(request.getCutPage().getNumber())
        .then(
            page ->
                Async.all(page.images.stream().map(image -> isHere(cut, served, image)).toList())
                    .map(here -> answer(page, here)));
  }

  /** A state that was carried for another seat is the object only if it had yet to arrive. */
  private Async<Boolean> isHere(Cut cut, ServedShard served, ShardCut.Image image) {
    Head head = image.head();
    if (head.getKind() == Head.Kind.HELD) {
      return Async.of(true);
    }
    String id = image.key().id();
    ListChain receiver = Objects.requireNonNull(cut.chains.find(served.table(), head.getMovedTo()));
    if (configView.group().configuration().getEra() != cut.era) {
      throw Cut.broken("objects were given up or restored since the cut");
    }
    // What a seat has lost may have been a later state.
    if (configView.losses().mayHaveTaken(served.table(), head.getMovedTo(), id)) {
      return Async.of(false);
    }
    return rpc.ask(
            ConfigView.holder(ConfigView.current(receiver)),
            ClusterRpc.request(served.table(), head.getMovedTo(), id).setGenerationAtCut(cut.id))
        .map(answer -> answer.getHead().getGeneration() < head.getGeneration());
  }

  private static ClusterAnswer answer(ShardCut.Page page, List<Boolean> here) {
    var answer = CutPage.newBuilder().setLast(page.last);
    for (int i = 0; i < here.size(); i++) {
      ShardCut.Image image = page.images.get(i);
      if (here.get(i)) {
        answer.addObjects(
            SavedObject.newBuilder()
                .setId(image.key().id())
                .setVersion(image.head().getVersion())
                .setState(image.body()));
      }
    }
    return ClusterAnswer.newBuilder().setCutPage(answer).build();
  }
}
