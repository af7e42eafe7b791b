package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each packet costs a control thread time, so a cluster can be swamped by its own repeats. */
class CrowdedVotersTest {
  private static final int HOSTS = 64;

  private final World world = new World(1);
  private final BusyCluster cluster = new BusyCluster(world);

  /** The longer stall costs an election too. */
  @ParameterizedTest
  @ValueSource(ints = {300, 2_000})
  void aLeadersStallAmongManySessionsCostsNoLease(int stallMs) {
    cluster.run(HOSTS, HOSTS, 3_000, 1);
    charge(400);
    world.runFor(ofSeconds(5));

    world.after(ofMillis(stallMs), leader().stall(Side.CONTROL));
    world.runFor(ofSeconds(20));

    assertThat(cluster.lapsedSessions()).isZero();
    assertThat(world.probe("host_inactive")).isZero();
    assertThat(leader().get().controller().graceNanos()).as("once it has caught up").isZero();
  }

  @Test
  void votersThatLagAreAskedForFewerSignatures() {
    cluster.run(HOSTS, HOSTS, HOSTS, 20);
    charge(1_000);
    world.runFor(ofSeconds(15));

    assertThat(cluster.lapsedSessions()).isZero();
    assertThat(world.probe("host_inactive")).isZero();
  }

  /** With no bound on open rounds, every host turned to the voters, and none ever turned back. */
  @Test
  void aLeadersStallAmongManySignaturesCostsNoLease() {
    cluster.run(HOSTS, HOSTS, HOSTS, 1);
    charge(400);
    cluster.group().hosts().forEach(this::keepAskingForSignatures);
    world.runFor(ofSeconds(2));

    world.after(ofSeconds(2), leader().stall(Side.CONTROL));
    world.runFor(ofSeconds(15));

    assertThat(world.probe("host_inactive")).isZero();
    assertThat(signatureTakes(plainHost())).isLessThan(ofMillis(100));
  }

  /** Each host repeated its complaints until the leader had got to them, which so took longer. */
  @Test
  void aKilledRackCostsASlowLeaderNeitherItsOfficeNorALease() {
    cluster.run(HOSTS, 4 * HOSTS, HOSTS, 20);
    leader().chargeControl(ofMillis(1));
    world.runFor(ofSeconds(2));
    SimGroup group = cluster.group();

    group.hosts().stream()
        .filter(host -> group.tags(host).containsValue("r2"))
        .forEach(Machine::kill);
    world.runFor(ofSeconds(8));

    assertThat(world.probe("controller_elected")).isOne();
    assertThat(world.probe("host_inactive")).isZero();
  }

  /** Renewals wait behind signatures and complaints, three times at the leader. */
  @Test
  @ExpectedToFail(
      value = "killed-rack-costs-leases: renewals queue with all else at a starved voter",
      withExceptions = AssertionError.class)
  void aKilledRackCostsNoLeaseThoughItStarvesEveryVoter() {
    cluster.run(HOSTS, 4 * HOSTS, HOSTS, 20);
    SimGroup group = cluster.group();

    charge(3_000);
    group.hosts().stream()
        .filter(host -> group.tags(host).containsValue("r2"))
        .forEach(Machine::kill);
    world.runFor(ofSeconds(6));

    assertThat(world.probe("host_inactive")).isZero();
  }

