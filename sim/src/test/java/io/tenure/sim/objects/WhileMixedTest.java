package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What holds while some clusters still run the release before. */
class WhileMixedTest {
  private static final Settings USUAL = Settings.DEFAULTS;

  private final World world = new World(1);
  private final SimGroup group =
      new SimGroup(
          world,
          new Settings(
              USUAL.gossipInterval(),
              USUAL.sessionTtl(),
              USUAL.hostLease(),
              USUAL.standing(),
              Stage.ISOLATION,
              true));

  @Test
  void theOnlyUpgradedClusterLearnsThatItIsSafeToSwitchOff() {
    found("a", "b");
    group.change("c", new ConfigChange.Retire(List.of("c"), false, "a"));
    world.runFor(ofMinutes(2));

    assertThat(world.await(group.node("c").group().operator().status()).safeToSwitchOff())
        .containsExactly("c");
  }

  @Test
  void aBackupRecordsWhatIsLost() {
    found("b");
    SimClient doomed = group.client("c");
    world.await(doomed.activate("inventory", "p", Claim.FAIL.orCreate()));
    group.isolate(group.site("c"));
    world.runFor(ofSeconds(8));
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
    world.runFor(ofSeconds(60));
    group.change("a", new ConfigChange.Abandon("c"));
    world.runFor(ofSeconds(30));
    var keeper = new Keeper(group, () -> group.host("a/h1"), Keeper.PATIENCE);
    Keeper.Backup backup = keeper.backup();
    world.await(group.client("a").activate("inventory", "p", Claim.FAIL.acceptingLoss()));

    keeper.restore(backup);
    world.runFor(ofSeconds(2));

    Async<ErrorCode> answer =
        group
            .client("a")
            .activate("inventory", "p", Claim.FAIL)
            .handle(_ -> Async.of(ErrorCode.OWNED), refusal -> Async.of(refusal.code()));
    assertThat(world.await(answer)).isEqualTo(ErrorCode.LOST);
  }

  private void found(String... older) {
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(name -> group.addCluster(name, 3, 3));
    group.site(older).forEach(host -> host.install(Release.OLDEST_PEER));
    group.init(2);
    group.found(clusters, List.of(SimGroup.INVENTORY));
    world.runFor(ofSeconds(5));
  }
}
