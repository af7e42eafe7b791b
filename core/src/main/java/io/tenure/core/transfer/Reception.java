package io.tenure.core.transfer;

import io.tenure.core.port.Release;
import io.tenure.core.record.ClosableSessions;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.Stamps;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Stamp;
import io.tenure.core.wire.StepAnswer;
import io.tenure.core.wire.TransferStep;
import io.tenure.core.work.Memory;
import io.tenure.protocol.wire.Empty;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Makes the steps that other objects and callers send to the objects of this host. */
record Reception(
    ConfigView configView,
    ClosableSessions sessions,
    Steps steps,
    Courier courier,
    Saves saves,
    Mail mail,
    Tickets tickets,
    Updates updates) {
  /** If the record does not hold the object, the answer has only its head. */
  Async<ClusterAnswer> receive(ServedShard served, ClusterRequest request) {
    var fence = EraFence.of(configView, request);
    var place = new Place(served, request.getSubject(), request.getId());
    TransferStep step = request.getStep();
    if (step.hasPrepare()) {
      return sessions
          .catchUp(step.getPrepare().getPart().getWrite().getHold().getSession())
          .then(_ -> saves.prepare(served, step.getPrepare(), fence))
          .map(_ -> ClusterRpc.DONE);
    }
    if (step.hasLook()) {
      return courier.patiently(place, () -> look(place, fence));
    }
    if (step.hasUpdate() || step.hasPost()) {
      return makeOrDeny(place, fence, step);
    }
    // A part that says it is not sure must not hear otherwise, later, from a decider that was lost.
    return (step.hasIsSure() ? served.pin(configView.version()) : Async.DONE)
        .then(_ -> steps.make(place, fence, draft -> answer(draft, step)));
  }

  /**
   * These have no ticket that would make a second try harmless, so their sender must know whether a
   * refusal came before the step or after it.
   */
  private Async<ClusterAnswer> makeOrDeny(Place place, EraFence fence, TransferStep step) {
    var made = new AtomicBoolean();
    Function<Draft, ClusterAnswer> noting =
        draft -> {
          ClusterAnswer answer = answer(draft, step);
          made.compareAndSet(false, answer.hasStep());
          return answer;
        };
    return courier
        .patiently(place, () -> steps.make(place, fence, noting))
        .recover(
            refusal ->
                Async.refused(
                    made.get() || !configView.groupRuns(Release.V0_5_1)
                        ? refusal
                        : new Refusal(refusal.failure().toBuilder().setStepNotMade(true).build())));
  }

  /**
   * What it has seen is confirmed after its turn, so that the owner does not wait for a standby. A
   * dark one keeps it waiting for seconds, so it then takes none of the room of reads.
   */
  private Async<ClusterAnswer> look(Place place, EraFence fence) {
    TransferStep look = TransferStep.newBuilder().setLook(Empty.getDefaultInstance()).build();
    var answered = new Async<ClusterAnswer>();
    steps
        .enter(
            place,
            record -> {
              fence.check();
              boolean hasStandbys = record.list().getMembersCount() > 1;
              record.permit(hasStandbys ? Memory.Use.AWAITING_STANDBY : Memory.Use.SHOWING);
              var draft = new Draft(record);
              record.countStateUntil(answered);
              ClusterAnswer seen = answer(draft, look);
              Async<Done> current = draft.isHeld() ? record.confirm() : place.served().confirm();
              return Async.of(current.map(_ -> seen));
            })
        .then(confirmed -> confirmed)
        .forwardTo(answered);
    return answered;
  }

  private ClusterAnswer answer(Draft draft, TransferStep step) {
    if (!draft.isHeld()) {
      return ClusterAnswer.newBuilder().setHead(draft.record.head()).build();
    }
    var answer = StepAnswer.newBuilder();
    switch (step.getKindCase()) {
      case VERDICT ->
          answer
              .setYes(tickets.verdict(draft, step.getVerdict()))
              .setVersion(draft.record.head().getVersion());
      case IS_SURE -> answer.setYes(Tickets.isSure(draft, step.getIsSure()));
      case DECIDED ->
          Tickets.hear(draft, step.getDecided().getTicket(), step.getDecided().getAllSure());
      case BOOK -> {
        draft.requireOpen(configView);
        answer.setTicket(mail.book(draft, step.getBook()));
      }
      case DELIVER -> Mail.deliver(draft, step.getDeliver());
      case CHECK -> answer.setYes(Mail.mayUse(draft, step.getCheck()));
      case POST -> {
        long nowMs = mail.ports().scheduler().wallMillis();
        answer.setPosted(Posts.take(configView, draft, step.getPost(), mail.newId(), nowMs));
      }
      case UPDATE -> answer.setUpdated(updates.make(draft, step.getUpdate()));
      case LOOK -> {
        Tickets.requireSettled(draft);
        Stamp stamp = Stamps.of(draft.record.head());
        answer.setContents(
            draft.contents().toBuilder()
                .setChangedAtMs(stamp.getTimeMs())
                .setWriter(stamp.getWriter())
                .setTag(configView.groupRuns(Release.V0_5) ? updates.tag(draft).text() : ""));
      }
      case PREPARE, KIND_NOT_SET -> throw Refusals.unavailable("this host does not know the step");
    }
    if (!onlyAsks(step)) {
      draft.noteAcknowledged();
    }
    return ClusterAnswer.newBuilder().setStep(answer).build();
  }

  private static boolean onlyAsks(TransferStep step) {
    return step.hasLook() || step.hasVerdict() || step.hasIsSure() || step.hasCheck();
  }
}
