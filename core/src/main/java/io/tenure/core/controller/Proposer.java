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
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Batches the leader's commands and confirmations. None of them outlives its term. */
final class Proposer {
  private static final int MAX_OPEN_BATCHES = 4;
  private static final int MAX_CONFIRMATIONS = 100_000;

  private final Scheduler scheduler;
  private final Identity identity;
  private final Consensus consensus;
  private final Ledgers ledgers;
  private final CommandQueue queue = new CommandQueue();
  private int openBatches;
  private final List<Async<Done>> toConfirm = new ArrayList<>();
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
    if (toConfirm.size() >= MAX_CONFIRMATIONS) {
      return Async.refused(new Refusal(ErrorCode.OVERLOADED, "the controller is overloaded", 200));
    }
    var confirmed = new Async<Done>();
    toConfirm.add(confirmed);
    schedule();
    return confirmed;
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
    if (!toConfirm.isEmpty() && !confirming) {
      List<Async<Done>> round = takeConfirmations();
      confirming = true;
      Async<Done> confirmed = consensus.confirmLeadership();
      confirmed.always(
          () -> {
            confirming = false;
            schedule();
          });
      confirmed.always(() -> round.forEach(confirmed::forwardTo));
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

  private List<Async<Done>> takeConfirmations() {
    List<Async<Done>> taken = List.copyOf(toConfirm);
    toConfirm.clear();
    return taken;
  }

  private void refuseWaiting() {
    Refusal refusal = consensus.notLeading();
    CommandQueue.refuse(queue.takeWhile(any -> true), refusal);
    takeConfirmations().forEach(waiting -> waiting.refuse(refusal));
  }
}
