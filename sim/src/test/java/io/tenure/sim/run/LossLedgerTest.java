package io.tenure.sim.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.check.Call;
import io.tenure.check.Call.Op;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ledger is told of losses that never happen, and asked about answers that nobody gave. */
class LossLedgerTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private LossLedger ledger;
  private CopyWatch copies;
  private SimClient game;

  @BeforeEach
  void found() {
    List.of("a", "b", "c", "d").forEach(name -> group.addCluster(name, 3, 3));
    copies = new CopyWatch(group);
    ledger = new LossLedger(group, copies);
    group.init(1);
    var standbys = Map.of("a", List.of("b", "c"));
    group.found(
        group.clusters(),
        List.of(
            SimGroup.INVENTORY,
            new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys, false)));
    game = group.client("a");
  }

  @Test
  void aPutBackUndoesNoWriteThatItsSnapshotHas() {
    Call first = save("inventory");
    Call inSnapshot = save("inventory");
    long snapshotUs = later();
    Call afterIt = save("inventory");
    ledger.putBack("a", snapshotUs);
    ledger.askedToKeepOlder("a");

    assertThat(ledger.mayUndo(inSnapshot, afterIt, answer("inventory", Call.OK))).isTrue();
    assertThat(ledger.mayUndo(first, inSnapshot, answer("inventory", Call.OK))).isFalse();
  }

  @Test
  void aProtectedWriteIsLostOnlyWithTwoOfItsOwnClusters() {
    save("escrow");
    ledger.askedToAbandon("a");
    ledger.askedToAbandon("d");
    assertThat(ledger.mayBeLost(answer("escrow", "LOST"))).isFalse();

    ledger.askedToAbandon("b");
    assertThat(ledger.mayBeLost(answer("escrow", "LOST"))).isTrue();
  }

  @Test
  void anUnusedNameIsLostOnlyOnceSomethingHasBeenWrittenOff() {
    Call early = answer("inventory", "LOST");
    later();
    ledger.destroyed("a", 0);
    assertThat(ledger.mayBeLost(answer("inventory", "LOST"))).isFalse();

    later();
    ledger.askedToGiveUp("a");
    assertThat(ledger.mayBeLost(answer("inventory", "LOST"))).isTrue();
    assertThat(ledger.mayBeLost(early)).isFalse();
  }

  private Call save(String className) {
    Holding held = world.await(game.activate(className, "p", Claim.FAIL.orCreate()));
    world.await(game.write(held, copies.stamp(0)));
    world.await(game.release(held));
    later();
    return group.history().stream().filter(call -> call.ok(Op.WRITE)).toList().getLast();
  }

  private Call answer(String className, String outcome) {
    long nowUs = later();
    return Call.begin(Op.LOOK, className, "p", 0, nowUs).ended(nowUs, outcome);
  }

  private long later() {
    world.runFor(Duration.ofSeconds(1));
    return world.nowNanos() / 1000;
  }
}
