package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which deletes excuse a loss. */
class LossWatchTest {
  /** It has ended with no answer. */
  private static final Call DELETE = call(Op.DELETE, 5, 10).ended(20, Call.UNKNOWN);

  @Test
  void itMayHaveHappened() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 0), call(Op.RELEASE, 5, 30))).isTrue();
  }

  @Test
  void soItMayIfTheNameBeganAgain() {
    assertThat(mayHaveDeleted(call(Op.ACTIVATE, 7, 50), call(Op.ACTIVATE, 6, 30).with(0, 0)))
        .isTrue();
  }

  @Test
  void butNotIfTheNextOwnerGotAState() {
    assertThat(mayHaveDeleted(call(Op.ACTIVATE, 6, 30))).isFalse();
  }

  @Test
  void norIfItsOwnerWentOn() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 30))).isFalse();
    assertThat(mayHaveDeleted(call(Op.READ, 5, 30))).isFalse();
  }

  @Test
  void norIfASaveEndedItsEpoch() {
    assertThat(mayHaveDeleted(call(Op.WRITE, 5, 15).releasing(true))).isFalse();
  }

  @Test
  void aDeletedNameMayBeLostOnlyOnceOlderCopiesHaveBeenKept() {
    var world = new World(1);
    var group = new SimGroup(world, Settings.DEFAULTS);
    List.of("a", "b").forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.init(2);
    group.skipComparingMaps();
    group.found(List.of("a", "b"), List.of(new ClassSpec("inventory", 1, false, List.of())));
    var watch = new LossWatch(group);
    SimClient game = group.client("b");
    world.await(game.delete(world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()))));
    long deletedUs = world.nowNanos() / 1000;
    Machine<Node> host = group.host("b/h1");
    SimDisk.Snapshot older = host.disk().snapshot();
    group.change("a", new ConfigChange.Inject(List.of("a", "b"), false, null));
    world.runFor(Duration.ofSeconds(5));
    host.kill();
    host.disk().restore(older);
    host.start();
    world.runFor(Duration.ofSeconds(15));
    world.await(host.get().controller().recover(List.of(), true));
    world.runFor(Duration.ofSeconds(20));
    group.change("b", new ConfigChange.KeepOlder("b", host.get().controller().clusterId()));

    assertThatThrownBy(() -> world.await(group.client("b").activate("inventory", "p", Claim.FAIL)));
    assertThat(group.history()).extracting(Call::outcome).contains("LOST");
    watch.check();

    group.history().add(call(Op.ACTIVATE, 0, deletedUs + 1).ended(deletedUs + 2, "LOST"));
    assertThatThrownBy(watch::check).hasMessageContaining("though the object was last at");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepingOlderCopiesMayUndoWhatWasSavedInAnAbandonedCluster(boolean byUpdate) {
    var kept = keepOlderAfterSavingIn("c", byUpdate);

    kept.group().check(kept.watch()::mayUndo);
    assertThatThrownBy(kept.group()::check).hasMessageContaining("OWNER_SEES_EVERYTHING");
  }

  /** One rack has every write, so a seed's disaster never does what these disks do. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepingOlderCopiesExcusesNoLossInTheRebuiltCluster(boolean byUpdate) {
    var kept = keepOlderAfterSavingIn("b", byUpdate);

    assertThatThrownBy(() -> kept.group().check(kept.watch()::mayUndo))
        .hasMessageContaining("OWNER_SEES_EVERYTHING");
  }

  private record Watched(SimGroup group, LossWatch watch) {}

  /** Cluster b forgets all since its save of "old", and c is abandoned. */
  private static Watched keepOlderAfterSavingIn(String cluster, boolean byUpdate) {
    var world = new World(1);
    Settings usual = Settings.DEFAULTS;
    var group =
        new SimGroup(
            world,
            new Settings(
                usual.gossipInterval(),
                usual.sessionTtl(),
                usual.hostLease(),
                usual.standing(),
                Duration.ofSeconds(5),
                true));
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(each -> group.addCluster(each, 1, 1));
    group.init(2);
    group.skipComparingMaps();
    group.found(clusters, List.of(new ClassSpec("inventory", 1, false, List.of())));
    var watch = new LossWatch(group);
    save(group, "b", "old");
    Machine<Node> host = group.host("b/h1");
    SimDisk.Snapshot older = host.disk().snapshot();
    if (byUpdate) {
      SimClient game = group.client(cluster);
      world.await(game.release(world.await(game.activate("inventory", "p", Claim.FAIL))));
      String tag = world.await(game.look("inventory", "p")).getTag();
      world.await(game.update("inventory", "p", tag, ByteString.copyFromUtf8("new")));
      world.runFor(Duration.ofSeconds(10));
    } else {
      save(group, cluster, "new");
    }
    host.powerOff();
    host.disk().restore(older);
    host.start();
    world.runFor(Duration.ofSeconds(15));
    world.await(host.get().controller().recover(List.of(), false, RecoveryOption.PUT_BACK));
    world.runFor(Duration.ofSeconds(40));
    group.isolate(group.site("c"));
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
    world.runFor(Duration.ofSeconds(60));
    group.change("a", new ConfigChange.Abandon("c"));
    group.change("b", new ConfigChange.KeepOlder("b", host.get().controller().clusterId()));
    world.runFor(Duration.ofSeconds(10));
    world.await(group.client("b").activate("inventory", "p", Claim.FAIL));
    return new Watched(group, watch);
  }

  private static void save(SimGroup group, String cluster, String state) {
    SimClient game = group.client(cluster);
    World world = group.world();
    Holding held = world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()));
    world.await(game.write(held, state));
    world.await(game.release(held));
    world.runFor(Duration.ofSeconds(10));
  }

  private static boolean mayHaveDeleted(Call... others) {
    return LossWatch.mayHaveDeleted(DELETE, List.of(others));
  }

  private static Call call(Op op, long epoch, long startUs) {
    return Call.begin(op, "inventory", "p", 1, startUs)
        .under(epoch)
        .with(1, 1)
        .ended(startUs + 1, Call.OK);
  }
}
