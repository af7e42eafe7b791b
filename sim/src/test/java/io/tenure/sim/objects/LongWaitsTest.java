package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ClusterRequest.KindCase;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Letters and moves end soon after whatever held them up, and hold up no others meanwhile. */
class LongWaitsTest {
  /** Leaves a courier room for 65 records. */
  private static final int HEAP_BYTES = 4 << 20;

  @Test
  void moreWaitingLettersThanHostsHaveRoomForStopNoOthersAndAllArrive() {
    Stage stage = withSmallHeaps();
    var story = new Exchanges(stage);
    Holding bank = story.holding("b", RACK, "bank", "");
    Holding bob = story.holding("b", RACK, "bob", "");
    SimNetwork.Fault outOfReach = story.drop(Exchanges.about("bank"));
    List<String> coins = IntStream.range(0, 300).mapToObj(i -> "coin" + i).toList();
    coins.forEach(
        coin -> stage.await(story.give("a", story.holding("a", RACK, coin, coin), "bank")));
    stage.run(60);

    stage.await(story.give("a", story.holding("a", RACK, "ann", "sword"), "bob"));
    stage.run(1);
    assertThat(story.inbox("b", bob)).containsExactly("sword");
    assertThat(stage.world.probe("transfer_put_off")).isPositive();

    outOfReach.heal();
    stage.run(30);
    assertThat(story.inbox("b", bank)).containsExactlyInAnyOrderElementsOf(coins);
  }

  @Test
  void andSoTheyDoIfTheirShardsChangePrimariesMeanwhile() {
    Stage stage = withSmallHeaps();
    var story = new Exchanges(stage);
    Holding bank = story.holding("b", RACK, "bank", "");
    SimNetwork.Fault outOfReach = story.drop(Exchanges.about("bank"));
    List<String> coins = IntStream.range(0, 300).mapToObj(i -> "coin" + i).toList();
    coins.forEach(
        coin -> stage.await(story.give("a", story.holding("a", RACK, coin, coin), "bank")));
    for (Machine<?> host : stage.group.hosts("a")) {
      stage.run(20);
      SimNetwork.Fault cut = stage.group.isolate(List.<Machine<?>>of(host));
      stage.run(5);
      cut.heal();
    }
    stage.run(20);

    outOfReach.heal();
    stage.run(30);
    assertThat(story.inbox("b", bank)).containsExactlyInAnyOrderElementsOf(coins);
  }

  @Test
  void moreUnfinishedMovesThanHostsCanNoteAllEndSoonAfterTheCut() {
    Stage stage = withSmallHeaps();
    List<String> ids = IntStream.range(0, 2_400).mapToObj(i -> "p" + i).toList();
    ids.forEach(id -> stage.put("a", RACK, id, "sword"));
    var told = new HashSet<String>();
    SimNetwork.Fault unheard = stage.drop(KindCase.RECEIVED, (_, _) -> true);
    SimNetwork.Fault unasked = stage.drop(KindCase.COLLECT_FROM, (_, _) -> true);
    ids.forEach(id -> stage.get("b", RACK, id));
    stage.run(60);
    assertThat(stage.world.probe("owed_work_left_to_scan")).isPositive();

    unheard.heal();
    unasked.heal();
    new Exchanges(stage)
        .drop(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && request.hasReceived()) {
                told.add(request.getId());
              }
              return false;
            });
    stage.run(150);

    assertThat(told).hasSameSizeAs(ids);
  }

  private static Stage withSmallHeaps() {
    return new Stage(
        new World(1),
        3,
        group -> group.hosts().forEach(host -> host.heap(HEAP_BYTES)),
        List.of("a", "b", "c"));
  }

  @Test
  void aMoveThatWasCutOffForMinutesEndsByItself() {
    Stage stage = afterACutInMidMove();
    stage.run(40);
    assertThat(stage.world.probe("move_collected_late")).isOne();
  }

  @Test
  void andAtOnceForALookOrAPost() {
    Stage stage = afterACutInMidMove();
    var story = new Exchanges(stage);
    assertThat(story.look("c", RACK, "ann")).isEqualTo("sword");
    assertThat(story.post("c", RACK, "ann", "coins", stage.world.wallMillis())).isEqualTo("new");
  }

  private static Stage afterACutInMidMove() {
    Stage stage = Stage.of("a", "b", "c");
    var story = new Exchanges(stage);
    stage.put("a", RACK, "ann", "sword");
    SimNetwork.Fault cut =
        story.drop(
            flight ->
                flight.body() instanceof ClusterAnswer answer
                    && answer.toString().contains("sword"));
    stage.client("b").activate(RACK, "ann", Claim.FAIL);
    stage.run(1);
    stage.killClient("b");
    stage.run(300);
    assertThat(story.look("c", RACK, "ann")).isEqualTo("UNAVAILABLE");

    cut.heal();
    return stage;
  }
}
