package io.tenure.sim.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.controller.UnfitHost;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** No work is done beside a host from before 0.4.1, and its data opens once all are upgraded. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4})
class OlderReleasesTest {
  private static final List<String> JOINED = List.of("a", "b", "c");
  private static final String UPGRADE_STEP = "Upgrade every host to 0.4.1 first";

  private final World world;
  private final SimGroup group;
  private final Release older;

  OlderReleasesTest(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    older = List.of(Release.V0_2, Release.V0_3, Release.V0_3_1, Release.V0_4).get((int) seed - 1);
    List.of("a", "b", "c", "spare").forEach(name -> group.addCluster(name, 4, 4));
    group.hosts().forEach(host -> host.install(older));
  }

  @Test
  void noClusterIsFormedWithAnOlderHost() {
    group.host("a/h1").install(Release.CURRENT);
    group.hosts("a").forEach(Machine::start);
    world.runFor(ofSeconds(3));

    assertThatThrownBy(() -> world.await(group.host("a/h1").get().controller().init(2)))
        .hasMessageContainingAll("h2, h3, h4", UPGRADE_STEP);
  }

  @Test
  void aHostThatIsUpgradedAloneStops() {
    foundOnTheOlderRelease();
    restartOn(Release.CURRENT, List.of(follower("a")));

    assertThatThrownBy(() -> world.runFor(ofSeconds(10)))
        .rootCause()
        .isInstanceOf(UnfitHost.class)
        .hasMessageContainingAll(UPGRADE_STEP, "the release that it had");
  }

  @Test
  void aHostStopsIfItsClusterIsOnlyPartWayToTheLastRelease() {
    foundOnTheOlderRelease();
    Machine<Node> behind = hostOfA(false);
    behind.kill();
    restartOn(Release.OLDEST_PEER, runningInA());
    world.runFor(ofSeconds(10));
    restartOn(Release.CURRENT, List.of(follower("a")));

    assertThatThrownBy(() -> world.runFor(ofSeconds(10)))
        .rootCause()
        .hasMessageContainingAll(behind.name() + " last ran", UPGRADE_STEP);
  }

  @Test
  void aHostThatIsLeftBehindHoldsItsClusterBackUntilItIsUpgraded() {
    Machine<Node> behind = upgradeAllButOneHost();
    behind.start();
    world.runFor(ofSeconds(10));
    assertThat(behind.get().controller().problem()).contains("needs 0.4.1 or later");
    assertThat(behind.get().roster().admitted()).isFalse();

    restartOn(Release.CURRENT, List.of(behind));

    assertAllObjectsAreWhole();
  }

  @Test
  void aHostThatIsLeftBehindCanBeDeclaredLost() {
    Machine<Node> behind = upgradeAllButOneHost();

    world.await(group.node("a").controller().recover(List.of(behind.name()), false));

    assertAllObjectsAreWhole();
  }

  /** Voters that all restart elect nobody until each has heard from enough of the others. */
  @Test
  void aVoterThatIsGoneForGoodTakesARebuild() {
    foundOnTheOlderRelease();
    Machine<Node> gone = hostOfA(true);
    gone.powerOff();
    restartOn(Release.CURRENT, group.hosts().stream().filter(Machine::running).toList());
    world.runFor(ofSeconds(30));

    world.await(
        group
            .node("a")
            .controller()
            .recover(
                List.of(gone.name()), true, RecoveryOption.SWITCHED_OFF, RecoveryOption.UNCHANGED));

    world.runFor(ofSeconds(60));
    assertAllObjectsAreWhole();
  }

