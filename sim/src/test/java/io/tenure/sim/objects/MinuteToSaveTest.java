package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.config.change.Change;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The owners in a live cluster have a minute to save once it is retired. */
class MinuteToSaveTest {
  @Test
  void anObjectThatOutlivesARack() {
    savesLateInTheMinute(SimGroup.INVENTORY.name());
  }

  @Test
  void anObjectThatOutlivesItsCluster() {
    savesLateInTheMinute(SimGroup.ESCROW.name());
  }

  @Test
  void anOwnerThatIsCutOffDuringItsMinuteStopsBeforeTheNextGrant() {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    World world = group.world();
    SimClient client = group.client("a");
    Holding held = world.await(client.activate("escrow", "x", Claim.FAIL.orCreate()));
    group.change("b", new Change.Retire(List.of("a"), false, "b"));
    world.runFor(ofSeconds(30));
    world.await(client.write(held, "late"));

    group.isolate(group.site("a"));
    SimClient next = group.client("b", ofSeconds(90));
    Holding taken = world.await(next.activate("escrow", "x", Claim.FAIL));

    assertThat(held.isOwned()).isFalse();
    assertThat(Stage.text(taken)).isEqualTo("late");
    group.check();
  }

  @Test
  void soDoesOneWhoseClusterIsRebuiltWithoutIt() {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    World world = group.world();
    SimClient client = group.client("a");
    var deaf = Request.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    Machine<Node> lost = group.host("a/h2");
    long session = world.await(client.raw(lost, deaf)).getLease().getSession();
    var claim = Activate.newBuilder().setClassName("escrow").setId("x").setCreate(true);
    var activate = Request.newBuilder().setActivate(claim.setSession(session).setRequest(1));
    assertThat(world.await(client.raw(lost, activate)).hasGrant()).isTrue();
    group.change("b", new Change.Retire(List.of("a"), false, "b"));
    long retired = world.nowNanos();
    world.runFor(ofSeconds(1));
    Machine<Node> survivor = group.host("a/h1");
    var others = group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
    others.forEach(Machine::powerOff);
    others.forEach(host -> host.disk().wipe());
    world.runFor(ofSeconds(3));
    List<String> names = others.stream().map(Machine::name).toList();
    world.await(group.persist(() -> survivor.get().controller().recover(names, true)));
    others.forEach(Machine::start);

    var next = group.client("b", ofMinutes(2)).activate("escrow", "x", Claim.FAIL);
    world.runFor(ofSeconds(70).minusNanos(world.nowNanos() - retired));

    // For all that the heir knows, the lost hosts renew the owner for the whole minute.
    assertThat(next.isDone()).isFalse();
    world.await(next);
  }

  @Test
  void aClusterThatWasDarkAtItsRetirementIsNotWaitedForLonger() {
    var stage = Stage.of("a", "b", "c");
    Holding held = stage.hold("a", "escrow", "x");
    stage.darken("a");
    stage.retire("b", "a", "b");
    long retired = stage.world.nowNanos();

    stage.get("b", "escrow", "x");

    assertThat(stage.world.nowNanos() - retired).isLessThan(ofSeconds(30).toNanos());
    assertThat(held.isOwned()).isFalse();
  }

  private static void savesLateInTheMinute(String className) {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    SimClient client = group.client("a");
    Holding held = group.world().await(client.activate(className, "x", Claim.FAIL.orCreate()));

    group.change("b", new Change.Retire(List.of("a"), false, "b"));
    group.world().runFor(ofSeconds(59));

    assertThat(catchThrowable(() -> group.world().await(client.write(held, "last")))).isNull();
  }
}
