package io.tenure.sim.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.port.Network;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.Flat;
import io.tenure.core.wire.ForwardedCall;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no rack to spare, a shard can save only if its replicas get around a lost route. */
class LostRouteTest {
  /** Each digit is the size of a rack. Try others with {@code -Dsim.racks=122,333,2222}. */
  private static final String LAYOUTS = System.getProperty("sim.racks", "111");

  /** The hosts are numbered from 0, rack by rack. */
  record Cut(String racks, List<Integer> from, List<Integer> to, boolean bothWays) {}

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;
  private List<Holding> held;

  /** Between any two hosts or racks. */
  static List<Cut> everyCut() {
    var cuts = new ArrayList<Cut>();
    for (String racks : LAYOUTS.split(",", -1)) {
      List<List<Integer>> sides = hostsAndRacks(racks);
      for (List<Integer> from : sides) {
        for (List<Integer> to : sides) {
          if (Collections.disjoint(from, to)) {
            cuts.add(new Cut(racks, from, to, false));
            if (from.getFirst() < to.getFirst()) {
              cuts.add(new Cut(racks, from, to, true));
            }
          }
        }
      }
    }
    return cuts;
  }

  private static List<List<Integer>> hostsAndRacks(String racks) {
    var sides = new LinkedHashSet<List<Integer>>();
    int first = 0;
    for (int size : racks.chars().map(digit -> digit - '0').toArray()) {
      List<Integer> rack = IntStream.range(first, first + size).boxed().toList();
      rack.forEach(host -> sides.add(List.of(host)));
      sides.add(rack);
      first += size;
    }
    return List.copyOf(sides);
  }

  @ParameterizedTest
  @MethodSource("everyCut")
  void savesGoOn(Cut cut) {
    start(cut.racks());
    List<Machine<Node>> from = cut.from().stream().map(group.hosts()::get).toList();
    List<Machine<Node>> to = cut.to().stream().map(group.hosts()::get).toList();
    world.network().cutOneWay(from, to);
    if (cut.bothWays()) {
      world.network().cutOneWay(to, from);
    }
    if (Stream.concat(from.stream(), to.stream()).anyMatch(LostRouteTest::leads)) {
      // It takes the far side to be down, until it has given way.
      for (long end = world.nowNanos() + ofSeconds(15).toNanos(); world.nowNanos() < end; ) {
        var _ = saveAll(ofSeconds(15));
      }
    }

    assertSaves(20, ofSeconds(3));
    world.network().heal();
    assertSaves(5, ofSeconds(3));
  }

  @Test
  void soTheyDoIfAHostThatIsAloneInItsRackLosesOneLink() {
    savesGoOn(new Cut("221", List.of(2), List.of(4), true));
  }

  @Test
  void orTwoRacksAreApart() {
    savesGoOn(new Cut("333", List.of(3, 4, 5), List.of(6, 7, 8), true));
  }

  @Test
  void orTheHostBetweenThemDies() {
    start("311");
    List<Machine<Node>> hosts = group.hosts();
    Machine<Node> between = hosts.get(1);
    assertThat(hosts.getFirst()).matches(LostRouteTest::leads);
    var onlyWay =
        world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof RelayedPacket relayed
                        && !relayed.getPassedOn()
                        && !flight.to().equals(between));
    world.network().cut(hosts.subList(3, 4), hosts.subList(4, 5));
    for (long end = world.nowNanos() + ofSeconds(40).toNanos(); world.nowNanos() < end; ) {
      var _ = saveAll(ofSeconds(15));
    }
    onlyWay.heal();
    assertSaves(2, ofMillis(100));

    between.powerOff();

