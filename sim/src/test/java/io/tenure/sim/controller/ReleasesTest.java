package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Change;
import io.tenure.core.gossip.Folding;
import io.tenure.core.port.Release;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.GossipFile;
import io.tenure.core.wire.GossipNews;
import io.tenure.core.wire.GossipReply;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Hosts learn when all of them have been upgraded, and after that no older one gets in. */
class ReleasesTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  private void found(String... oldHosts) {
    List.of("a", "b", "c", "spare").forEach(name -> group.addCluster(name, 4, 4));
    List.of(oldHosts).forEach(name -> group.host(name).install(Release.V0_2));
    group.init(2);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
  }

  private boolean clusterRuns(String cluster) {
    return group.node(cluster).controller().clusterRuns(Release.CURRENT);
  }

  private boolean groupRuns(String cluster) {
    return group.node(cluster).group().groupRuns(Release.CURRENT);
  }

  @Test
  void aNewGroupRunsTheNewReleaseFromTheStart() {
    found();
    for (Machine<Node> host : group.hosts("b")) {
      assertThat(host.get().controller().clusterRuns(Release.CURRENT)).isTrue();
      assertThat(host.get().group().groupRuns(Release.CURRENT)).isTrue();
    }
  }

  @Test
  void anOldHostOfASpareIsSentTheChainsOfRetiredSeatsSpelledOut() throws IOException {
    found("spare/h2");
    Machine<Node> old = group.host("spare/h2");
    var received = new ArrayList<Configuration>();
    world
        .network()
        .watch(
            flight -> {
              Message body = flight.body() instanceof GossipReply r ? r.getNews() : flight.body();
              if (flight.to() == old && body instanceof GossipNews news) {
                received.add(news.getConfiguration());
              }
            });
    group.change("a", new Change.Retire(List.of("c"), false, "a"));
    world.runFor(Duration.ofSeconds(30));
    group.change("a", new Change.ApplyClasses(List.of(SimGroup.INVENTORY, SimGroup.ESCROW)));
    world.runFor(Duration.ofSeconds(30));

    Configuration latest = group.configurations().latest();
    assertThat(latest.getFoldedList()).isNotEmpty();
    assertThat(old.get().group().configuration().getVersion()).isEqualTo(latest.getVersion());
    assertThat(received).allMatch(sent -> sent.getFoldedCount() == 0);
    Configuration spelled = Folding.spelledFor(Release.V0_2, latest);
    assertThat(spelled.getChainsList()).filteredOn(c -> c.getTable() > 0).hasSize(2 * 3);
    assertThat(Folding.fold(spelled)).isEqualTo(latest);
    assertThat(stored(group.host("spare/h1"))).as("it may yet be rolled back").isEqualTo(spelled);
    assertThat(stored(group.host("a/h1"))).isEqualTo(latest);
  }

  private static Configuration stored(Machine<Node> host) throws IOException {
    return GossipFile.parseFrom(host.disk().contents("configuration"))
        .getContents()
        .getConfiguration();
  }

  @Test
  void anOldHostHoldsEverybodyBackEvenWhileItIsDown() {
    found("b/h4");
    Machine<Node> old = group.host("b/h4");
    assertThat(group.node("b").controller().status().hosts())
        .extracting(host -> host.release())
        .containsExactly("0.4.0", "0.4.0", "0.4.0", "0.2.0");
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
    old.install(Release.V0_3_1);
    group.init(2);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
    assertThat(group.node("a").group().groupRuns(Release.V0_3_1)).isTrue();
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
    old.install(Release.V0_2);
    old.start();
    world.runFor(Duration.ofSeconds(10));
    assertThat(old.get().controller().problem()).contains("runs 0.2.0", "moved on to 0.4.0");
    assertThat(group.node("a").roster().host(old.name())).isNull();
  }

  @Test
  void anOldClusterCannotBeAddedOnceTheGroupHasMovedOn() {
    found("spare/h2");
    assertThat(groupRuns("a")).isTrue();
    assertThatThrownBy(() -> group.change("a", new Change.Add(List.of("spare"))))
        .hasMessageContaining("spare has hosts of release 0.2.0");
  }
}
