package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.layout.GiveUpGuard;
import io.tenure.core.wire.CopyRequest;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator reaches for {@code config give-up} too soon. The racks are r1, r2, r3 and r1. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class SalvageTest {
  private static final List<String> IDS = IntStream.range(0, 32).mapToObj(n -> "p" + n).toList();
  private static final List<String> LOST = List.of("h2", "h3");

  private final World world;
  private final SimGroup group;

  SalvageTest(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    List.of("r1", "r2", "r3", "r1").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
    group.init(8);
    group.found(group.clusters(), List.of(SimGroup.INVENTORY));
    SimClient game = group.client("a");
    for (String id : IDS) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(game.write(held, "sword"));
      world.await(game.release(held));
    }
  }

  @Test
  void shardsThatCanBeGatheredAreNotGivenUp() {
    splitOverARackAndLoseTheOthers();

    assertThatThrownBy(() -> mayGiveUp(false)).hasMessageContainingAll("--gather", "--force");
    mayGiveUp(true);

    world.await(group.node("a").controller().recover(List.of(), false, RecoveryOption.GATHER));
    everyWriteIsServed();
  }

  @Test
  void norAreThoseThatOnlyWaitForUnchanged() {
    rebuildWithoutUnchanged();

    assertThatThrownBy(() -> mayGiveUp(false)).hasMessageContainingAll("--unchanged", "--force");
    mayGiveUp(true);
  }

  @Test
  void norThoseThatAreAboutToReopen() {
    rebuildWithoutUnchanged();
    world.await(group.node("a").aftermath().questions().unchanged("test"));

    assertThatThrownBy(() -> mayGiveUp(true)).hasMessageContaining("about to reopen");
    everyWriteIsServed();
  }

  @Test
  void gatheringWaitsUntilADarkClusterIsRetired() {
    GiveUpGuard salvage = group.node("a").aftermath().salvage();
    world.await(salvage.requireGroupInReach());
    group.hosts("b").forEach(Machine::powerOff);

    assertThatThrownBy(() -> world.await(salvage.requireGroupInReach()))
        .hasMessageContainingAll("without b", "config retire");

    group.change("a", new ConfigChange.Retire(List.of("b"), true, "c"));
    world.await(salvage.requireGroupInReach());
  }

  private void mayGiveUp(boolean force) {
    world.await(group.node("a").aftermath().salvage().requireNoneLeft(force));
  }

  private void everyWriteIsServed() {
    world.runFor(ofMinutes(1));
    mayGiveUp(false);
    SimClient game = group.client("b");
    assertThat(IDS)
        .map(id -> Stage.text(world.await(game.activate("inventory", id, Claim.FAIL))))
        .containsOnly("sword");
  }

  private void rebuildWithoutUnchanged() {
    LOST.forEach(name -> host(name).powerOff());
    world.runFor(ofSeconds(5));
    world.await(
        group.persist(
            () -> group.node("a").controller().recover(LOST, true, RecoveryOption.SWITCHED_OFF)));
    addTwoRacks();
    world.runFor(ofMinutes(1));
  }

  /** Each host of r1 ends up as the other's unfilled substitute, or with a gap of grants. */
  private void splitOverARackAndLoseTheOthers() {
    SimNetwork.Fault held = world.network().drop(flight -> flight.body() instanceof CopyRequest);
    List.of("h1", "h4").forEach(name -> host(name).powerOff());
    world.runFor(ofSeconds(6));
    SimClient game = group.client("a");
    IDS.forEach(id -> world.await(game.activate("inventory", id, Claim.FAIL).then(game::release)));
    host("h4").start();
    world.runFor(ofSeconds(6));
    addTwoRacks();
    world.runFor(ofSeconds(15));
    LOST.forEach(name -> host(name).powerOff());
    host("h1").start();
    held.heal();
    world.runFor(ofSeconds(10));
    world.await(group.persist(() -> group.node("a").controller().recover(LOST, false)));
    world.runFor(ofMinutes(1));
  }

  private void addTwoRacks() {
    List.of("r4", "r5").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
  }

  private Machine<Node> host(String name) {
    return group.host("a/" + name);
  }
}
