package io.tenure.sim.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.controller.Roster;
import io.tenure.core.layout.LayoutStatus.FaultyPath;
import io.tenure.core.layout.StopCheck;
import io.tenure.core.port.Network;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.PaddedProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Paths that drop only large packets, or that no work takes until it is needed. */
class BrokenPathTest {
  private static final String STATE = "sword ".repeat(500);

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;
  private List<Holding> held;

  @Test
  void statesGoAroundAPathThatDropsLargePacketsAndStatusNamesItUntilItIsMended() {
    start(3);
    List<Machine<Node>> ends = followers();

    world.network().narrow(ends.subList(0, 1), ends.subList(1, 2));

    assertSaves(20, ofSeconds(4));
    assertSaves(5, ofMillis(100));
    assertThat(brokenPaths("a"))
        .singleElement()
        .matches(path -> path.drops().equals("large") && leader().name().equals(path.via()))
        .matches(path -> List.of(path.from(), path.to()).containsAll(names(ends)));
    world.network().heal();
    assertSaves(5, ofMillis(100));
    assertThat(brokenPaths("a")).isEmpty();
    group.check("a");
  }

  @Test
  void aHostWhosePortDropsLargePacketsStaysAsideUntilItIsMended() {
    start(6);
    Machine<Node> sick = spares().getFirst();
    var others = new ArrayList<>(group.hosts());
    others.remove(sick);

    world.network().narrow(List.of(sick), others);

    assertSaves(5, ofSeconds(5));
    assertSaves(60, ofMillis(100));
    assertThat(world.probe("shard_host_proved_well")).isZero();
    world.network().heal();
    world.runFor(ofSeconds(20));
    assertThat(leader().get().shards().health().verdict(sick.name())).isNull();
    group.check("a");
  }

  @Test
  void aHostThatCanPassNoStateOnSendsItsCallersElsewhere() {
    start(4);
    Machine<Node> sick = spares().getFirst();
    world.network().narrow(List.of(sick), group.hosts().stream().filter(this::votes).toList());
    assertSaves(10, ofSeconds(5));

    List<Async<Response>> looks =
        held.stream()
            .map(each -> Requests.name("inventory", each.grant().getId()))
            .map(name -> game.raw(sick, Request.newBuilder().setLook(name)))
            .toList();
    world.runFor(ofSeconds(4));

    assertThat(looks).allMatch(Async::isDone);
    assertThat(sick.get().controller().isCutOff()).isTrue();
    world.network().heal();
    world.runFor(ofSeconds(20));
    assertThat(sick.get().controller().isCutOff()).isFalse();
  }

  @Test
  void anIdleLeaderThatGetsNoLargePacketToAVoterGivesWayOnce() {
    start(3);
    long elections = world.probe("controller_elected");
    List<Machine<Node>> followers = followers();

    world.network().narrow(List.of(leader()), followers.subList(0, 1));
    world.runFor(ofSeconds(60));

    assertThat(leader()).isEqualTo(followers.getLast());
    assertThat(world.probe("controller_elected")).isEqualTo(elections + 1);
    assertSaves(5, ofSeconds(3));
  }

  @Test
  void aHostThatIsCutFromMostVotersStillGetsItsSavesSigned() {
    start(4);

    world.network().cut(spares(), followers());

    assertSaves(90, ofSeconds(4));
    assertThat(world.probe("call_bypassed")).isPositive();
    group.check("a");
  }

  @Test
  void theLeaderMayNotStopWhileTheOtherVotersHaveLostTheirPath() {
    start(4);
    List<Machine<Node>> ends = followers();

    world.network().cut(ends.subList(0, 1), ends.subList(1, 2));

    assertThat(safeToStop(leader()).reasons()).singleElement().asString().contains("no leader");
  }

  @Test
  void aSpareTakesTheVoteOfOneEndSoThatTheClusterOutlivesItsLeader() {
    start(4);
    List<Machine<Node>> ends = followers();
    world.network().cut(ends.subList(0, 1), ends.subList(1, 2));
    world.runFor(ofSeconds(15));
    assertThat(safeToStop(leader()).reasons()).isEmpty();

    leader().powerOff();

    assertSaves(20, ofSeconds(8));
    group.check("a");
  }

  @Test
  void theOnlyHostThatReachesBothEndsMayNotStop() {
    start(4);
    world.network().cut(spares(), followers());
    assertSaves(10, ofSeconds(4));

    assertThat(safeToStop(leader()).reasons()).anyMatch(why -> why.contains("take that over"));
  }

  @Test
  void aClusterWithALostPathReopensAfterAllItsHostsHaveRestarted() {
    start(3);
    held.forEach(each -> world.await(game.release(each)));
    List<Machine<Node>> ends = followers();
    world.network().cut(ends.subList(0, 1), ends.subList(1, 2));

    group.hosts().forEach(Machine::kill);
    group.hosts().forEach(Machine::start);
    world.runFor(ofSeconds(20));

    assertThat(leader().get().roster().hosts()).allMatch(Roster.Host::up);
    world.await(group.client("a").mint("inventory"));
  }

