package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Outage;
import io.tenure.core.wire.StandingRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster b's only disk is put back to when an object's state was "old". */
class RolledBackTest {
  private static final String REFUSED = "refused";

  private World world;
  private SimGroup group;
  private Machine<Node> host;
  private SimDisk.Snapshot copy;
  private boolean reportsRuns = true;

  RolledBackTest() {
    foundAnew(Release.CURRENT);
  }

  private void foundAnew(Release release) {
    world = new World(1);
    world
        .network()
        .rewrite(
            body ->
                !reportsRuns && body instanceof StandingRequest report
                    ? report.toBuilder().clearRun().build()
                    : body);
    group = new SimGroup(world, Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES));
    List.of("a", "b").forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.hosts().forEach(each -> each.install(release));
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
    group.change("a", new ConfigChange.Inject(List.of("a", "b"), false, null));
    putBack(copy);
    assertThat(host.get().controller().problem()).contains("rolled back", "cluster recover");
    assertThat(granted("b")).isEqualTo(REFUSED);

    world.await(host.get().controller().recover(List.of(), true));
    world.runFor(Duration.ofSeconds(20));
    assertThat(granted("b")).isEqualTo(REFUSED);
    group.change("b", new ConfigChange.KeepOlder("b", host.get().controller().clusterId()));
    assertThat(granted("b")).isEqualTo("new");
  }

  @Test
  void soDoCommitsThatTheOtherClusterHasHeardOf() {
    for (int session = 0; session < 20; session++) {
      save("b", "new");
    }
    world.runFor(Duration.ofSeconds(3));
    putBack(copy);

    assertThat(host.get().controller().problem()).contains("rolled back", "cluster recover");
    assertThat(granted("b")).isEqualTo(REFUSED);
    world.await(host.get().controller().recover(List.of(), true));
    world.runFor(Duration.ofSeconds(40));
    assertThat(host.get().shards().unavailable()).isNotEmpty().allMatch(Outage::lost);
  }

  @Test
  void anOlderStateIsNotGranted() {
    save("b", "new");
    putBack(copy);

    assertThat(granted("b")).isIn("new", REFUSED);
  }

  /** The session is open already, so the save is all that happens, at any point of a renewal. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 500, 750, 1_000, 1_250, 1_500, 1_750})
  void anOlderStateIsNotGrantedIfOneSaveIsThreeSecondsOld(int offsetMs) {
    SimDisk.Snapshot before = snapshotAndSave(Duration.ofMillis(10_000 + offsetMs));
    world.runFor(Duration.ofSeconds(3));
    putBack(before);

    assertStopped();
  }

  @Test
  void theOtherClusterRemembersThroughItsOwnRestart() {
    SimDisk.Snapshot before = snapshotAndSave(Duration.ofSeconds(10));
    world.runFor(Duration.ofSeconds(5));
    group.hosts().forEach(Machine::powerOff);
    group.host("a/h1").start();
    putBack(before);

    assertStopped();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void restartsWhileItIsCutOffDoNotHideIt(Release release) {
    foundAnew(release);
    SimDisk.Snapshot before = snapshotAndSave(Duration.ofSeconds(10));
    world.runFor(Duration.ofSeconds(3));
    long reached = host.get().controller().position();
    SimNetwork.Fault cut = world.network().cut(group.site("a"), group.site("b"));
    putBack(before);
    host.restart();
    world.runFor(Duration.ofSeconds(15));
    assertThat(host.get().controller().position()).isGreaterThan(reached);

    cut.heal();
    world.runFor(Duration.ofSeconds(5));

    assertStopped();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void norDoesASnapshotFromBeforeItsFirstMilestone(Release release) {
    foundAnew(release);
    SimClient owner = group.client("b");
    Holding holding = world.await(owner.activate("inventory", "p", Claim.FAIL));
    SimDisk.Snapshot before = host.disk().snapshot();
    world.await(owner.write(holding, "new"));
    world.runFor(Duration.ofSeconds(5));
    SimNetwork.Fault cut = world.network().cut(group.site("a"), group.site("b"));
    putBack(before);
    host.restart();
    world.runFor(Duration.ofSeconds(15));

    cut.heal();
    world.runFor(Duration.ofSeconds(5));

    assertStopped();
  }

  /** Releases before 0.4.1 named none, so only positions tell their milestones apart. */
  @Test
  void withoutRunsRestartsDoNotHideItEither() {
    reportsRuns = false;
    restartsWhileItIsCutOffDoNotHideIt(Release.CURRENT);
  }

  @Test
  void withoutRunsNorDoesAnEarlySnapshot() {
    reportsRuns = false;
    norDoesASnapshotFromBeforeItsFirstMilestone(Release.CURRENT);
  }

  static List<Release> releases() {
    return List.of(Release.OLDEST_PEER, Release.CURRENT);
  }

  @Test
  void norIsAnOlderConfigurationActedOn() {
    group.change("a", new ConfigChange.Retire(List.of("b"), false, null));
    save("a", "new");
    world.network().cut(group.site("a"), group.site("b"));
    putBack(copy);

    assertThat(granted("b")).isEqualTo(REFUSED);
    assertThatThrownBy(() -> world.await(host.get().group().operator().current()))
        .hasMessageContaining("has version 1 on its disk");
  }

  private SimDisk.Snapshot snapshotAndSave(Duration idle) {
    SimClient owner = group.client("b");
    Holding holding = world.await(owner.activate("inventory", "p", Claim.FAIL));
    world.runFor(idle);
    SimDisk.Snapshot before = host.disk().snapshot();
    world.await(owner.write(holding, "new"));
    return before;
  }

  private void assertStopped() {
    assertThat(host.get().controller().problem()).contains("rolled back", "cluster recover");
    assertThat(host.get().group().active()).isFalse();
    assertThat(granted("b")).isEqualTo(REFUSED);
  }

  private void putBack(SimDisk.Snapshot moment) {
    host.kill();
    host.disk().restore(moment);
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
