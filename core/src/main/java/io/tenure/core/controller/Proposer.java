package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.CommandQueue.Pending;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches the leader's commands and confirmations. None of them outlives its term. */
final class Proposer {
  private static final int MAX_OPEN_BATCHES = 4;

  private final Scheduler scheduler;
  private final Identity identity;
  private final Consensus consensus;
  private final Ledgers ledgers;
  private final CommandQueue queue = new CommandQueue();
  private int openBatches;
  private @Nullable Async<Done> nextConfirmation;
  private boolean confirming;
  private boolean scheduled;

  Proposer(
      Scheduler scheduler,
      Messenger messenger,
      Identity identity,
      Consensus consensus,
      Ledgers ledgers) {
    this.scheduler = scheduler;
    this.identity = identity;
    this.consensus = consensus;
    this.ledgers = ledgers;
    messenger.serve(ControlSubmit.class, Scope.CLUSTER, this::serve);
    consensus.onLeadership(this::refuseWaiting);
  }

  Async<ByteString> submit(ControlCommand command) {
    schedule();
    return queue.add(command, scheduler.nowNanos());
  }

  Async<Done> confirmLeadership() {
    if (consensus.leadingTerm() == 0) {
      return Async.refused(consensus.notLeading());
    }
    if (nextConfirmation == null) {
      nextConfirmation = new Async<>();
      schedule();
    }
    // Each caller has its own, since a shared result would run its listeners as one deep chain.
    var own = new Async<Done>();
    nextConfirmation.forwardTo(own);
    return own;
  }

  private Async<ControlResults> serve(Peer from, ControlSubmit submit) {
    if (consensus.leadingTerm() == 0 || submit.getEra() != identity.era()) {
      throw consensus.notLeading();
    }
    return Async.all(submit.getCommandsList().stream().map(this::submit).toList())
        .map(
            results ->
                ControlResults.newBuilder()
                    .addAllResults(results)
                    .setPosition(ledgers.position())
                    .build());
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      scheduler.soon(this::flush);
    }
  }

  private void flush() {
    scheduled = false;
    while (!queue.isEmpty() && openBatches < MAX_OPEN_BATCHES) {
      replicate(queue.takeBatch());
    }
    Async<Done> round = nextConfirmation;
    if (round != null && !confirming) {
      nextConfirmation = null;
      confirming = true;
      Async<Done> confirmed = consensus.confirmLeadership();
      confirmed.always(
          () -> {
            confirming = false;
            schedule();
          });
      confirmed.forwardTo(round);
    }
  }

  private void replicate(List<Pending> batch) {
    openBatches++;
    Async<List<ByteString>> committed =
        consensus.replicate(
            ControlBatch.newBuilder().addAllCommands(CommandQueue.commands(batch)).build());
    committed.always(
        () -> {
          openBatches--;
          schedule();
        });
    committed.whenDone(
        results -> CommandQueue.complete(batch, results),
        refusal -> CommandQueue.refuse(batch, refusal));
  }

  private void refuseWaiting() {
    Async<Done> round = nextConfirmation;
    nextConfirmation = null;
    CommandQueue.refuse(queue.takeWhile(any -> true), consensus.notLeading());
    if (round != null) {
      round.refuse(consensus.notLeading());
    }
  }
}
