package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One object's save is on every member but its vouch is held up, and another of its shard is free.
 */
class OvertakingGrantTest {
  private static final ShardId SHARD = new ShardId(2, 1);
  private static final List<String> IDS =
      IntStream.range(0, 20)
          .mapToObj(n -> "p" + n)
          .filter(id -> Ids.shard(Ids.hash(id), 2) == SHARD.index())
          .toList();
  private static final String SAVED = IDS.get(0);
  private static final String FREE = IDS.get(1);

  private final Stage stage = Stage.of("a", "b");
  private final SimClient first = stage.group.client("a");
  private final SimClient rival = stage.group.client("a");
  private final List<Machine<Node>> members;
  private final SimNetwork.Fault unvouched;
  private final Async<?> save;

  OvertakingGrantTest() {
    stage.put("a", "inventory", FREE, "sword");
    stage.put("a", "inventory", SAVED, "old");
    Holding held = stage.hold("a", "inventory", SAVED);
    stage.await(first.session());
    stage.await(rival.session());
    var state = Objects.requireNonNull(stage.group.node("a").shards().map().state(SHARD));
    members = Terms.hosts(state.getOpen()).stream().map(n -> stage.group.host("a/" + n)).toList();
    unvouched =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof ShardBatch batch
                        && batch.getRunsList().stream()
                            .anyMatch(run -> run.getUnvouchedFrom() > 0));
    save = stage.client("a").write(held, "new");
    stage.world.runFor(ofMillis(20));
  }

  @Test
  void theGrantDoesNotWaitAndIsGivenOnlyOnce() {
    long lodged = stage.world.probe("shard_grant_lodged");
    Holding owner = overtake();
    assertThat(stage.world.probe("shard_grant_lodged")).isEqualTo(lodged);
    Async<Holding> second = rival.activate("inventory", FREE, Claim.FAIL);
    Async<?> write = first.write(owner, "shield");
    stage.world.runFor(ofMillis(20));
    unvouched.heal();

    assertThat(stage.refusal(second)).isEqualTo(ErrorCode.OWNED);
    stage.await(write);
    stage.await(save);
    stage.group.check();
  }

  @Test
  void itStillWaitsForEveryMemberIfItCannotBeLodged() {
    stage.world.network().drop(flight -> flight.body() instanceof RaftEnvelope);
    stage
        .world
        .network()
        .drop(
            flight -> flight.body() instanceof ShardBatch && flight.to().equals(members.getLast()));
    Async<Holding> grant = first.activate("inventory", FREE, Claim.FAIL);
    stage.world.runFor(ofMillis(50));
    assertThat(grant.isDone()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itOutlivesAPowerCut(int hosts) {
    Holding owner = overtake();
    members.subList(0, hosts).forEach(Machine::powerOff);
    unvouched.heal();
    members.subList(0, hosts).forEach(Machine::start);
    stage.run(5);

    assertThat(stage.refusal(rival.activate("inventory", FREE, Claim.FAIL)))
        .isEqualTo(ErrorCode.OWNED);
    stage.await(first.write(owner, "shield"));
    stage.group.check();
  }

  @Test
  void aRebuildThatDropsItWithTheSaveOutwaitsItsOwner() {
    Holding owner = overtake();
    members.forEach(Machine::powerOff);
    unvouched.heal();

    stage.rebuild("a");

    Holding next =
        stage.await(
            stage.group.persist(
                () -> stage.group.client("a").activate("inventory", FREE, Claim.FAIL)));
    assertThat(stage.world.probe("shard_unvouched_dropped")).isPositive();
    assertThat(owner.isOwned()).isFalse();
    assertThat(next.epoch()).isGreaterThan(owner.epoch());
    assertThat(Stage.text(next)).isEqualTo("sword");
    stage.group.check();
  }

  private Holding overtake() {
    Async<Holding> grant = first.activate("inventory", FREE, Claim.FAIL);
    stage.world.runFor(ofMillis(10));
    assertThat(save.isDone()).isFalse();
    assertThat(Stage.text(grant.now())).isEqualTo("sword");
    return grant.now();
  }
}
