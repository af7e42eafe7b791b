package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.config.change.Change;
import io.tenure.core.rpc.Async;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Objects are on their way to a cluster that is then rebuilt, and whose older copies are kept. */
class KeptArrivalTest {
  @Test
  void theStateThatItsSenderStillHasIsKeptToo() {
    var stage = new Stage(4, List.of("a", "b"));
    List<String> ids = IntStream.range(0, 4).mapToObj(n -> "p" + n).toList();
    ids.forEach(id -> stage.put("b", "inventory", id, "sword"));
    SimNetwork.Fault unheard =
        stage.world.network().cutOneWay(stage.group.hosts("b"), stage.group.hosts("a"));
    ids.forEach(id -> stage.client("a").activate("inventory", id, Claim.FAIL));
    stage.run(2);
    stage.killClient("a");

    Machine<Node> survivor =
        stage.group.host("a/" + stage.group.node("a").roster().voters().getFirst());
    var lost = stage.group.hosts("a").stream().filter(host -> !host.equals(survivor)).toList();
    lost.forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    stage.run(20);
    unheard.heal();
    var controller = survivor.get().controller();
    stage.await(controller.recover(lost.stream().map(Machine::name).toList(), true));
    lost.forEach(Machine::start);
    stage.run(40);
    stage.group.change("a", new Change.KeepOlder("a", controller.clusterId()));
    stage.run(10);

    List<String> shown = ids.stream().map(id -> shown(stage, id)).toList();
    assertThat(shown).doesNotContain("LOST");
  }

  private static String shown(Stage stage, String id) {
    return stage.await(
        stage
            .client("b")
            .activate("inventory", id, Claim.FAIL)
            .handle(
                held -> Async.of(Stage.text(held)), refusal -> Async.of(refusal.code().name())));
  }
}
