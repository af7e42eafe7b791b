package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cluster a is retired and formed anew, and the earlier one runs on and reports to the others. */
class NamesakeWitnessTest {
  private final World world = new World(1);
  private final SimGroup group =
      new SimGroup(world, Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES));

  @Test
  void theLaterClusterOfANameReopensAfterAPowerCutWhileTheEarlierRuns() {
    List<String> names = List.of("a", "b", "c");
    group.dismissAttendant();
    group.skipComparingMaps();
    names.forEach(name -> group.addCluster(name, 1, 1));
    group.init(2);
    group.found(names, List.of(new ClassSpec("inventory", 1, false, List.of())));
    Machine<Node> earlier = group.host("a/h1");
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    run(90);
    earlier.kill();
    Machine<Node> later = group.cloneOf(earlier);
    later.disk().wipe();
    // So that the later one has no seed but itself while it is formed.
    Address own = earlier.address();
    earlier.moveTo(later.address());
    later.start();
    run(5);
    world.await(group.persist(() -> later.get().controller().init(2)));
    run(15);
    group.change("b", new ConfigChange.Add(List.of("a")));
    earlier.moveTo(own);
    earlier.start();
    run(30);
    assertThat(later.get().group().active()).isTrue();

    later.powerOff();
    run(10);
    later.start();
    run(30);

    assertThat(later.get().group().active()).isTrue();
  }

  private void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
