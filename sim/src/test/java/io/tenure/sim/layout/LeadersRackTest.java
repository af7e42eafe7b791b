package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardMap;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeadersRackTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderTakesNoSubstituteFromTheRackThatWasLost(boolean silent) {
    Rig rig = Rig.of(8, 4, 16, BY_RACK).populate(48, 100).settle();
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    Machine<Node> leader =
        rig.hosts().stream()
            .filter(host -> host.get().controller().leading())
            .findAny()
            .orElseThrow();
    List<Machine<Node>> rack = rig.rack(rig.group.tags(leader).get("rack"));
    List<String> lost = rack.stream().map(Machine::name).toList();
    List<List<String>> before = rig.layouts();
    rack.forEach(silent ? Machine::powerOff : Machine::kill);

    var substitutes = new TreeSet<String>();
    ShardMap map = rig.group.node("use").shards().map();
    map.onChange(
        _ -> {
          List<List<String>> now = rig.layouts();
          for (int shard = 0; shard < now.size(); shard++) {
            List<String> old = before.get(shard);
            now.get(shard).stream().filter(host -> !old.contains(host)).forEach(substitutes::add);
          }
        });
    rig.world.await(Async.all(held.stream().map(object -> client.write(object, "after")).toList()));

    assertThat(substitutes).isNotEmpty().doesNotContainAnyElementsOf(lost);
  }
}
