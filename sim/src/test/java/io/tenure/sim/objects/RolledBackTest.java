package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Outage;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Cluster b's only disk is put back to when an object's state was "old". */
class RolledBackTest {
  private static final String REFUSED = "refused";

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Machine<Node> host;
  private final SimDisk.Snapshot copy;

  RolledBackTest() {
    List.of("a", "b").forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.init(2);
    group.skipComparingMaps();
    group.found(List.of("a", "b"), List.of(new ClassSpec("inventory", 1, false, List.of())));
    host = group.host("b/h1");
    save("b", "old");
    copy = host.disk().snapshot();
  }

  @Test
  void aVoteThatItForgotStopsItUntilAnOperatorHasChosen() {
    save("a", "new");
    group.change("a", new Change.Inject(List.of("a", "b"), false, null));
    putBack();
    assertThat(host.get().controller().problem()).contains("rolled back", "cluster recover");
    assertThat(granted("b")).isEqualTo(REFUSED);

    world.await(host.get().controller().recover(List.of(), true));
    world.runFor(Duration.ofSeconds(20));
    assertThat(granted("b")).isEqualTo(REFUSED);
    group.change("b", new Change.KeepOlder("b", host.get().controller().clusterId()));
    assertThat(granted("b")).isEqualTo("new");
  }

  @Test
  void soDoCommitsThatTheOtherClusterHasHeardOf() {
    for (int session = 0; session < 20; session++) {
      save("b", "new");
    }
    world.runFor(Duration.ofSeconds(3));
    putBack();

    assertThat(host.get().controller().problem()).contains("rolled back", "cluster recover");
    assertThat(granted("b")).isEqualTo(REFUSED);
    world.await(host.get().controller().recover(List.of(), true));
    world.runFor(Duration.ofSeconds(40));
    assertThat(host.get().shards().unavailable()).isNotEmpty().allMatch(Outage::lost);
  }

  @Test
  @ExpectedToFail(
      value =
          "rolled-back-disks: a cluster put back before any other heard of its commits is believed",
      withExceptions = AssertionError.class)
  void anOlderStateIsNotGranted() {
    save("b", "new");
    putBack();

    assertThat(granted("b")).isIn("new", REFUSED);
  }

  @Test
  void norIsAnOlderConfigurationActedOn() {
    group.change("a", new Change.Retire(List.of("b"), false, null));
    save("a", "new");
    world.network().cut(group.site("a"), group.site("b"));
    putBack();

    assertThat(granted("b")).isEqualTo(REFUSED);
    assertThatThrownBy(() -> world.await(host.get().group().operator().current()))
        .hasMessageContaining("has version 1 on its disk");
  }

  private void putBack() {
    host.kill();
    host.disk().restore(copy);
    host.start();
    world.runFor(Duration.ofSeconds(15));
  }

  private void save(String cluster, String state) {
    SimClient client = group.client(cluster);
    Holding holding = world.await(client.activate("inventory", "p", Claim.FAIL.orCreate()));
    world.await(client.write(holding, state));
    world.await(client.close());
  }

  private String granted(String cluster) {
    return world.await(
        group
            .client(cluster)
            .activate("inventory", "p", Claim.FAIL)
            .map(Stage::text)
            .recover(refusal -> Async.of(REFUSED)));
  }
}
