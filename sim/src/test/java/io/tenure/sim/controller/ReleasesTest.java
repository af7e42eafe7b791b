package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Hosts learn when all of them have been upgraded, and after that no older one gets in. */
class ReleasesTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  private void found(String... oldHosts) {
    List.of("a", "b", "c", "spare").forEach(name -> group.addCluster(name, 4, 4));
    List.of(oldHosts).forEach(name -> group.host(name).install(Release.V0_4_1));
    group.init(2);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
  }

  private boolean clusterRuns(String cluster) {
    return group.node(cluster).controller().clusterRuns(Release.CURRENT);
  }

  private boolean groupRuns(String cluster) {
    return group.node(cluster).group().view().runs(Release.CURRENT);
  }

  @Test
  void aNewGroupRunsTheNewReleaseFromTheStart() {
    found();
    for (Machine<Node> host : group.hosts("b")) {
      assertThat(host.get().controller().clusterRuns(Release.CURRENT)).isTrue();
      assertThat(host.get().group().view().runs(Release.CURRENT)).isTrue();
    }
  }

  @Test
  void anOldHostHoldsEverybodyBackEvenWhileItIsDown() {
    found("b/h4");
    Machine<Node> old = group.host("b/h4");
    assertThat(group.node("b").controller().status().hosts())
        .extracting(host -> host.release())
        .containsExactly("0.5.1", "0.5.1", "0.5.1", "0.4.1");
    old.kill();
    world.runFor(Duration.ofSeconds(20));
    assertThat(clusterRuns("a")).isTrue();
    assertThat(clusterRuns("b")).isFalse();
    assertThat(groupRuns("a")).isFalse();

    old.install(Release.CURRENT);
    old.start();
    world.runFor(Duration.ofSeconds(10));
    assertThat(clusterRuns("b")).isTrue();
    assertThat(groupRuns("a")).isTrue();
  }

  @Test
  void aHostOfTheLastReleaseHoldsBackOnlyWhatIsNewer() {
    List.of("a", "b", "c").forEach(name -> group.addCluster(name, 4, 4));
    Machine<Node> old = group.host("b/h4");
    old.install(Release.V0_4_1);
    group.init(2);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
    assertThat(group.node("a").group().view().runs(Release.V0_4_1)).isTrue();
    assertThat(clusterRuns("b")).isFalse();
    assertThat(groupRuns("a")).isFalse();

    old.kill();
    old.install(Release.CURRENT);
    old.start();
    world.runFor(Duration.ofSeconds(10));
    assertThat(clusterRuns("b")).isTrue();
    assertThat(groupRuns("a")).isTrue();
  }

  @Test
  void anOldHostIsRefusedOnceItsClusterHasMovedOn() {
    found();
    Machine<Node> old = group.addHost("a", Map.of("rack", "r1"));
    old.install(Release.V0_4_1);
    old.start();
    world.runFor(Duration.ofSeconds(10));
    assertThat(old.get().controller().problem()).contains("runs 0.4.1", "moved on to 0.5.1");
    assertThat(group.node("a").roster().host(old.name())).isNull();
  }

  @Test
  void anOldSpareMakesNoVersionOnceTheGroupHasMovedOn() {
    found("spare/h2");
    var change = new ConfigChange.Inject(List.of("a", "b", "c"), false, null);
    world.runFor(Duration.ofSeconds(10));

    assertThatThrownBy(() -> world.await(group.inject(group.host("spare/h2"), change)))
        .hasMessageContaining("ask a host of a joined cluster");
    assertThat(group.node("a").group().configuration().getVersion()).isEqualTo(1);
    assertThat(
            world.await(group.inject(group.host("spare/h1"), change)).configuration().getVersion())
        .isEqualTo(2);
  }

  @Test
  void aClusterThatIsPutBackToAnOlderReleaseIsLeftOutUntilItIsUpgraded() {
    found("c/h1", "c/h2", "c/h3", "c/h4");
    group.skipComparingMaps();
    List<Machine<Node>> hosts = group.hosts("c");
    var images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    restartOn(Release.CURRENT, hosts);
    assertThat(groupRuns("a")).isTrue();

    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
    restartOn(Release.V0_4_1, hosts);
    restartOn(Release.CURRENT, group.hosts("a"));

    assertThat(groupRuns("a")).isTrue();
    assertThat(notesOnC()).anyMatch(note -> note.contains("has gone back to release 0.4.1"));
    restartOn(Release.CURRENT, hosts);
    Node putBack = hosts.getFirst().get();
    world.await(putBack.group().coldStart().requireEraKnown());
    world.await(putBack.controller().recover(List.of(), true, RecoveryOption.PUT_BACK));
    world.runFor(Duration.ofSeconds(30));
    assertThat(notesOnC()).noneMatch(note -> note.contains("has gone back"));
  }

  private void restartOn(Release release, List<Machine<Node>> hosts) {
    hosts.forEach(Machine::kill);
    hosts.forEach(host -> host.install(release));
    hosts.forEach(Machine::start);
    world.runFor(Duration.ofSeconds(30));
  }

  private List<String> notesOnC() {
    return world.await(group.node("a").group().operator().status()).clusters().get(2).notes();
  }

  @Test
  void anOldClusterCannotBeAddedOnceTheGroupHasMovedOn() {
    found("spare/h2");
    assertThat(groupRuns("a")).isTrue();
    assertThatThrownBy(() -> group.change("a", new ConfigChange.Add(List.of("spare"))))
        .hasMessageContaining("spare has hosts of release 0.4.1");
  }
}