    assertSaves(10, ofSeconds(8));
  }

  @Test
  void noStateGoesThroughAHostThatARuleExcludes() {
    var rules = List.of("at most 1 per rack", "rack != r3");
    start("1115", new ClassSpec("inventory", 3, false, rules));
    List<Machine<Node>> hosts = group.hosts();
    Set<Machine<?>> carriers = watchCarriers();

    world.network().cut(hosts.subList(1, 2), hosts.subList(2, 3));

    assertSaves(10, ofSeconds(3));
    assertThat(carriers).containsExactly(hosts.getFirst());
  }

  @Test
  @ExpectedToFail(
      value = "other-class-bars-bypass: all classes share their batches, and so their route",
      withExceptions = AssertionError.class)
  void aClassThatItMayHoldStillDoes() {
    start("111", SimGroup.INVENTORY, new ClassSpec("vault", 2, false, List.of("host != h1")));

    world.network().cut(group.hosts().subList(1, 2), group.hosts().subList(2, 3));

    assertSaves(10, ofSeconds(3));
  }

  @Test
  void copiesToAStandbyAvoidAnExcludedHostToo() {
    assertThat(carriersToAStandby(2)).isNotEmpty().isSubsetOf(group.hosts("a").subList(0, 3));
  }

  @Test
  void evenIfNoOtherHasARoute() {
    assertThat(carriersToAStandby(3)).isEmpty();
  }

  @Test
  void aBypassLeavesAHostThatIsSetAside() {
    start("411");
    Set<Machine<?>> carriers = watchCarriers();
    world.network().cut(group.hosts().subList(4, 5), group.hosts().subList(5, 6));
    assertSaves(15, ofSeconds(3));
    Machine<?> sick = carriers.iterator().next();

    sick.disk().latency(ofSeconds(30));
    assertSaves(10, ofSeconds(8));
    assertThat(group.node("a").shards().health().verdict(sick.name())).isNotNull();
    carriers.clear();
    assertSaves(2, ofSeconds(1));

    assertThat(carriers).isNotEmpty().doesNotContain(sick);
  }

  @Test
  void bothEndsCanBeRestartedInTurn() {
    start("111");
    held.forEach(each -> world.await(game.release(each)));
    held = List.of();
    List<Machine<Node>> hosts = group.hosts();
    world.network().cut(hosts.subList(1, 2), hosts.subList(2, 3));

    for (Machine<Node> end : hosts.subList(1, 3)) {
      end.kill();
      end.start();
      world.runFor(ofSeconds(15));
    }

    assertThat(hosts).anyMatch(LostRouteTest::leads);
  }

  @Test
  void aMendedRouteIsUsedAgain() {
    savesGoOn(new Cut("111", List.of(1), List.of(2), true));
    long bypassed = world.probe("call_bypassed");

    assertSaves(5, ofMillis(100));

    assertThat(world.probe("call_bypassed")).isPositive().isEqualTo(bypassed);
  }

  @Test
  void aHostThatOnlyStandsStillIsNotBypassed() {
    start("111");
    for (int millis = 300; millis < 2_500; millis += 100) {
      group.hosts().getLast().pause();
      world.after(ofMillis(millis), group.hosts().getLast()::resume);
      var _ = saveAll(ofSeconds(15));
      world.runFor(ofSeconds(5));
    }

    assertThat(world.probe("call_bypassed")).isZero();
  }

  @AfterEach
  void noPromiseIsBroken() {
    assertThat(held).allMatch(Holding::isOwned);
    group.check("a");
  }

  /** So many of the three hosts that may hold a protected class lose their route to its standby. */
  private Set<Machine<?>> carriersToAStandby(int cutOff) {
    group.addCluster("a", 3, 3);
    IntStream.range(0, 5).forEach(_ -> group.addHost("a", Map.of("rack", "barred")));
    group.addCluster("b", 3, 3);
    group.init(8);
    group.found(
        List.of("a", "b"), List.of(new ClassSpec("inventory", 3, true, List.of("rack != barred"))));
    hold();
    Set<Machine<?>> carriers = watchCarriers();
    world.network().cut(group.hosts("a").subList(3 - cutOff, 3), group.hosts("b"));
    for (int round = 0; round < 10; round++) {
      var _ = saveAll(ofSeconds(15));
    }
    carriers.retainAll(group.hosts("a"));
    return carriers;
  }

  /** The hosts that are asked to pass on messages that may hold states. */
  private Set<Machine<?>> watchCarriers() {
    var carriers = new LinkedHashSet<Machine<?>>();
    List<Integer> types =
        Stream.<Message>of(
                Flat.getDefaultInstance(),
                ShardBatch.getDefaultInstance(),
                ClusterRequest.getDefaultInstance(),
                ForwardedCall.getDefaultInstance(),
                CopyRequest.getDefaultInstance())
            .map(Network::typeId)
            .toList();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof RelayedPacket relayed
                  && !relayed.getPassedOn()
                  && types.contains(relayed.getTypeId())) {
                carriers.add(flight.to());
              }
            });
    return carriers;
  }

  private static boolean leads(Machine<Node> host) {
    return host.get().controller().leading();
  }

  private void start(String racks) {
    start(racks, SimGroup.INVENTORY);
  }

  private void start(String racks, ClassSpec... classes) {
    for (int rack = 0; rack < racks.length(); rack++) {
      for (int left = racks.charAt(rack) - '0'; left > 0; left--) {
        group.addHost("a", Map.of("rack", "r" + rack));
      }
    }
    group.init(16);
    group.found(List.of("a"), List.of(classes));
    hold();
  }

  private void hold() {
    game = group.client("a");
    held = IntStream.range(0, 32).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
    world.runFor(ofSeconds(5));
  }

  private void assertSaves(int seconds, Duration eachWithin) {
    long began = world.nowNanos();
    while (world.nowNanos() - began < ofSeconds(seconds).toNanos()) {
      Duration sent = Duration.ofNanos(world.nowNanos() - began);
      assertThat(saveAll(eachWithin)).as("sent after %s", sent).allMatch(Async::succeeded);
    }
  }

  private List<? extends Async<?>> saveAll(Duration limit) {
    var saves = held.stream().map(each -> game.write(each, "sword")).toList();
    world.pollWithin(limit, () -> saves.stream().allMatch(Async::isDone));
    world.runFor(ofMillis(250));
    return saves;
  }
}