  @Test
  void anObjectMovesByAThirdClusterIfTheTunnelDropsLargePackets() {
    saveInFirstOf(List.of("a", "b", "c"), SimGroup.INVENTORY);

    world.network().narrow(group.hosts("a"), group.hosts("b"));

    for (String cluster : List.of("b", "a")) {
      SimClient visitor = group.client(cluster);
      Holding ann = world.await(visitor.activate("inventory", "ann", Claim.FAIL));
      assertThat(ann.grant().getState().toStringUtf8()).isEqualTo(STATE);
      world.await(visitor.release(ann));
    }
    assertThat(brokenPaths("b")).isNotEmpty().allMatch(path -> path.drops().equals("large"));
    group.check("a", "b", "c");
  }

  @Test
  void noStateGoesByAThirdClustersHostThatARuleExcludes() {
    group.addHost("c", Map.of("rack", "barred"));
    saveInFirstOf(
        List.of("a", "b", "c"), new ClassSpec("inventory", 1, false, List.of("rack != barred")));
    var passedOn = new ArrayList<Integer>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof RelayedPacket relayed
                  && group.hosts("c").contains(flight.to())) {
                passedOn.add(relayed.getTypeId());
              }
            });

    world.network().narrow(group.hosts("a"), group.hosts("b"));
    var _ = group.client("b").activate("inventory", "ann", Claim.FAIL);
    world.runFor(ofSeconds(20));

    assertThat(passedOn).containsOnly(Network.typeId(PaddedProbe.getDefaultInstance()));
  }

  @Test
  void anObjectStaysAtHomeOnceTheOnlyTunnelIsKnownToDropLargePackets() {
    group.addCluster("a", 1, 1);
    group.addCluster("b", 1, 1);
    saveInFirstOf(List.of("a", "b"), new ClassSpec("inventory", 1, false, List.of()));
    world.network().narrow(group.hosts("a"), group.hosts("b"));
    world.runFor(ofSeconds(10));

    Async<Holding> abroad = group.client("b").activate("inventory", "ann", Claim.FAIL);
    world.runFor(ofSeconds(20));

    assertThat(abroad.refusal()).isNotNull().hasMessageContaining("drops large packets");
    world.await(group.client("a").activate("inventory", "ann", Claim.FAIL));
  }

  @Test
  void onlyTheVotersOfAnIdleClusterTryTheirPaths() {
    start(9);
    var senders = new ArrayList<Machine<?>>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof PaddedProbe) {
                senders.add(flight.from());
              }
            });

    world.runFor(ofSeconds(24));

    assertThat(senders).hasSizeBetween(90, 110).doesNotContainAnyElementsOf(spares());
  }

  private void start(int hosts) {
    group.addCluster("a", hosts, hosts);
    group.init(16);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
    game = group.client("a");
    held = IntStream.range(0, 32).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
    world.runFor(ofSeconds(5));
  }

  /** Clusters that have no host yet get three. */
  private void saveInFirstOf(List<String> clusters, ClassSpec type) {
    clusters.stream()
        .filter(cluster -> !group.clusters().contains(cluster))
        .forEach(cluster -> group.addCluster(cluster, 3, 3));
    group.init(4);
    group.found(clusters, List.of(type));
    game = group.client(clusters.getFirst());
    Holding ann = world.await(game.activate("inventory", "ann", Claim.FAIL.orCreate()));
    world.await(game.write(ann, STATE));
    world.await(game.release(ann));
    world.runFor(ofSeconds(5));
  }

  private void assertSaves(int seconds, Duration eachWithin) {
    for (long end = world.nowNanos() + ofSeconds(seconds).toNanos(); world.nowNanos() < end; ) {
      var saves = held.stream().map(each -> game.write(each, STATE)).toList();
      world.pollWithin(eachWithin, () -> saves.stream().allMatch(Async::isDone));
      assertThat(saves)
          .as("%s ns before the end", end - world.nowNanos())
          .allMatch(Async::succeeded);
      world.runFor(ofMillis(250));
    }
  }

  private StopCheck safeToStop(Machine<Node> host) {
    return world.await(leader().get().layout().safeToStop(host.name()));
  }

  private List<FaultyPath> brokenPaths(String cluster) {
    return world.await(group.node(cluster).layout().status()).brokenPaths();
  }

  private Machine<Node> leader() {
    return group.hosts().stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }

  private List<Machine<Node>> followers() {
    return group.hosts().stream().filter(host -> votes(host) && !host.equals(leader())).toList();
  }

  private List<Machine<Node>> spares() {
    return group.hosts().stream().filter(host -> !votes(host)).toList();
  }

  private boolean votes(Machine<Node> host) {
    return leader().get().roster().voters().contains(host.name());
  }

  private static List<String> names(List<Machine<Node>> hosts) {
    return hosts.stream().map(Machine::name).toList();
  }
}
