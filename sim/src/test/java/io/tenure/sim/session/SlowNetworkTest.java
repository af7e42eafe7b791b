package io.tenure.sim.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.protocol.wire.Lease;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every host sends late, and most are not the leader. */
class SlowNetworkTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  private void start(int hosts) {
    group.addCluster("a", hosts, 3);
    group.init(8);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 400})
  void whatIsOnItsWayIsNoQueueToTurnClaimsAwayFor(int lateMs) {
    start(3);
    SimClient game = group.client("a");
    world.await(game.session());
    group.hosts().forEach(host -> host.sendLate(ofMillis(lateMs)));

    var cycles = new ArrayList<Async<?>>();
    for (int i = 0; i < 1_500; i++) {
      cycles.add(
          game.mint("inventory")
              .then(held -> game.write(held, "sword").then(_ -> game.release(held))));
      world.runFor(ofMillis(10));
    }
    cycles.forEach(world::await);

    assertThat(world.probe("call_shed")).as("as the delay begins").isLessThan(cycles.size() / 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250, 400, 550})
  void ownersKeepTheirObjectsAndSave(int lateMs) {
    start(9);
    Map<SimClient, Holding> owners = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      SimClient game = group.client("a");
      owners.put(game, world.await(game.activate("inventory", "p" + i, Claim.FAIL.orCreate())));
    }

    group.hosts().forEach(host -> host.sendLate(ofMillis(lateMs)));
    world.runFor(ofSeconds(60));

    assertThat(owners.values()).allMatch(Holding::isOwned);
    owners.forEach((game, held) -> world.await(game.write(held, "sword")));
    group.check();
  }

  /** The voters hear the leader, and no host lags, so nobody renews in its place. */
  @Test
  void aLeadersAnswerThatTakesSecondsStillRenews() {
    start(5);
    Node follower = follower();
    long session = world.await(follower.sessions().open("game", "")).getSession();
    SimNetwork.Fault late = world.network().hold(flight -> flight.body() instanceof Lease);

    Async<Lease> renewed = follower.sessions().renew(session, "");
    world.runFor(ofSeconds(3));
    assertThat(renewed.isDone()).as("given up, or answered by another").isFalse();
    late.heal();

    assertThat(world.await(renewed).getSession()).isEqualTo(session);
    assertThat(world.probe("session_renewed_by_voters")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"400, 1000", "500, 625"})
  void hostsKeepTheirLeasesAndAskNoMoreOftenThanThatNeeds(int lateMs, int gapMs) {
    start(5);
    slowDown(group.hosts(), lateMs);
    var asked = new AtomicInteger();
    world
        .network()
        .watch(flight -> asked.addAndGet(flight.body() instanceof HostLeaseRequest ? 1 : 0));
    world.runFor(ofSeconds(60));

    assertThat(world.probe("host_inactive")).isZero();
    assertThat(asked.get()).as("by four hosts").isLessThan(4 * 60_000 / gapMs);
  }

  @Test
  void aLostLeaderIsReplacedAndNoOwnerNotices() {
    start(5);
    Holding held = world.await(group.client("a").activate("inventory", "p", Claim.FAIL.orCreate()));
    slowDown(group.hosts(), 400);

    group.host("a/" + group.node("a").controller().status().leader()).powerOff();
    world.runFor(ofSeconds(20));

    assertThat(group.hosts())
        .filteredOn(Machine::running)
        .allMatch(host -> host.get().group().active());
    assertThat(held.isOwned()).isTrue();
  }

  @Test
  void aClusterReopensAfterAPowerCut() {
    start(3);
    slowDown(group.hosts(), 400);

    group.hosts().forEach(Machine::restart);

    world.runUntil(() -> group.hosts().stream().allMatch(host -> host.get().group().active()));
  }

  @Test
  void aSessionOpensOnceAtAHostThatDoesNotLead() {
    start(5);
    slowDown(group.hosts(), 400);
    Node follower = follower();

    world.await(follower.sessions().open("game", ""));

    assertThat(follower.sessions().count()).isOne();
  }

  @Test
  void clustersKeepTheirStandingAndOwnersTheirProtectedObjects() {
    startThreeClusters();
    Holding held = world.await(group.client("a").activate("escrow", "p", Claim.FAIL.orCreate()));
    slowDown(group.hosts(), 400);
    world.runFor(ofSeconds(60));

    assertThat(held.isOwned()).isTrue();
    assertThat(world.probe("host_inactive")).isZero();
  }

  @Test
  void soTheyDoWhenOnlyTheWayBetweenThemTakesSeconds() {
    startThreeClusters();
    for (int i = 0; i < 10; i++) {
      var requests = world.network().hold(flight -> crosses(flight, StandingRequest.class));
      world.runFor(ofSeconds(3));
      var replies = world.network().hold(flight -> crosses(flight, StandingReply.class));
      requests.heal();
      var later = world.network().drop(flight -> crosses(flight, StandingRequest.class));
      world.runFor(ofSeconds(3));
      replies.heal();
      later.heal();
    }

    assertThat(world.probe("host_inactive")).isZero();
  }

  private static boolean crosses(SimNetwork.Flight flight, Class<?> type) {
    return type.isInstance(flight.body()) && !flight.from().cluster().equals(flight.to().cluster());
  }

  @Test
  void aColdStartBesideASilentClusterGetsStandingThatLasts() {
    startThreeClusters();
    group.hosts("c").forEach(Machine::powerOff);
    group.hosts("a").forEach(Machine::restart);
    world.runUntil(ofSeconds(15), () -> group.node("a").group().active());

    GroupMember member = group.node("a").group();
    assertThat(member.standingLeftNanos(member.seat().getId()))
        .isGreaterThan(ofSeconds(15).toNanos());
  }

  @ParameterizedTest
  @ValueSource(strings = {"abc", "bc"})
  void theConfigurationCanBeChanged(String slow) {
    startThreeClusters();
    slowDown(group.hosts().stream().filter(host -> slow.contains(host.cluster())).toList(), 400);
    world.runFor(ofSeconds(20));

    world.await(
        group.inject(group.host("a/h2"), new ConfigChange.Retire(List.of("c"), false, null)));

    assertThat(group.configurations().latest().getVersion()).isEqualTo(2);
  }

  private Node follower() {
    return group.hosts().stream()
        .map(Machine::get)
        .filter(node -> !node.controller().leading())
        .findFirst()
        .orElseThrow();
  }

  private void startThreeClusters() {
    List<String> names = List.of("a", "b", "c");
    names.forEach(name -> group.addCluster(name, 3, 3));
    group.init(2);
    group.found(names, List.of(SimGroup.ESCROW));
  }

  /** In two steps, since a sudden gap would be taken for a leader's silence. */
  private void slowDown(List<Machine<Node>> hosts, int lateMs) {
    for (int step : List.of(lateMs / 2, lateMs)) {
      hosts.forEach(host -> host.sendLate(ofMillis(step)));
      world.runFor(ofSeconds(5));
    }
  }
}
