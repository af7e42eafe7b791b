package io.tenure.core.transfer;

import io.tenure.core.catalog.Inspector;
import io.tenure.core.directory.Directory;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.EraFence;
import io.tenure.core.record.PostFence;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Peek;
import io.tenure.core.wire.StepAnswer;
import io.tenure.core.wire.TransferStep;
import io.tenure.core.work.Memory;
import io.tenure.protocol.Repeats;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.ObjectRef;
import java.util.LinkedHashMap;

/** Takes a step to an object, wherever it is. It begins no move, but ends one that it meets. */
final class Finder {
  private static final int HINT_BYTES = 600;

  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;
  private final Inspector inspector;
  private final long mostHints;

  /** The seats at which objects last answered, if those were not the first asked. */
  private final LinkedHashMap<ObjectRef, Integer> hints = new LinkedHashMap<>();

  Finder(
      Ports ports,
      ConfigView configView,
      ClusterRpc rpc,
      Directory directory,
      Inspector inspector) {
    this.configView = configView;
    this.rpc = rpc;
    this.directory = directory;
    this.inspector = inspector;
    mostHints = Memory.mostNotes(ports.heapBytes(), HINT_BYTES) / 4;
  }

  /** Whether the refusal is certain word that there is no such object, and so no such ticket. */
  static boolean isGone(Refusal refusal) {
    return refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.LOST;
  }

  /**
   * Unless a refusal is the step's own, or {@link #isGone}, the step may have been made.
   *
   * @param near the seat to try first
   */
  Async<StepAnswer> ask(ObjectRef to, int near, TransferStep.Builder step, EraFence fence) {
    return Async.attempt(() -> new Trip(to, step.build(), fence).start(near));
  }

  /** One step on its way. An answer with no {@code step} means that the trail has ended. */
  private final class Trip {
    private final ObjectRef to;
    private final TransferStep step;
    private final EraFence fence;
    private final int table;
    private int near;

    /** A try got no answer, so it may have been made, or be made yet. */
    private boolean unanswered;

    /** A deleted object of that name took posts as late as this one. */
    private boolean mayHaveTakenPost;

    private boolean metTombstone;
    private boolean keysAreLost;

    Trip(ObjectRef to, TransferStep step, EraFence fence) {
      this.to = to;
      this.step = step;
      this.fence = fence;
      table = configView.objectClass(to.getClassName()).getTable();
    }

    Async<StepAnswer> start(int seat) {
      near = seat;
      // The objects of an atomic write were together a moment ago, wherever they once answered.
      boolean wasNear = step.hasDecided() || step.hasVerdict() || step.hasIsSure();
      return follow(wasNear ? near : hints.getOrDefault(to, near), 0)
          .then(first -> first.hasStep() ? Async.of(first) : byDirectory())
          .recover(
              refusal ->
                  mayBeElsewhere(refusal) ? Async.of(ClusterRpc.DONE) : Async.refused(refusal))
          .then(led -> led.hasStep() ? Async.of(led) : bySurvey())
          .map(ClusterAnswer::getStep)
          .recover(refusal -> Async.refused(toCaller(refusal)));
    }

    private Refusal toCaller(Refusal last) {
      if (step.hasUpdate() && unanswered && last.code() != ErrorCode.CONFLICT) {
        return new Refusal(Repeats.afterUnknown(last.failure()));
      }
      // An heir's recall has met the last owner, who stands in the way of nothing but an update.
      Refusal told =
          last.code() == ErrorCode.OWNED && !step.hasUpdate()
              ? Refusals.unavailable(
                  "the object is still in use in a retired cluster, which gave no answer")
              : last;
      return step.hasPost() ? toPoster(told) : told;
    }

    private Refusal toPoster(Refusal last) {
      if (unanswered) {
        return unsure(last);
      }
      if (keysAreLost) {
        return new Refusal(
            ErrorCode.TOO_OLD,
            "the receiver is LOST, and may have taken this post before that; once it is restored or begun anew, post again");
      }
      // A minted id's tombstone is forgotten.
      boolean traceless = !metTombstone && configView.minted(to.getId()).isPresent();
      return (mayHaveTakenPost || traceless) && last.code() == ErrorCode.NOT_FOUND
          ? new Refusal(
              ErrorCode.TOO_OLD,
              "the receiver was deleted, and may have taken this post before that; its history shows whether it did")
          : last;
    }

