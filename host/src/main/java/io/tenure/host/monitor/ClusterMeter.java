package io.tenure.host.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.Node;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterLoad;
import io.tenure.core.wire.ClusterLoadRequest;
import io.tenure.core.wire.HostLoad;
import io.tenure.core.wire.HostLoadRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;

/**
 * Measures this cluster's load when asked. The controller's leader polls the hosts, since it alone
 * has a connection to each already.
 */
final class ClusterMeter {
  /** A little under the console's pace, so that one viewer never sees a round twice. */
  static final Duration FRESH = Duration.ofMillis(1_500);

  static final long LEADER_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long HOST_NANOS = MILLISECONDS.toNanos(500);
  private static final long FORGET_NANOS = SECONDS.toNanos(15);

  /** A large cluster is polled in slices, so that its leader's own calls wait behind few. */
  private static final int SLICE = 32;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(10);

  private final Node node;
  private final Scheduler scheduler;
  private final Shared<ClusterLoad> rounds;
  private LoadRound last = LoadRound.none();
  private Scheduler.Timer forget = () -> {};

  ClusterMeter(Node node, Meters meters) {
    this.node = node;
    scheduler = node.ports().scheduler();
    rounds = new Shared<>(scheduler::nowNanos, FRESH, this::poll);
    var own = HostLoad.newBuilder().setIncarnation(node.ports().self().incarnation());
    Messenger messenger = node.messenger();
    messenger.serve(
        HostLoadRequest.class,
        Messenger.Scope.CLUSTER,
        (_, _) ->
            meters
                .read()
                .map(
                    now ->
                        own.clone()
                            .setCounts(now.calls().counts())
                            .addAllClasses(now.classes())
                            .build()));
    messenger.serve(ClusterLoadRequest.class, Messenger.Scope.GROUP, (_, asked) -> answer(asked));
  }

  private Async<ClusterLoad> answer(ClusterLoadRequest request) {
    if (node.controller().leading()) {
      return rounds.get();
    }
    Address leader = node.controller().leader();
    if (leader == null || request.getForwarded()) {
      throw new Refusal(ErrorCode.UNAVAILABLE, "its controller has no leader");
    }
    var forwarded = ClusterLoadRequest.newBuilder().setForwarded(true).build();
    return node.messenger().call(leader, forwarded, ClusterLoad.class, LEADER_NANOS);
  }

  private Async<ClusterLoad> poll() {
    LoadRound round = last.next(scheduler.nowNanos());
    last = round;
    forget.cancel();
    forget = scheduler.after(FORGET_NANOS, () -> last = LoadRound.none());
    var answers = new ArrayList<Async<Done>>();
    for (Roster.Host host : node.roster().hosts()) {
      if (host.up()) {
        answers.add(
            Delays.after(scheduler, answers.size() / SLICE * SLICE_NANOS)
                .then(_ -> ask(host, round))
                .recover(silent -> Async.DONE));
      }
    }
    return Async.all(answers).map(_ -> forAllShards(round.result()));
  }

  private ClusterLoad forAllShards(ClusterLoad load) {
    ClusterLoad.Builder whole = load.toBuilder().clearClasses();
    int shards = node.controller().shardCount();
    load.getClassesList().forEach(each -> whole.addClasses(ClassCounter.scaled(each, shards)));
    return whole.build();
  }

  private Async<Done> ask(Roster.Host host, LoadRound round) {
    return node.messenger()
        .call(
            host.peer().address(), HostLoadRequest.getDefaultInstance(), HostLoad.class, HOST_NANOS)
        .map(
            load -> {
              round.add(load);
              return Done.DONE;
            });
  }
}
