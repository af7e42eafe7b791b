package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy passes over a record that was granted later, so that grant must stay in the log. */
class PassedOverRecordsTest {
  private static final List<String> IDS = IntStream.range(0, 64).mapToObj(n -> "p" + n).toList();

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private Machine<Node> first;
  private Machine<Node> substitute;
  private SimClient game;

  @BeforeEach
  void saveAll() {
    List.of("r1", "r2", "r3", "r1").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
    group.init(16);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.INVENTORY));
    first = group.host("a/h1");
    substitute = group.host("a/h4");
    game = group.client("a");
    for (String id : IDS) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(game.write(held, "sword"));
      world.await(game.release(held));
    }
    world.runFor(ofSeconds(5));
  }

  @Test
  void aSubstituteKeepsTheGrantsThatItsTermStartedWith() {
    grantAll();
    first.pause();
    var joins = new ArrayList<SimNetwork.Flight>();
    world
        .network()
        .watch(
            flight -> {
              if (flight.to().equals(substitute) && startsWithATail(flight)) {
                joins.add(flight);
              }
            });
    SimNetwork.Fault unopened =
        world
            .network()
            .drop(
                flight ->
                    flight.from().equals(substitute) && flight.body() instanceof ShardBatchAck);
    world.runUntil(() -> !joins.isEmpty());
    world.runFor(ofMillis(100));
    loseOtherRacks();
    unopened.heal();
    first.resume();

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
  }

  @Test
  void oneThatWasLeftOutTakesNoPagesFromALogThatWentOnWithoutIt() {
    var asked = new ArrayList<SimNetwork.Flight>();
    SimNetwork.Fault unfilled =
        world.network().drop(flight -> flight.body() instanceof CopyRequest && asked.add(flight));
    first.powerOff();
    world.runUntil(ofMinutes(15), () -> asked.size() >= 4);
    SimNetwork.Fault leftOut =
        world
            .network()
            .drop(
                flight ->
                    (flight.from().equals(substitute) || flight.to().equals(substitute))
                        && !(flight.body() instanceof CopyRequest)
                        && !(flight.body() instanceof CopyPage));
    world.runFor(ofSeconds(8));
    grantAll();
    world.runFor(ofSeconds(3));
    unfilled.heal();
    world.runFor(ofSeconds(20));
    loseOtherRacks();
    leftOut.heal();
    first.start();

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
  }

  private static boolean startsWithATail(SimNetwork.Flight flight) {
    return flight.body() instanceof ShardBatch batch
        && batch.getRunsList().stream()
            .anyMatch(run -> run.hasStart() && run.getEntriesCount() > 0);
  }

  private void grantAll() {
    List<Async<Holding>> grants =
        IDS.stream()
            .map(id -> group.persist(() -> game.activate("inventory", id, Claim.FAIL)))
            .toList();
    grants.forEach(world::await);
  }

  private void loseOtherRacks() {
    List.of("a/h2", "a/h3").forEach(name -> group.host(name).powerOff());
  }

  private List<String> grantedAfterARebuild() {
    world.runFor(ofSeconds(5));
    world.await(
        group.persist(
            () ->
                first
                    .get()
                    .controller()
                    .recover(List.of("h2", "h3"), true, SWITCHED_OFF, UNCHANGED)));
    List.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofMinutes(2));
    var answers = new ArrayList<String>();
    SimClient next = group.client("a");
    IDS.forEach(
        id ->
            next.activate("inventory", id, Claim.FAIL)
                .whenDone(
                    held -> answers.add(Stage.text(held)),
                    refusal -> answers.add(refusal.code() + " " + refusal.reason())));
    world.runFor(ofSeconds(30));
    return answers;
  }
}
