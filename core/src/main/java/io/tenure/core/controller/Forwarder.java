package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.CommandQueue.Pending;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Paced;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlResults;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes this host's commands to the leader, a batch at a time, and through a failover. */
final class Forwarder {
  private static final long CALL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** An urgent push comes sooner, even in the largest cluster. */
  private static final long PUSH_OVERDUE_NANOS = Duration.ofMillis(20).toNanos();

  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Identity identity;
  private final LeaderLink link;
  private final StateMachines machines;
  private final Paced flushes;
  private final CommandQueue queue = new CommandQueue();
  private @Nullable Async<ControlResults> open;
  private Scheduler.@Nullable Timer retry;
  private boolean awaitsPush;
  private boolean wantsEntries;

  Forwarder(
      Scheduler scheduler,
      Messenger messenger,
      Identity identity,
      LeaderLink link,
      StateMachines machines) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.identity = identity;
    this.link = link;
    this.machines = machines;
    flushes = new Paced(scheduler, this::flush);
    link.onChange(
        () -> {
          if (open != null) {
            open.refuse(noLeader());
          }
          flushes.request();
        });
  }

  Async<ByteString> submit(ControlCommand command) {
    flushes.request();
    return queue.add(command, scheduler.nowNanos());
  }

  /**
   * The position may be of a command that the leader pushes lazily. So if it does not come, this
   * host sends a batch, with no commands if need be, whose answer brings it.
   */
  void askIfOverdue(long position) {
    if (!awaitsPush && position > machines.position()) {
      awaitsPush = true;
      scheduler.after(
          PUSH_OVERDUE_NANOS,
          () -> {
            awaitsPush = false;
            wantsEntries |= position > machines.position();
            flushes.request();
          });
    }
  }

  private void retryLater() {
    if (retry != null) {
      retry.cancel();
    }
    retry = scheduler.after(RETRY_NANOS, flushes::request);
  }

  private void flush() {
    long now = scheduler.nowNanos();
    List<Pending> expired =
        queue.takeWhile(next -> now - next.sinceNanos() > Timings.COMMAND_PATIENCE_NANOS);
    if (!expired.isEmpty()) {
      CommandQueue.refuse(expired, noLeader());
    }
    if ((queue.isEmpty() && !wantsEntries) || open != null) {
      return;
    }
    Address leader = link.leader();
    if (leader == null) {
      retryLater();
    } else {
      send(leader, queue.takeBatch());
    }
  }

  private void send(Address leader, List<Pending> batch) {
    wantsEntries = false;
    var submit =
        ControlSubmit.newBuilder()
            .setEra(identity.era())
            .setApplied(machines.index())
            .addAllCommands(CommandQueue.commands(batch));
    Async<ControlResults> call =
        messenger.call(leader, submit.build(), ControlResults.class, CALL_NANOS);
    open = call;
    call.whenDone(
        results -> {
          open = null;
          flushes.request();
          if (identity.era() == submit.getEra()) {
            results.getEntriesList().forEach(machines::apply);
          }
          machines
              .catchUp(results.getPosition())
              .whenDone(
                  done -> CommandQueue.complete(batch, results.getResultsList()),
                  refusal -> CommandQueue.refuse(batch, refusal));
        },
        refusal -> {
          open = null;
          queue.putBack(batch);
          retryLater();
        });
  }

  private static Refusal noLeader() {
    return new Refusal(ErrorCode.UNKNOWN, "the cluster's controller does not answer", 200);
  }
}
