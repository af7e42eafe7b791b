package io.tenure.sim.objects;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clusters a and b retire the cut-off c. Earlier copies of their hosts then start beside c. */
class UnmarkedCopyTest {
  private final World world = new World(1);
  private final SimGroup group =
      new SimGroup(world, Settings.DEFAULTS.with(Settings.ColdStart.WITNESSES));

  @Test
  void copiesOfTwoClustersDoNotVote() {
    List<Machine<Node>> originals = start(1, Release.CURRENT);
    List<Machine<Node>> copies = copy(originals);
    retireC(originals, copies);

    assertNoSecondRetirement(copies);
  }

  @Test
  void aCopyFromBeforeTheUpgradeDoesNotVote() {
    List<Machine<Node>> originals = start(1, Release.OLDEST_PEER);
    List<Machine<Node>> copies = copy(group.hosts("a"));
    copies.forEach(copy -> copy.install(Release.CURRENT));
    for (String name : List.of("a/h1", "b/h1", "c/h1")) {
      group.host(name).install(Release.CURRENT);
      group.host(name).restart();
      world.runFor(ofSeconds(15));
    }
    retireC(originals, copies);

    assertNoSecondRetirement(copies);
  }

  @Test
  void copiesOfBothVotersOfAClusterDoNotVote() {
    List<Machine<Node>> originals = start(2, Release.CURRENT);
    List<Machine<Node>> copies = copy(group.hosts("a"));
    retireC(originals, copies);
    // The simulator's seeds name only the first addresses.
    group.swapAddresses(originals.get(0), copies.get(0));
    group.swapAddresses(originals.get(1), copies.get(1));

    assertNoSecondRetirement(copies);
  }

  /** Returns the hosts of a and b, cut off from c. */
  private List<Machine<Node>> start(int hostsOfA, Release release) {
    group.addCluster("a", hostsOfA, hostsOfA);
    group.addCluster("b", 1, 1);
    List<Machine<Node>> originals = List.copyOf(group.hosts());
    group.addCluster("c", 1, 1);
    group.hosts().forEach(host -> host.install(release));
    group.skipComparingMaps();
    group.init(2);
    group.found(List.of("a", "b", "c"), List.of(new ClassSpec("inventory", 1, false, List.of())));
    world.runFor(ofSeconds(10));
    world.network().cut(originals, group.hosts("c"));
    world.runFor(ofSeconds(1));
    return originals;
  }

  private List<Machine<Node>> copy(List<Machine<Node>> hosts) {
    return hosts.stream().map(group::cloneOf).toList();
  }

  private void retireC(List<Machine<Node>> originals, List<Machine<Node>> copies) {
    world.network().cut(originals, copies);
    world.runFor(ofSeconds(25));
    group.change("a", new ConfigChange.Retire(List.of("c"), true, "a"));
  }

  private void assertNoSecondRetirement(List<Machine<Node>> copies) {
    copies.forEach(Machine::start);
    world.runFor(ofSeconds(15));

    assertThatThrownBy(() -> group.change("c", new ConfigChange.Retire(List.of("b"), true, "c")))
        .isInstanceOf(Refusal.class);
  }
}
