package io.tenure.sim.run;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Goes past what the design promises to survive, to show that the checks notice. */
class PlantedFaultTest {
  private final SimGroup group = SimGroup.serving(1, List.of("use", "deu", "jpn"));
  private final World world = group.world();
  private final SimClient game = group.client("use");

  private Holding activate(SimClient client) {
    return world.await(client.activate("inventory", "p1", Claim.WAIT.orCreate()));
  }

  @Test
  void aWholeClusterRolledBackShowsAnOlderState() {
    Holding holding = activate(game);
    world.await(game.write(holding, "old"));
    var hosts = group.hosts("use");
    List<SimDisk.Snapshot> backups = hosts.stream().map(host -> host.disk().snapshot()).toList();
    world.await(game.write(holding, "new"));
    game.machine().kill();
    hosts.forEach(Machine::kill);
    for (int index = 0; index < hosts.size(); index++) {
      hosts.get(index).disk().restore(backups.get(index));
      hosts.get(index).start();
    }
    world.runFor(Duration.ofSeconds(5));
    group.declareCurrentIfAsked("use");
    activate(group.client("use"));
    assertThatThrownBy(group::check).hasMessageStartingWith("OWNER_SEES_EVERYTHING");
  }

  @Test
  void copiesThatShareARackAreNotPlaced() {
    var copies = new CopyWatch(group);
    ByteString state = copies.stamp(0);
    world.await(game.write(activate(game), state));
    copies.acknowledged("inventory", state);
    assertThatThrownBy(() -> copies.acknowledged("escrow", state))
        .hasMessageStartingWith("SAVED_MEANS_PLACED");
    group.hosts("use").forEach(host -> group.tags(host).put("rack", "r1"));
    assertThatThrownBy(() -> copies.acknowledged("inventory", state))
        .hasMessageStartingWith("SAVED_MEANS_PLACED");
  }

  @Test
  void aHoldLostToAnUnansweredWriteIsAnEviction() {
    SimGroup steady = SimGroup.serving(1, List.of("use"));
    SimClient game = steady.client("use");
    Holding held = steady.world().await(game.activate("inventory", "p1", Claim.FAIL.orCreate()));
    steady.world().network().drop(flight -> flight.body() instanceof ShardBatchAck);
    assertThatThrownBy(() -> steady.world().await(game.write(held, "sword")));
    steady.check("use");

    // The hold is kept through the unknown write, until a claim finds it left alone.
    game.activate("inventory", "p1", Claim.FAIL);
    steady.world().runFor(ofSeconds(1));
    assertThatThrownBy(() -> steady.check("use")).hasMessageContaining("NO_EVICTION");
  }

  /** The host is new and holds nothing, so no eviction can fail the run in place of the audit. */
  @Test
  void aFaultThatNeverHealsFailsTheRun() {
    assertThat(failureAfter(run -> run.addHost("use", Map.of("rack", "r1")).start().pause()))
        .isEqualTo("EVERY_HOST_ACTIVE");
  }

  @Test
  void soDoActiveHostsThatSaveNothing() {
    assertThat(
            failureAfter(
                run -> run.hosts("use").forEach(host -> host.disk().fillUntilFree(900 << 10))))
        .isEqualTo("FULL_SERVICE");
  }

  private static String failureAfter(Consumer<SimGroup> fault) {
    var run = new SeededRun(1, EnumSet.noneOf(Trouble.class));
    run.group().world().after(ofSeconds(20), () -> fault.accept(run.group()));
    return run.run().failure().kind();
  }
}
