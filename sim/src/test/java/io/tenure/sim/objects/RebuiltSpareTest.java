package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A spare cluster loses two racks of three before it has heard of any configuration. */
class RebuiltSpareTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itFindsItsGroupAndTakesItsReplacements(int joined) {
    List<String> others = List.of("a", "b").subList(0, joined);
    others.forEach(name -> group.addCluster(name, 3, 3));
    group.addCluster("spare", 3, 3);
    group.init(2);
    SimNetwork.Fault unheard = world.network().drop(this::mayTellTheSpare);
    group.found(others, List.of(SimGroup.INVENTORY));
    Machine<Node> survivor = group.host("spare/h3");
    var lost = group.hosts("spare").stream().filter(host -> !host.equals(survivor)).toList();
    for (Machine<Node> host : lost) {
      host.powerOff();
      host.disk().wipe();
    }
    unheard.heal();
    world.runFor(ofSeconds(5));
    List<String> names = lost.stream().map(Machine::name).toList();
    world.await(
        group.persist(
            () -> survivor.get().controller().recover(names, true, SWITCHED_OFF, UNCHANGED)));
    lost.forEach(Machine::start);
    world.runFor(ofSeconds(60));

    assertThat(survivor.get().aftermath().problem()).isNull();
    assertThat(lost).allMatch(host -> host.get().roster().admitted());
    group.change("a", new ConfigChange.Add(List.of("spare")));
    group.awaitServing();
  }

  private boolean mayTellTheSpare(SimNetwork.Flight flight) {
    return flight.to().cluster().equals("spare")
        && !flight.from().cluster().equals("spare")
        && group.configurations().latest().getVersion() > 0;
  }
}
