package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.RACK;
import static io.tenure.sim.objects.Exchanges.about;
import static io.tenure.sim.objects.Exchanges.step;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.TransferStep.KindCase;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Ann decides a trade of three, and no longer knows of it when the other two ask. */
class KeptTraderTest {
  private static final String ANN = Exchanges.inShard(0, "ann");
  private static final String BOB = Exchanges.inShard(1, "bob");
  private static final String CAT = Exchanges.inShard(1, "cat");

  private final Stage stage =
      new Stage(new World(1), 3, SimGroup::skipComparingMaps, List.of("a", "b", "c"));
  private final Exchanges story = new Exchanges(stage);
  private final Holding ann = story.holding("a", RACK, ANN, "axe");
  private final Holding bob = story.holding("a", RACK, BOB, "bow");
  private final Holding cat = story.holding("a", RACK, CAT, "cap");

  @Test
  void partnersThatHadAppliedTheWriteAreKept() {
    assertThat(keptAfterASnapshotWithout(_ -> false)).containsExactly("bow", "cap", "axe");
  }

  @Test
  void partnersThatWereOnlySureOfTheWriteApplyIt() {
    List<String> kept =
        keptAfterASnapshotWithout(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getStep().getDecided().getAllSure());

    assertThat(kept).containsExactly("bow", "cap", "axe");
  }

  @Test
  void noItemIsDoubledIfOnlyOneOfThemWasSure() {
    assertThat(keptAfterASnapshotWithout(step(KindCase.DECIDED).and(about(CAT))))
        .containsExactly("bow", "cap", "axe");
  }

  /** The trade ends after the snapshot, and Ann moves to b before a is put back. */
  private List<String> keptAfterASnapshotWithout(Predicate<SimNetwork.Flight> steps) {
    SimNetwork.Fault unheard = story.drop(steps.or(step(KindCase.VERDICT)));
    var trade = story.rotate("a", ann, bob, cat);
    stage.run(1);
    List<Machine<Node>> hosts = stage.group.hosts("a");
    List<SimDisk.Snapshot> images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    unheard.heal();
    stage.await(trade);
    Stream.of(ann, bob, cat).forEach(each -> stage.await(stage.client("a").release(each)));
    stage.run(5);
    stage.get("b", RACK, ANN);
    stage.run(15);

    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
    hosts.forEach(Machine::start);
    stage.run(15);
    stage.await(
        stage.group.node("a").controller().recover(List.of(), false, RecoveryOption.PUT_BACK));
    stage.run(40);
    stage.await(
        stage.group.persist(() -> stage.group.node("a").aftermath().questions().keepOlder("test")));
    stage.run(40);
    return Stream.of(ANN, BOB, CAT).map(id -> stage.shown("b", RACK, id)).toList();
  }
}
