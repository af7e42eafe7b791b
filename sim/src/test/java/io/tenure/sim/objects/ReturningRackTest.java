package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardState;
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

/**
 * The racks are r1, r2, r3 and r3. Copies from h3 to h4 finish while the shards are not spread as
 * their rules demand. One rack is then all that survives, before anything more has been copied.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ReturningRackTest {
  private static final List<String> IDS = IntStream.range(0, 32).mapToObj(n -> "p" + n).toList();

  private final World world;
  private final SimGroup group;

  ReturningRackTest(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    group.checkDrops();
    List.of("r1", "r2", "r3", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
  }

  @Test
  void aRackThatWasOffAsADrainEndedHasEveryWrite() {
    saveAll();
    drainWhile(host("h1")::powerOff);

    assertThat(shownAfterLosingAllBut("h1")).containsOnly("sword");
  }

  @Test
  void alsoIfAnEarlierReleaseTookThoseTermsForSettled() {
    host("h2").install(Release.V0_3_1);
    saveAll();
    drainWhile(host("h1")::powerOff);
    assertThat(shards()).anyMatch(shard -> !shard.getFormerList().contains("h1"));

    assertThat(shownAfterLosingAllBut("h1")).containsOnly("sword");
  }

  @Test
  void theDrainEndsOnlyOnceThatRackIsBack() {
    saveAll();
    drainWhile(host("h1")::powerOff);
    assertThat(leftOnTheDrainedHost()).isPositive();

    host("h1").start();
    world.runFor(ofMinutes(2));

    assertThat(leftOnTheDrainedHost()).isZero();
    assertThat(host("h3").get().shards().replicasHeld()).isZero();
  }

  @Test
  void aDrainedHostKeepsItsCopiesIfItsSuccessorMovesToAnotherRack() {
    saveAll();
    world.await(group.persist(() -> group.node("a").layout().drain("h4")));
    world.runFor(ofSeconds(30));
    world.await(group.persist(() -> group.node("a").layout().undrain("h4")));
    drainWhile(
        () -> {
          host("h3").powerOff();
          group.tags(host("h4")).put("rack", "r2");
          host("h4").restart();
        });
    assertThat(shards()).anyMatch(shard -> shard.getFormerList().contains("h3"));
    // If the horizon passed these grants, h3 would have to give up all that it has.
    SimClient game = group.client("a");
    IDS.forEach(id -> world.await(game.activate("inventory", id, Claim.FAIL).then(game::release)));
    world.runFor(ofMinutes(25));

    assertThat(shownAfterLosingAllBut("h3")).containsOnly("sword");
  }

  @Test
  void aTermSettlesOnceTheRuleThatItBrokeIsTakenBack() {
    saveAll();
    var impossible = new ClassSpec("inventory", 3, false, List.of("rack = r9"));
    drainWhile(() -> apply(impossible));
    assertThat(leftOnTheDrainedHost()).isPositive();

    apply(SimGroup.INVENTORY);
    world.runFor(ofMinutes(1));

    assertThat(leftOnTheDrainedHost()).isZero();
    assertThat(host("h3").get().shards().replicasHeld()).isZero();
  }

  private void apply(ClassSpec form) {
    group.change("a", new Change.ApplyClasses(List.of(form)));
  }

  private int leftOnTheDrainedHost() {
    return world
        .await(group.persist(() -> group.node("a").layout().drainProgress("h3")))
        .replicasLeft();
  }

  private void saveAll() {
    group.init(8);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
    SimClient game = group.client("a");
    for (String id : IDS) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(game.write(held, "sword"));
      world.await(game.release(held));
    }
    world.runFor(ofSeconds(5));
  }

  /** The trouble comes when h4 has joined the shards of h3, and has yet to be filled. */
  private void drainWhile(Runnable trouble) {
    SimNetwork.Fault held = world.network().drop(flight -> flight.body() instanceof CopyRequest);
    world.await(group.persist(() -> group.node("a").layout().drain("h3")));
    world.runFor(ofSeconds(5));
    assertThat(shards()).anyMatch(shard -> Terms.hosts(shard.getOpen()).size() == 4);
    trouble.run();
    world.runFor(ofSeconds(10));
    held.heal();
    world.runFor(ofSeconds(90));
  }

  private List<String> shownAfterLosingAllBut(String survivor) {
    SimNetwork.Fault held = world.network().drop(flight -> flight.body() instanceof CopyRequest);
    host(survivor).start();
    world.runFor(ofSeconds(10));
    List<String> lost =
        group.hosts("a").stream().map(Machine::name).filter(n -> !n.equals(survivor)).toList();
    lost.forEach(name -> host(name).powerOff());
    held.heal();
    world.runFor(ofSeconds(5));
    world.await(
        group.persist(
            () ->
                group
                    .node("a")
                    .controller()
                    .recover(lost, true, RecoveryOption.SWITCHED_OFF, RecoveryOption.UNCHANGED)));
    List.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofMinutes(2));
    SimClient game = group.client("a");
    return IDS.stream()
        .map(id -> game.activate("inventory", id, Claim.FAIL))
        .map(
            claim ->
                claim.handle(got -> Async.of(Stage.text(got)), why -> Async.of(why.code().name())))
        .map(world::await)
        .toList();
  }

  private List<ShardState> shards() {
    return host("h2").get().shards().map().states().stream()
        .filter(shard -> shard.getPlacement().getTable() != ShardId.DIRECTORY)
        .toList();
  }

  private Machine<Node> host(String name) {
    return group.host("a/" + name);
  }
}
