package io.tenure.core.controller;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Countersign;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.VoterView;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.util.function.Supplier;

/**
 * Hosts that are cut off with every copy of a shard may be declared lost, and the shard given up.
 * They hear nothing of it, and their clocks may have stood still. So an owner's call succeeds only
 * once a majority of the voters, asked after it came, has said that this host was not declared
 * lost. That needs no leader, and all calls that come together share one round.
 */
public final class Countersigns {
  /** A host rests so long for each in its cluster, which bounds what the voters must answer. */
  private static final long REST_PER_HOST_NANOS = MICROSECONDS.toNanos(100);

  private static final long LEAST_REST_NANOS = MILLISECONDS.toNanos(2);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final Controller controller;
  private final Roster roster;
  private final Paced rounds;
  private Async<Done> next = new Async<>();
  private long signedNanos;
  private boolean lastSigned;

  public Countersigns(
      Scheduler scheduler, Messenger messenger, Controller controller, Roster roster) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.roster = roster;
    rounds = new Paced(scheduler, this::beginRound);
    signedNanos = scheduler.nowNanos() - Timings.OWNER_PATIENCE_NANOS;
    messenger.serve(
        CountersignRequest.class, Messenger.Scope.CLUSTER, (from, _) -> Async.of(sign(from)));
  }

  /**
   * The voters are asked beside the call, or {@link #asksFirst before it}.
   *
   * @param unsigned the answer to a call that succeeded, but was not countersigned
   */
  public <T> Async<T> with(ErrorCode unsigned, Supplier<Async<T>> call) {
    Async<Done> signed = signature();
    if (asksFirst()) {
      return signed.then(_ -> call.get());
    }
    return call.get()
        .then(
            result ->
                signed.handle(
                    _ -> Async.of(result),
                    refusal -> Async.refused(new Refusal(unsigned, refusal.reason()))));
  }

  /**
   * Completes once a round that begins after this call is signed. Its callers all get one object.
   */
  public Async<Done> signature() {
    rounds.request();
    return next;
  }

  /**
   * Asking first makes a refusal leave no doubt, so it is done unless the voters have just
   * answered. Among hosts short of CPU it may add seconds to the call, and no answer is ever that
   * fresh. There it is enough that they signed the last round.
   */
  public boolean asksFirst() {
    return scheduler.nowNanos() - signedNanos >= Timings.OWNER_PATIENCE_NANOS
        && (!lastSigned || controller.graceNanos() == 0);
  }

  private void beginRound() {
    Async<Done> round = next;
    next = new Async<>();
    rounds.rest(Math.max(LEAST_REST_NANOS, REST_PER_HOST_NANOS * roster.hosts().size()));
    ask(round, scheduler.nowNanos());
  }

  /**
   * Voters disagree for a moment when one is replaced or restarts. They are then asked again
   * without waiting for the rest, since a silent one would use up all the time.
   */
  private void ask(Async<Done> round, long beganNanos) {
    Runnable signed =
        () -> {
          signedNanos = scheduler.nowNanos();
          lastSigned = true;
          round.complete(Done.DONE);
        };
    var again = new Async<Done>();
    again.always(() -> scheduler.after(RETRY_NANOS, () -> askUnlessDone(round, beganNanos)));
    Runnable againIfInTime =
        () -> {
          long patience = Timings.OWNER_PATIENCE_NANOS + controller.graceNanos();
          if (!round.isDone() && scheduler.nowNanos() - beganNanos < patience) {
            again.complete(Done.DONE);
          }
        };
    controller
        .electorate()
        .poll(
            CountersignRequest.getDefaultInstance(),
            Countersign.class,
            Countersign::getView,
            majority -> signed.run(),
            againIfInTime)
        .always(
            () -> {
              againIfInTime.run();
              if (!round.isDone() && !again.isDone()) {
                lastSigned = false;
                round.refuse(
                    unavailable("most of the controller's voters do not vouch for this host"));
              }
            });
  }

  private void askUnlessDone(Async<Done> round, long beganNanos) {
    if (!round.isDone()) {
      ask(round, beganNanos);
    }
  }

  private Countersign sign(Peer from) {
    VoterView view = controller.electorate().view();
    Roster.Host host = roster.host(from.name());
    if (view == null
        || host == null
        || host.peer().incarnation() != from.incarnation()
        || mayHaveBeenLost(from.name())) {
      throw unavailable("this host is no voter, or does not have " + from + " on its roster");
    }
    return Countersign.newBuilder().setView(view).build();
  }

  private boolean mayHaveBeenLost(String name) {
    return controller.electorate().unapplied().stream()
        .filter(command -> command.getMachine().equals(RosterMachine.NAME))
        .map(command -> Formats.parse(RosterCommand.parser(), command.getBody()))
        .anyMatch(command -> command.getLose().getNamesList().contains(name));
  }

  private static Refusal unavailable(String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, why);
  }
}
