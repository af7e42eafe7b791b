package io.tenure.sim.layout;

import static io.tenure.sim.group.SimGroup.ESCROW;
import static io.tenure.sim.group.SimGroup.INVENTORY;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.Configuration;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A change that would stop saves is found out, whichever cluster or class it would stop. */
class SaveReviewTest {
  private static final ConfigChange PROTECT =
      new ConfigChange.ApplyClasses(
          List.of(new ClassSpec("inventory", 3, true, INVENTORY.rules())));

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @Test
  void protectingAClassNeedsAStandbyThatCanSaveIt() {
    found(List.of("a", "small"), INVENTORY);

    assertThat(harms(PROTECT))
        .singleElement()
        .asString()
        .contains("stop saving in a", "standby small");
  }

  @Test
  void orOneThatAnswers() {
    found(List.of("a", "b"), INVENTORY);
    assertThat(harms(PROTECT)).isEmpty();
    Configuration planned = plan(PROTECT);

    group.isolate(group.site("b"));

    assertThat(harms(planned)).singleElement().asString().contains("stop saving in a", "standby b");
  }

  @Test
  void anAddedClusterMayBeTheOnlyStandby() {
    found(List.of("a"), ESCROW);

    assertThat(harms(new ConfigChange.Add(List.of("small"))))
        .singleElement()
        .asString()
        .contains("in a");
    assertThat(harms(new ConfigChange.Add(List.of("small", "b")))).isEmpty();
  }

  @Test
  void aRetiredClusterMayHaveBeenTheOnlyStandbyThatSaves() {
    found(List.of("a", "b", "small"), ESCROW);

    assertThat(harms(new ConfigChange.Retire(List.of("b"), false, "a"))).isNotEmpty();
    assertThat(harms(new ConfigChange.Retire(List.of("small"), false, "a"))).isEmpty();
  }

  @Test
  void theHeirIsOneThatCanSaveUnlessAnotherIsNamed() {
    found(List.of("a", "b", "small"), INVENTORY);

    assertThat(
            plan(new ConfigChange.Retire(List.of("b"), false, null))
                .getHistoryList()
                .getLast()
                .getSummary())
        .isEqualTo("retire b (heir a)");
    var named = new ConfigChange.Retire(List.of("b"), false, "small");
    assertThat(plan(named).getHistoryList().getLast().getSummary())
        .isEqualTo("retire b (heir small); the inventory objects of b go to a");
    assertThat(harms(named)).isEmpty();
  }

  @Test
  void noClusterThatStaysMayBeAbleToSave() {
    found(List.of("a", "small"), INVENTORY);

    assertThat(harms(new ConfigChange.Retire(List.of("a"), false, "small")))
        .singleElement()
        .asString()
        .contains("stop saving in small");
  }

  @Test
  void aNewClassCountsAgainstAnotherClassesBoundOnShards() {
    found(List.of("a"), new ClassSpec("inventory", 3, false, List.of("shards <= 5")));

    assertThat(harms(new ConfigChange.ApplyClasses(List.of(ESCROW))))
        .singleElement()
        .asString()
        .contains("class inventory would stop saving");
  }

  @Test
  void anAddedClusterMayHaveNoHeapForTheClass() {
    group.addCluster("a", 3, 3);
    group.addCluster("b", 3, 3);
    group.host("b/h3").heap(4 << 20);
    group.host("b/h3").restart();
    group.init(128);
    group.found(List.of("a"), List.of(ESCROW));

    assertThat(harms(new ConfigChange.Add(List.of("b"))))
        .singleElement()
        .asString()
        .contains("stop saving in a", "-Xmx");
  }

  @Test
  void aClusterWithShardsOutOfReachIsNeitherStandbyNorHeir() {
    group.addCluster("a", 3, 3);
    group.addCluster("b", 3, 3);
    group.addCluster("c", 12, 3);
    world.network().roundTrip("a", "b", Duration.ofMillis(80));
    world.network().roundTrip("b", "c", Duration.ofMillis(10));
    group.init(8);
    group.found(List.of("a", "b", "c"), List.of(ESCROW));
    world.runFor(ofSeconds(10));
    assertThat(unprotected()).isEmpty();

    List<String> voters = group.node("c").roster().voters();
    group.node("c").shards().map().states().stream()
        .filter(shard -> shard.getPlacement().getTable() == 1)
        .map(shard -> shard.getPlacement().getHostsList())
        .min(Comparator.comparingLong(hosts -> hosts.stream().filter(voters::contains).count()))
        .orElseThrow()
        .forEach(host -> group.host("c/" + host).kill());
    world.runFor(ofSeconds(15));

    assertThat(unprotected()).containsExactly("escrow");
    assertThat(
            plan(new ConfigChange.Retire(List.of("b"), false, null))
                .getHistoryList()
                .getLast()
                .getSummary())
        .isEqualTo("retire b (heir a)");
    assertThat(
            plan(new ConfigChange.Retire(List.of("b"), false, "c"))
                .getHistoryList()
                .getLast()
                .getSummary())
        .endsWith("the escrow objects of b go to a");
    assertThat(harms(new ConfigChange.Retire(List.of("a", "b"), false, "c")))
        .anyMatch(harm -> harm.contains("stop saving in c") && harm.contains("in reach"));
  }

  private List<String> unprotected() {
    return world.await(node().group().operator().status()).unprotected();
  }

  /** The small cluster has too few racks for either class, and is the nearest to b. */
  private void found(List<String> joined, ClassSpec objects) {
    group.addCluster("a", 3, 3);
    group.addCluster("b", 3, 3);
    group.addCluster("small", 3, 2);
    world.network().roundTrip("a", "b", Duration.ofMillis(80));
    world.network().roundTrip("b", "small", Duration.ofMillis(10));
    group.init(2);
    world.await(
        group.persist(() -> node().group().operator().found(joined, List.of(objects), "test")));
    world.runFor(ofSeconds(10));
  }

  private Node node() {
    return group.node("a");
  }

  private Configuration plan(ConfigChange change) {
    var request = new ChangeRequest(change, null, "", "test", true);
    return world
        .await(group.persist(() -> node().group().operator().change(request)))
        .configuration();
  }

  private List<String> harms(ConfigChange change) {
    return harms(plan(change));
  }

  private List<String> harms(Configuration planned) {
    return world
        .await(node().layout().reviewSaves(node().group().configuration(), planned))
        .harms();
  }
}
