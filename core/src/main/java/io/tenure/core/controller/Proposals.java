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
import io.tenure.core.rpc.Paced;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/** Batches the leader's commands and confirmations. None of them outlives its term. */
final class Proposals {
  private static final int MAX_OPEN_BATCHES = 4;
  private static final int MAX_CONFIRMATIONS = 100_000;
  private static final int MOST_RETURNED_BYTES = 16 << 10;

  /**
   * In a large cluster, the rest between rounds. Without it each host's report of a failover would
   * be an entry of its own, and more would pass between two pushes than a host can catch up with.
   */
  private static final long PACE_NANOS_PER_HOST = 50_000;

  private static final long MOST_PACE_NANOS = 10_000_000;

  /** The same between confirmations, which are no entries. */
  private static final long CONFIRMING_PACE_NANOS = 4_000_000;

  private final Scheduler scheduler;
  private final Identity identity;
  private final Consensus consensus;
  private final StateMachines machines;
  private final Roster roster;
  private final Upgrade upgrade;
  private final LogPublisher publisher;
  private final CommandQueue queue = new CommandQueue();
  private final Paced rounds;
  private final Paced confirmations;
  private int openBatches;
  private final List<Async<Done>> toConfirm = new ArrayList<>();
  private boolean confirming;

  Proposals(
      Scheduler scheduler,
      Messenger messenger,
      Identity identity,
      Consensus consensus,
      StateMachines machines,
      Roster roster,
      Upgrade upgrade,
      LogPublisher publisher) {
    this.publisher = publisher;
    this.scheduler = scheduler;
    this.identity = identity;
    this.consensus = consensus;
    this.machines = machines;
    this.roster = roster;
    this.upgrade = upgrade;
    rounds = new Paced(scheduler, this::flush);
    confirmations = new Paced(scheduler, this::confirm);
    messenger.serve(ControlSubmit.class, Scope.CLUSTER, this::serve);
    consensus.onLeadership(this::refuseWaiting);
  }

  Async<ByteString> submit(ControlCommand command) {
    if (upgrade.holdsBack(command)) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, upgrade.obstacle(), 1_000));
    }
    rounds.request();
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
    confirmations.request();
    return confirmed;
  }

  private Async<ControlResults> serve(Peer from, ControlSubmit submit) {
    if (consensus.leadingTerm() == 0 || submit.getEra() != identity.era()) {
      throw consensus.notLeading();
    }
    return Async.each(submit.getCommandsList(), this::submit)
        .map(
            results ->
                ControlResults.newBuilder()
                    .addAllResults(results)
                    .setPosition(machines.position())
                    .addAllEntries(fewEntriesAfter(submit.getApplied()))
                    .build());
  }

  /** With these the sender need not wait for the next push. */
  private List<ControlEntry> fewEntriesAfter(long index) {
    if (index != 0 && machines.recent().reachBackTo(index)) {
      List<ControlEntry> entries = machines.recent().after(index);
      if (entries.stream().mapToInt(ControlEntry::getSerializedSize).sum() <= MOST_RETURNED_BYTES) {
        return entries;
      }
    }
    publisher.hurry();
    return List.of();
  }

  private void flush() {
    while (!queue.isEmpty() && openBatches < MAX_OPEN_BATCHES) {
      replicate(queue.takeBatch());
    }
  }

  private void confirm() {
    if (!toConfirm.isEmpty() && !confirming) {
      List<Async<Done>> round = takeConfirmations();
      confirming = true;
      confirmations.rest(restNanos(CONFIRMING_PACE_NANOS));
      Async<Done> confirmed = consensus.confirmLeadership();
      confirmed.always(
          () -> {
            confirming = false;
            confirmations.request();
          });
      confirmed.always(() -> round.forEach(confirmed::forwardTo));
    }
  }

  private void replicate(List<Pending> batch) {
    openBatches++;
    rounds.rest(restNanos(MOST_PACE_NANOS));
    Async<List<ByteString>> committed =
        consensus.replicate(
            ControlBatch.newBuilder().addAllCommands(CommandQueue.commands(batch)).build());
    committed.always(
        () -> {
          openBatches--;
          rounds.request();
        });
    committed.whenDone(
        results -> CommandQueue.complete(batch, results),
        refusal -> CommandQueue.refuse(batch, refusal));
  }

  private long restNanos(long most) {
    int hosts = roster.hosts().size();
    return hosts < Silences.LARGE_CLUSTER ? 0 : Math.min(hosts * PACE_NANOS_PER_HOST, most);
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
