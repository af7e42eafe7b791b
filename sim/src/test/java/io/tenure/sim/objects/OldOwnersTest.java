package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Hold;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Nothing is marked lost, and so open to a new owner, while an old one may be at work. */
class OldOwnersTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Forgetting forgetting = new Forgetting(stage);
  private final String id = idIn(INVENTORY, 0, "p");

  @Test
  void anOwnerIsOutwaitedThoughTheLastPointerToItsSeatIsGone() {
    Hold old = ownInBAfterAIsAbandoned();
    forgetting.giveUp("b", INVENTORY, 0);

    startAgainInC();

    assertThat(stage.group.node("b").sessions().live(old.getSession())).isNull();
  }

  @Test
  void anOwnerIsOutwaitedThoughARestartGaveItsSessionAnotherMinute() {
    Hold old = ownInBAfterAIsAbandoned();
    forgetting.giveUp("b", INVENTORY, 0);
    stage.run(45);
    stage.group.hosts("b").forEach(Machine::kill);
    stage.group.hosts("b").forEach(Machine::start);
    stage.run(35);
    assertThat(stage.group.node("b").sessions().live(old.getSession())).isNotNull();

    startAgainInC();

    assertThat(stage.group.node("b").sessions().live(old.getSession())).isNull();
  }

  private Hold ownInBAfterAIsAbandoned() {
    stage.put("a", "inventory", id, "sword");
    Hold old = stage.holdDeaf("b", "inventory", id);
    stage.run(2);
    forgetting.lose("a", "c");
    return old;
  }

  private void startAgainInC() {
    SimClient patient = stage.group.client("c", Duration.ofSeconds(100));
    Async<Holding> claim = patient.activate("inventory", id, Claim.FAIL.acceptingLoss());
    stage.world.runWithin(Duration.ofSeconds(101), claim::isDone);
    stage.await(claim);
  }
}
