package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rack of two loses power and comes back host by host, just before the other racks are lost. */
class SplitOverARackTest {
  private static final List<String> IDS = IntStream.range(0, 32).mapToObj(n -> "p" + n).toList();

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @Test
  void aRebuildFromItHasEveryWrite() {
    assertThat(grantedAfterARebuild(false)).hasSameSizeAs(IDS).containsOnly("sword");
  }

  @Test
  @ExpectedToFail(
      value = "rebuild-loses-shard-split-over-rack: a substitute forgoes no gap of mere grants",
      withExceptions = AssertionError.class)
  void alsoIfObjectsWereClaimedWhileItWasOff() {
    assertThat(grantedAfterARebuild(true)).hasSameSizeAs(IDS).containsOnly("sword");
  }

  private List<String> grantedAfterARebuild(boolean claimedMeanwhile) {
    List.of("r1", "r2", "r3", "r1").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
    group.init(8);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
    SimClient game = group.client("a");
    for (String id : IDS) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(game.write(held, "sword"));
      world.await(game.release(held));
    }
    Machine<Node> first = group.host("a/h1");
    Machine<Node> spare = group.host("a/h4");
    List.of(first, spare).forEach(Machine::powerOff);
    world.runFor(ofSeconds(6));
    for (String id : claimedMeanwhile ? IDS : List.<String>of()) {
      world.await(game.release(world.await(game.activate("inventory", id, Claim.FAIL))));
    }
    spare.start();
    world.runFor(ofSeconds(6));

    List<String> lost = List.of("h2", "h3");
    lost.forEach(name -> group.host("a/" + name).powerOff());
    first.start();
    world.runFor(ofSeconds(5));
    world.await(group.persist(() -> first.get().controller().recover(lost, true)));
    List.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofMinutes(2));

    var granted = new ArrayList<String>();
    SimClient next = group.client("a");
    IDS.forEach(
        id ->
            next.activate("inventory", id, Claim.FAIL)
                .whenDone(held -> granted.add(Stage.text(held)), _ -> {}));
    world.runFor(ofSeconds(30));
    return granted;
  }
}