  @Test
  void aKilledVoterLeavesSignaturesToTheOtherFollowers() {
    cluster.run(HOSTS, HOSTS, HOSTS, 20);
    SimGroup group = cluster.group();
    Machine<Node> leader = leader();
    List<String> voters = leader.get().roster().voters();
    List<Machine<Node>> followers =
        group.hosts().stream()
            .filter(host -> voters.contains(host.name()) && !host.equals(leader))
            .toList();
    followers.forEach(host -> host.sendLate(ofMillis(3)));
    world.runFor(ofSeconds(1));
    followers.getFirst().kill();
    world.runFor(ofMillis(200));

    var asked = new ArrayList<Machine<?>>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof CountersignRequest) {
                asked.add(flight.to());
              }
            });
    world.runFor(ofMillis(500));

    assertThat(Collections.frequency(asked, leader))
        .isLessThan(Collections.frequency(asked, followers.getLast()) / 10);
  }

  @Test
  void theLeadersLagLengthensNoSignature() {
    cluster.run(HOSTS, HOSTS, HOSTS, 1);
    cluster.group().hosts().forEach(this::keepAskingForSignatures);

    lagTheLeader();

    for (int call = 0; call < 20; call++) {
      assertThat(signatureTakes(plainHost())).isLessThan(ofMillis(6));
    }
  }

  @Test
  void twoSilentRelaysCostASignatureAMomentEvenUnderGrace() {
    cluster.run(HOSTS, HOSTS, HOSTS, 1);
    lagTheLeader();
    Machine<Node> host = plainHost();

    relaysOf(host).subList(0, 2).forEach(Machine::pause);

    assertThat(signatureTakes(host)).isLessThan(ofMillis(25));
  }

  @Test
  void aHostThatIsSetAsideDoesNotRelay() {
    cluster.run(HOSTS, HOSTS, HOSTS, 20);
    Machine<Node> host = plainHost();
    Machine<Node> sick = relaysOf(host).getFirst();

    sick.disk().latency(ofMillis(40));
    world.runUntil(() -> host.get().shards().health().verdict(sick.name()) != null);
    world.runFor(ofMillis(10));

    assertThat(relaysOf(host)).hasSize(3).doesNotContain(sick);
  }

  @Test
  void thoseWhoPollTheStatusTogetherShareOneTally() {
    SimGroup group = SimGroup.serving(1, List.of("a"));

    var polls = IntStream.range(0, 100).mapToObj(_ -> group.node("a").layout().status()).toList();

    Set<Object> tallies = Collections.newSetFromMap(new IdentityHashMap<>());
    tallies.addAll(group.world().await(Async.all(polls)));
    assertThat(tallies.size()).as("the first, and one for all that came during it").isEqualTo(2);
  }

  private void keepAskingForSignatures(Machine<Node> host) {
    host.submit(
        Side.SHARDS,
        () -> {
          var _ = host.get().loop().countersigns().signature();
        });
    world.after(ofMillis(1 + world.random().nextInt(9)), () -> keepAskingForSignatures(host));
  }

  private void lagTheLeader() {
    world.after(ofMillis(110), leader().stall(Side.CONTROL));
    // Only a stall that delays a beat counts.
    for (int tries = 0; leader().get().controller().graceNanos() < 2e8 && tries < 20; tries++) {
      world.runFor(ofMillis(250));
      world.after(ofMillis(110), leader().stall(Side.CONTROL));
    }
    world.runUntil(() -> plainHost().get().controller().graceNanos() > 2e8);
  }

  private Duration signatureTakes(Machine<Node> host) {
    long began = world.nowNanos();
    var signed = new Async<Done>();
    host.submit(Side.SHARDS, () -> host.get().loop().countersigns().signature().forwardTo(signed));
    world.runUntil(signed::succeeded);
    return Duration.ofNanos(world.nowNanos() - began);
  }

  private List<Machine<Node>> relaysOf(Machine<Node> host) {
    return host.get().loop().views().current().hints().relays().stream()
        .map(cluster.group()::at)
        .toList();
  }

  /** Neither a voter nor a relay. */
  private Machine<Node> plainHost() {
    return cluster.group().hosts().stream()
        .filter(host -> !host.get().roster().voters().contains(host.name()))
        .filter(host -> !relaysOf(host).contains(host))
        .findFirst()
        .orElseThrow();
  }

  private void charge(long microsPerPacket) {
    cluster
        .group()
        .hosts()
        .forEach(host -> host.chargeControl(Duration.ofNanos(microsPerPacket * 1_000)));
  }

  private Machine<Node> leader() {
    return cluster.group().hosts().stream()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElseThrow();
  }
}
