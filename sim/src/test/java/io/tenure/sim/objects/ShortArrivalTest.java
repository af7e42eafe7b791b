package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A rack of b goes silent just as a record arrives, so that it commits on the other two alone. */
class ShortArrivalTest {
  private static final String ID = Imports.ids(1).getFirst();
  private static final String STATE = Imports.state(ID);

  /** Tables are numbered by their classes' names. */
  private static final int INVENTORY_TABLE = 2;

  private final Stage stage = Stage.of("a", "b", "c");
  private final Machine<Node> silent = backupOnly();
  private int receipts;

  @Test
  void theSenderOfAMoveKeepsTheState() {
    stage.put("a", "inventory", ID, STATE);

    stage.client("b").activate("inventory", ID, Claim.FAIL);
    stage.run(70);

    assertCommittedShort();
    assertThat(receipts).isZero();
    silent.resume();
    assertThat(stage.world.pollWithin(Duration.ofMinutes(2), () -> receipts > 0)).isTrue();
  }

  @Test
  void aHandoverDoesNotFinish() {
    stage.put("a", "inventory", ID, STATE);

    stage.retire("c", "a", "b");
    stage.run(90);

    assertCommittedShort();
    assertThat(stage.records("a")).anyMatch(key -> key.id().equals(ID));
    silent.resume();
    stage.awaitHandover("c");
  }

  @Test
  void anImportIsNotToldThatItsObjectIsThere() {
    importIntoB();
    stage.run(10);

    assertCommittedShort();
    stage.refusal(importIntoB());
    silent.resume();
    stage.run(30);
    assertThat(stage.await(importIntoB())).containsExactly(RestoreOutcome.RESTORE_IDENTICAL);
  }

  @Test
  void aWriteThatAGrantHasShownOutlastsTwoRacks() {
    Holding owner = stage.hold("b", "inventory", ID);
    stage.await(stage.client("b").write(owner, "before"));
    stage.refusal(stage.client("b").write(owner, STATE));
    stage.await(stage.client("b").release(owner));
    assertThat(stage.refusal(stage.client("b").activate("inventory", ID, Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    // It rejoins, but copies nothing that it missed.
    var uncopied = stage.world.network().drop(flight -> flight.body() instanceof CopyPage);
    silent.resume();
    stage.run(30);
    String shown = stage.get("b", "inventory", ID);
    assertThat(shown).isEqualTo(STATE);

    List<Machine<Node>> lost =
        stage.group.hosts("b").stream().filter(host -> host != silent).toList();
    lost.forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    uncopied.heal();
    silent.restart();
    stage.run(3);
    List<String> names = lost.stream().map(Machine::name).toList();
    stage.await(
        stage.group.persist(
            () -> silent.get().controller().recover(names, true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    stage.killClient("b");
    stage.run(30);

    assertThat(stage.get("b", "inventory", ID)).isEqualTo(shown);
  }

  @Test
  void norDoesAReadOrALaterPrimaryShowItEarlierWhileOtherObjectsAreServed() {
    List<String> others = Imports.ids(9).subList(1, 9);
    others.forEach(id -> stage.put("b", "inventory", id, "saved"));
    Hold owner = stage.holdDeaf("b", "inventory", ID);
    stage.raw("b", Stage.write(owner, 1, "before"));
    List<Machine<Node>> left =
        stage.group.hosts("b").stream().filter(host -> host != silent).toList();
    var client = stage.client("b");
    stage.await(client.raw(left.getFirst(), Stage.write(owner, 2, STATE)));
    stage.run(5);

    assertCommittedShort();
    Response read = stage.await(client.raw(left.getFirst(), Request.newBuilder().setRead(owner)));
    assertThat(read.getFailure().getMessage()).contains("too few replicas");
    assertThat(stage.await(client.raw(left.getFirst(), Request.newBuilder().setRelease(owner))))
        .matches(released -> !released.hasFailure());
    assertThat(others).allMatch(id -> stage.get("b", "inventory", id).equals("saved"));

    stage.world.network().drop(flight -> flight.body() instanceof CopyPage);
    silent.resume();
    stage.run(30);
    left.stream().filter(ShortArrivalTest::leadsId).findAny().orElseThrow().kill();
    stage.run(5);
    stage.refusal(stage.client("b").activate("inventory", ID, Claim.FAIL));
    assertThat(others).allMatch(id -> stage.get("b", "inventory", id).equals("saved"));
  }

  @Test
  void anAcknowledgedWriteIsServedThoughItsPrimaryGoesSilentAsItAnswers() {
    Holding owner = stage.hold("b", "inventory", ID);
    Machine<Node> primary =
        stage.group.hosts("b").stream().filter(ShortArrivalTest::leadsId).findAny().orElseThrow();
    stage.await(stage.client("b").write(owner, "saved"));
    primary.powerOff();
    stage.run(5);

    stage.await(stage.client("b").release(owner));
    assertThat(stage.get("b", "inventory", ID)).isEqualTo("saved");
  }

  private static boolean leadsId(Machine<Node> host) {
    return host.get().loop().shards().primaries().stream().anyMatch(ShortArrivalTest::hasId);
  }

  private Async<List<RestoreOutcome>> importIntoB() {
    return Imports.load(stage.group.node("b"), "inventory", List.of(ID));
  }

  private Machine<Node> backupOnly() {
    return stage.group.hosts("b").stream().filter(host -> !leadsId(host)).findFirst().orElseThrow();
  }

  private static boolean hasId(PrimaryHandle primary) {
    return primary.shard().equals(new ShardId(INVENTORY_TABLE, Ids.shard(Ids.hash(ID), 2)));
  }

  /** Pauses the host at the moment when the record is sent to it. */
  @BeforeEach
  void silenceOnArrival() {
    var once = new AtomicBoolean();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && request.hasReceived()) {
                receipts++;
              }
              if (flight.to() == silent && bringsRecord(flight) && !once.getAndSet(true)) {
                silent.pause();
              }
            });
  }

  private static boolean bringsRecord(SimNetwork.Flight flight) {
    return flight.body() instanceof ShardBatch batch
        && batch.getRunsList().stream()
            .flatMap(run -> run.getEntriesList().stream())
            .anyMatch(entry -> entry.getBody().toStringUtf8().equals(STATE));
  }

  private void assertCommittedShort() {
    assertThat(stage.world.probe("shard_save_misplaced")).isPositive();
  }
}
