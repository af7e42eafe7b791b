package io.tenure.core.transfer;

import com.google.protobuf.ByteString;
import io.tenure.core.config.change.Closing;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Written;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Saves several objects all or none, from the primary of the first. The others are prepared side by
 * side, and the first one's write then decides. Each attempt has a ticket of its own, so one that
 * fails before then has changed nothing and may be made again. The answer waits until all have
 * applied the write, since they would undo it if the first were lost.
 */
final class AtomicWrites {
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Mail mail;
  private final Tickets tickets;
  private final Saves saves;

  /** A repeat joins the attempt that is under way, whose prepared parts would only turn it away. */
  private final Map<List<Part>, Async<Written>> underWay = new HashMap<>();

  AtomicWrites(ConfigView configView, ClusterRpc rpc, Mail mail, Tickets tickets, Saves saves) {
    this.configView = configView;
    this.rpc = rpc;
    this.mail = mail;
    this.tickets = tickets;
    this.saves = saves;
  }

  Async<Written> write(ServedShard served, List<Part> parts) {
    Async<Written> attempt = underWay.get(parts);
    if (attempt == null) {
      attempt = attempt(served, parts);
      underWay.put(parts, attempt);
      attempt.always(() -> underWay.remove(parts));
    }
    return attempt;
  }

  private Async<Written> attempt(ServedShard served, List<Part> parts) {
    var fence = EraFence.begin(configView);
    requireOneSurvive(parts);
    Part first = parts.getFirst();
    ByteString digest = Digests.of(parts);
    DecidedWrite decision =
        DecidedWrite.newBuilder()
            .setTicket(mail.newId())
            .addAllOthers(parts.stream().skip(1).map(Requests::nameOf).toList())
            .setAllSure(parts.size() == 2)
            .build();
    Supplier<Async<Written>> decide = () -> saves.write(served, first, digest, decision, fence);
    return tickets
        .whileUndecided(
            decision.getTicket(),
            () ->
                saves
                    .hasDecided(served, first, digest)
                    .then(
                        repeat ->
                            repeat
                                ? confirm(served, first, digest, fence)
                                : prepareOthers(parts, decision, fence).then(_ -> decide.get())))
        .then(
            written ->
                saves
                    .awaitApplied(served, first.getWrite().getHold(), decision.getTicket())
                    .map(_ -> written));
  }

  /** The decider is past this version for good, so the write can only be taken for its repeat. */
  private Async<Written> confirm(
      ServedShard served, Part first, ByteString digest, EraFence fence) {
    return saves.write(served, first, digest, null, fence);
  }

  private Async<?> prepareOthers(List<Part> parts, DecidedWrite decision, EraFence fence) {
    parts.forEach(part -> Closing.requireOpen(classOf(part)));
    // All parts have them or none: one without would undo what the others apply.
    boolean withSiblings = parts.size() > 2 && configView.groupRuns(Release.V0_5);
    var prepared = new ArrayList<Async<ClusterAnswer>>();
    for (int i = 1; i < parts.size(); i++) {
      int index = i;
      Hold hold = parts.get(i).getWrite().getHold();
      int seat = Ids.seatOf(hold.getSession());
      var step =
          TransferStep.Prepare.newBuilder()
              .setPart(parts.get(i))
              .setTicket(decision.getTicket())
              .setDecider(Requests.nameOf(parts.getFirst()));
      if (withSiblings) {
        var others = new ArrayList<>(decision.getOthersList());
        others.remove(i - 1);
        step.getSiblingsBuilder()
            .addAllObjects(others)
            .setEra(fence.era())
            .setDeciderVersion(parts.getFirst().getWrite().getVersion());
      }
      ClusterRequest.Builder request =
          fence
              .request(classOf(parts.get(i)).getTable(), seat, hold.getId())
              .setStep(TransferStep.newBuilder().setPrepare(step));
      prepared.add(
          rpc.ask(seat, request).recover(refusal -> Async.refused(about(hold, index, refusal))));
    }
    return Async.all(prepared);
  }

  private static Refusal about(Hold hold, int index, Refusal refusal) {
    return new Refusal(
        refusal.failure().toBuilder()
            .setPart(index)
            .setMessage(hold.getClassName() + "/" + hold.getId() + ": " + refusal.reason())
            .build());
  }

  /** Otherwise an object that outlives its cluster could wait for one that is stranded there. */
  private void requireOneSurvive(List<Part> parts) {
    if (parts.stream().map(part -> classOf(part).getSurvivesCluster()).distinct().count() > 1) {
      throw new Refusal(
          ErrorCode.INVALID,
          "the classes of an atomic write must have the same survive; send a letter instead");
    }
  }

  private ObjectClass classOf(Part part) {
    return configView.objectClass(part.getWrite().getHold().getClassName());
  }
}