  @Test
  void aClusterThatIsLeftBehindIsLeftOutUntilItIsUpgraded() {
    upgradeAllButClusterC();
    var crossed = new ArrayList<Object>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterAnswer
                  && flight.from().cluster().equals("c") != flight.to().cluster().equals("c")) {
                crossed.add(flight);
              }
            });
    // c still has standing, so it asks.
    assertThatThrownBy(() -> load("c", "of-a")).hasMessageContaining(UPGRADE_STEP);
    world.runFor(ofSeconds(40));

    assertThatThrownBy(() -> load("a", "of-c")).hasMessageContaining("c cannot be reached");
    assertThat(crossed).isEmpty();
    assertThat(group.node("c").group().active()).isFalse();
    assertThat(load("a", "of-b")).isEqualTo("b");
    assertThat(world.await(group.node("a").group().operator().status()).clusters().get(2).notes())
        .anyMatch(note -> note.contains(UPGRADE_STEP));

    restartOn(Release.CURRENT, group.hosts("c"));
    assertAllObjectsAreWhole();
  }

  @Test
  void itIsTakenForDarkOnlyOnceItIsOff() {
    upgradeAllButClusterC();
    var retire = new ConfigChange.Retire(List.of("c"), true, "a");
    assertThatThrownBy(() -> world.await(group.inject(group.host("a/h1"), retire)))
        .hasMessageContainingAll("cluster c", UPGRADE_STEP);

    group.hosts("c").forEach(Machine::kill);
    world.runFor(ofSeconds(20));

    assertThat(group.change("a", retire).configuration().getVersion()).isEqualTo(2);
    world.runFor(ofSeconds(10));
    assertThat(group.node("spare").group().configuration().getVersion()).isLessThan(2);
  }

  @Test
  void anOlderSpareCannotBeAdded() {
    foundOnTheOlderRelease();
    JOINED.forEach(cluster -> restartOn(Release.CURRENT, group.hosts(cluster)));
    assertAllObjectsAreWhole();

    var add = new ConfigChange.Add(List.of("spare"));
    assertThatThrownBy(() -> world.await(group.inject(group.host("a/h1"), add)))
        .hasMessageContainingAll("cluster spare", UPGRADE_STEP);
  }

  private Machine<Node> upgradeAllButOneHost() {
    foundOnTheOlderRelease();
    Machine<Node> behind = hostOfA(false);
    behind.kill();
    restartOn(Release.CURRENT, group.hosts().stream().filter(Machine::running).toList());
    world.runFor(ofSeconds(30));

    for (Machine<Node> host : runningInA()) {
      assertThat(host.get().controller().problem())
          .contains("as " + behind.name() + " last ran", "cluster recover");
      assertThat(host.get().group().active()).isFalse();
      assertThat(host.get().loop().shards().primaries()).isEmpty();
    }
    assertThatThrownBy(() -> load("a", "of-a")).hasMessageContaining("no session could be opened");
    return behind;
  }

  private void upgradeAllButClusterC() {
    foundOnTheOlderRelease();
    List.of("a", "b").forEach(cluster -> restartOn(Release.CURRENT, group.hosts(cluster)));
    world.runFor(ofSeconds(6));
  }

  private void foundOnTheOlderRelease() {
    group.init(2);
    group.found(JOINED, List.of(SimGroup.INVENTORY));
    for (String cluster : JOINED) {
      SimClient game = group.client(cluster);
      Holding held =
          world.await(game.activate("inventory", "of-" + cluster, Claim.FAIL.orCreate()));
      world.await(game.write(held, cluster));
      world.await(game.release(held));
    }
    world.runUntil(() -> group.node("a").roster().voters().size() == 3);
    world.runFor(ofSeconds(3));
  }

  private void assertAllObjectsAreWhole() {
    world.runFor(ofSeconds(20));
    assertThat(JOINED).map(cluster -> load("a", "of-" + cluster)).isEqualTo(JOINED);
    group.check();
  }

  private String load(String cluster, String id) {
    SimClient game = group.client(cluster, ofSeconds(3));
    Holding held = world.await(game.activate("inventory", id, Claim.FAIL));
    world.await(game.release(held));
    return held.contents().getState().toStringUtf8();
  }

  private Machine<Node> hostOfA(boolean voter) {
    List<String> voters = group.node("a").roster().voters();
    return group.hosts("a").stream()
        .filter(host -> voters.contains(host.name()) == voter)
        .toList()
        .getLast();
  }

  private List<Machine<Node>> runningInA() {
    return group.hosts("a").stream().filter(Machine::running).toList();
  }

  private Machine<Node> follower(String cluster) {
    return group.hosts(cluster).stream()
        .filter(host -> host.running() && !host.get().controller().leading())
        .findFirst()
        .orElseThrow();
  }

  private static void restartOn(Release release, List<Machine<Node>> hosts) {
    hosts.forEach(Machine::kill);
    hosts.forEach(host -> host.install(release));
    hosts.forEach(Machine::start);
  }
}