    private Async<ClusterAnswer> byDirectory() {
      Async<Integer> lead =
          configView.minted(to.getId()).isPresent()
              ? directory.firstHome(table, to.getId())
              : directory
                  .hint(Directory.name(table, to.getId()))
                  .map(
                      entry ->
                          entry.getHintSeat() != 0 ? entry.getHintSeat() : entry.getFirstHome());
      return lead.then(seat -> seat == 0 ? Async.of(ClusterRpc.DONE) : follow(seat, 0));
    }

    /** Only this can show that there is no such object. */
    private Async<ClusterAnswer> bySurvey() {
      hints.remove(to);
      return inspector
          .find(table, to.getId(), Peek.getDefaultInstance())
          .recover(
              refusal -> {
                keysAreLost = refusal.code() == ErrorCode.LOST;
                return Async.refused(refusal);
              })
          .then(
              found ->
                  found
                      .endMove(rpc, seat -> fence.request(table, seat, to.getId()))
                      .then(seat -> follow(seat, 0)))
          .map(
              answer -> {
                if (!answer.hasStep()) {
                  throw Refusals.onItsWay();
                }
                return answer;
              });
    }

    private Async<ClusterAnswer> follow(int seat, long generation) {
      return askAt(seat)
          .then(
              answer -> {
                Head head = answer.getHead();
                long takenThroughMs = PostFence.of(head.getPostsAfterMs()).throughMs();
                mayHaveTakenPost |= takenThroughMs >= Math.max(1, step.getPost().getIssuedAtMs());
                metTombstone |= head.getKind() == Head.Kind.DELETED;
                if (answer.hasStep()) {
                  remember(seat);
                }
                return head.getKind() == Head.Kind.MOVED && head.getGeneration() > generation
                    ? follow(head.getMovedTo(), head.getGeneration())
                    : Async.of(answer);
              });
    }

    /**
     * A retired cluster is asked first while it may have owners: their last saves wait for this.
     */
    private Async<ClusterAnswer> askAt(int seat) {
      ClusterRequest.Builder request = fence.request(table, seat, to.getId()).setStep(step);
      return Async.attempt(
          () ->
              Steps.mayStillOwn(configView, table, seat) && !rpc.seemsDark(seat)
                  ? send(seat, request).recover(first -> askHeir(request, first))
                  : sendToHolder(request));
    }

    /** If the heir meets an owner, the retired cluster had the true record and its word stands. */
    private Async<ClusterAnswer> askHeir(ClusterRequest.Builder request, Refusal ofRetired) {
      return sendToHolder(request)
          .recover(
              ofHeir ->
                  Async.refused(
                      ofHeir.code() == ErrorCode.OWNED && ofRetired.code() != ErrorCode.UNAVAILABLE
                          ? ofRetired
                          : ofHeir));
    }

    private Async<ClusterAnswer> sendToHolder(ClusterRequest.Builder request) {
      ListChain chain = configView.chain(table, request.getSubject());
      return send(ConfigView.holder(ConfigView.current(chain)), request);
    }

    /** Only a try that was not sent, or whose refusal says so, is known not to have been made. */
    private Async<ClusterAnswer> send(int seat, ClusterRequest.Builder request) {
      if (rpc.seemsDark(seat)) {
        return Async.refused(
            Refusals.unavailable(
                "cluster " + configView.seat(seat).getCluster() + " cannot be reached"));
      }
      return rpc.ask(seat, request)
          .recover(
              refusal -> {
                Failure why = refusal.failure();
                unanswered |= why.getCode() == ErrorCode.UNAVAILABLE && !why.getStepNotMade();
                return Async.refused(
                    why.getStepNotMade()
                        ? new Refusal(why.toBuilder().clearStepNotMade().build())
                        : refusal);
              });
    }

    private void remember(int seat) {
      if (seat == near) {
        hints.remove(to);
        return;
      }
      hints.putLast(to, seat);
      if (hints.size() > mostHints) {
        hints.pollFirstEntry();
      }
    }
  }

  /** Unlike the other steps, a post has no ticket that would stop a late copy. */
  private static Refusal unsure(Refusal last) {
    return Refusals.unavailable("a try went unanswered; " + last.failure().getMessage());
  }

  /** A seat that cannot be reached may have only a pointer. */
  private static boolean mayBeElsewhere(Refusal refusal) {
    return switch (refusal.code()) {
      case UNAVAILABLE -> !Tickets.isOpen(refusal);
      case STRANDED -> true;
      default -> false;
    };
  }
}
