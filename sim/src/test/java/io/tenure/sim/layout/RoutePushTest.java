package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static io.tenure.sim.layout.Rig.CLASS;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients are told of new primaries, and need not find them out. */
class RoutePushTest {
  private final Rig rig = Rig.of(8, 4, 16, BY_RACK).populate(64, 10).settle();
  private final SimClient client = rig.group.client("use");
  private final List<Holding> held = rig.holdAll(client);

  @Test
  void noCallGoesAstrayAfterAPlannedMove() {
    rig.ask(layout -> layout.drain("h8"));
    rig.settle();
    var forwarded = new int[1];
    rig.world
        .network()
        .watch(flight -> forwarded[0] += flight.body() instanceof ForwardedCall ? 1 : 0);

    held.forEach(each -> rig.world.await(client.write(each, "x")));

    assertThat(forwarded[0]).isZero();
  }

  @Test
  void aCallThatIsBackingOffMovesAsSoonAsItsShardDoes() {
    Machine<Node> killed = follower();
    var late = rig.world.network().hold(flight -> flight.body() instanceof ControlPush);
    var voting = rig.world.network().hold(flight -> flight.body() instanceof RaftEnvelope);
    killed.kill();
    List<? extends Async<?>> writes = held.stream().map(each -> client.write(each, "x")).toList();
    rig.world.runFor(ofMillis(600));
    assertThat(writes).anyMatch(write -> !write.isDone());
    late.heal();
    voting.heal();

    assertDoneSoonAfterItsShardsLeave(killed, writes, ofMillis(50));
  }

  /** The largest states fill a connection's window, so that some are not even sent. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100_000, 1_000_000})
  void callsInFlightToASilentHostMoveAsSoonAsItsShardsDo(int bytes) {
    Machine<Node> silent = follower();
    String state = "x".repeat(bytes);

    silent.pause();
    List<? extends Async<?>> writes =
        IntStream.range(0, held.size())
            .filter(object -> leads(silent, rig.shardOf(object)))
            .mapToObj(object -> client.write(held.get(object), state))
            .toList();
    // Only a host that waits for it notices.
    var all = new ArrayList<Async<?>>(writes);
    held.stream()
        .filter(each -> !leads(silent, Ids.shard(Ids.hash(each.id()), 16)))
        .forEach(each -> all.add(client.write(each, "x")));
    assertThat(writes).hasSizeGreaterThan(5);
    assertDoneSoonAfterItsShardsLeave(silent, all, ofMillis(50 + bytes / 5_000));
  }

  @Test
  void aHostThatHearsOfItsShardAfterTheClientPassesNoCallBack() {
    var late = rig.world.network().hold(flight -> flight.body() instanceof ControlPush);
    var forwarded = new int[1];
    rig.world
        .network()
        .watch(flight -> forwarded[0] += flight.body() instanceof ForwardedCall ? 1 : 0);
    String leadersRack =
        rig.hosts().stream()
            .filter(host -> host.get().controller().leading())
            .map(host -> rig.group.tags(host).get("rack"))
            .findFirst()
            .orElseThrow();

    rig.rack(leadersRack.equals("r4") ? "r3" : "r4").forEach(Machine::pause);
    List<? extends Async<?>> writes = held.stream().map(each -> client.write(each, "x")).toList();
    rig.world.runFor(ofMillis(300));
    late.heal();

    writes.forEach(rig.world::await);
    assertThat(forwarded[0]).isZero();
  }

  @Test
  void callsThatGoRoundTheirPrimaryLeaveASilentHostAsSoonAsItsShardsDo() {
    Machine<Node> silent = follower();
    Machine<Node> primary = rig.hosts().getFirst();
    var games = new LinkedHashMap<SimClient, Holding>();
    for (int name = 0; games.size() < 40; name++) {
      if (leads(primary, Ids.shard(Ids.hash("far" + name), 16))) {
        SimClient game = rig.group.client("use");
        games.put(game, rig.world.await(game.activate(CLASS, "far" + name, Claim.FAIL.orCreate())));
      }
    }
    games
        .keySet()
        .forEach(game -> rig.world.network().cut(List.of(game.machine()), List.of(primary)));
    var writes = new ArrayList<Async<?>>();
    games.forEach((game, object) -> writes.add(game.write(object, "x")));
    writes.forEach(rig.world::await);

    silent.pause();
    games.forEach((game, object) -> writes.add(game.write(object, "y")));
    held.forEach(each -> writes.add(client.write(each, "x")));

    assertDoneSoonAfterItsShardsLeave(silent, writes, ofMillis(50));
  }

  @Test
  void aNewPrimaryRefusesNoCallWhileItCommitsWhatTheLastOneLeft() {
    Machine<Node> silent = follower();
    int object =
        IntStream.range(0, held.size())
            .filter(each -> leads(silent, rig.shardOf(each)))
            .findFirst()
            .orElseThrow();
    var hold =
        Hold.newBuilder()
            .setClassName(CLASS)
            .setId(rig.id(object))
            .setSession(rig.world.await(client.session()))
            .setEpoch(held.get(object).epoch());
    rig.hosts().forEach(host -> host.disk().latency(ofMillis(10)));
    rig.world.runFor(ofSeconds(1));
    held.forEach(each -> client.write(each, "x"));
    rig.world.runFor(ofMillis(5));
    silent.pause();

    var reads = new ArrayList<Async<Response>>();
    for (int millis = 0; millis < 600; millis++) {
      String next = Terms.latest(rig.shards().get(rig.shardOf(object))).getMembers(0).getHost();
      if (!next.equals(silent.name())) {
        var read = Request.newBuilder().setRead(hold);
        reads.add(client.raw(rig.host(next), read.setRoutesPosition(position())));
      }
      rig.world.runFor(ofMillis(1));
    }

    assertThat(rig.world.await(Async.all(reads))).isNotEmpty().noneMatch(Response::hasFailure);
  }

  private long position() {
    return rig.group.node("use").controller().position();
  }

  private boolean leads(Machine<Node> host, int shard) {
    return rig.shards().get(shard).getOpen().getMembers(0).getHost().equals(host.name());
  }

  private Machine<Node> follower() {
    return rig.hosts().reversed().stream()
        .filter(host -> !host.get().controller().leading())
        .findFirst()
        .orElseThrow();
  }

  private void assertDoneSoonAfterItsShardsLeave(
      Machine<Node> lost, List<? extends Async<?>> writes, Duration soon) {
    rig.world.runUntil(
        ofSeconds(5),
        () ->
            rig.shards().stream()
                .flatMap(shard -> shard.getOpen().getMembersList().stream())
                .noneMatch(member -> member.getHost().equals(lost.name())));
    rig.world.runFor(soon);

    assertThat(writes).allMatch(Async::isDone);
    writes.forEach(rig.world::await);
    rig.group.check();
  }
}
