package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.layout.ShardExplanation;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RulesTest {
  /** CockroachDB 108420. */
  @Test
  void replicasAndPrimariesAreEvenAndAnIdleLayoutNeverMoves() {
    Rig rig = Rig.of(8, 4, 64, BY_RACK, "prefer freedisk > 2TiB");
    List<ShardState> before = rig.shards();

    rig.world.runFor(ofMinutes(5));

    assertThat(rig.shards()).isEqualTo(before);
    assertThat(rig.loads().values()).allMatch(load -> load == 24);
    assertThat(primaries(rig).values()).hasSize(8).allMatch(led -> Math.abs(led - 8) <= 1);
  }

  @Test
  void newHostsGetTheirShareAndLittleElseMoves() {
    Rig rig = Rig.of(8, 4, 160, BY_RACK).populate(64, 1_000).settle();
    List<List<String>> before = rig.layouts();

    rig.group.addHost("use", Map.of("rack", "r5")).start();
    rig.group.addHost("use", Map.of("rack", "r5")).start();
    rig.settle();

    assertThat(rig.loads().values()).hasSize(10).allMatch(load -> load == 48);
    assertThat(rig.movedSince(before)).isBetween(96L, 100L);
    assertThat(primaries(rig).values()).hasSize(10).allMatch(led -> Math.abs(led - 16) <= 1);
    rig.assertNothingLost();
  }

  @Test
  void aChangedRuleMovesOnlyOffendersAsTheDryRunSaid() {
    Rig rig = Rig.of(12, 6, 32, BY_RACK).populate(32, 1_000).settle();
    List<List<String>> before = rig.layouts();
    int offenders = rig.loads().get("h3");

    ClassEffect effect =
        rig.ask(layout -> layout.preview(inventory(BY_RACK, "host != use/h3"))).getFirst();
    assertThat(rig.settle().layouts()).isEqualTo(before);
    rig.changeRules(BY_RACK, "host != use/h3");

    assertThat(rig.settle().loads()).doesNotContainKey("h3");
    assertThat(rig.movedSince(before)).isEqualTo(offenders).isEqualTo(effect.replicasToMove());
    rig.assertNothingLost();
  }

  @Test
  void aHostThatComesBackInAnotherRackLosesOnlyTheReplicasThatClash() {
    Rig rig = Rig.of(8, 4, 32, BY_RACK).populate(32, 1_000).settle();

    rig.group.tags(rig.host("h8")).put("rack", "r1");
    rig.host("h8").restart();

    rig.settle().assertOnePerRack();
    assertThat(rig.loads()).containsKey("h8");
    rig.assertNothingLost();
  }

  @Test
  void aRelaxedLayoutSaysSoAndMendsItself() {
    Rig rig = Rig.of(4, 2, 8, "prefer " + BY_RACK).populate(1, 10);
    SimClient client = rig.group.client("use");
    Holding held = rig.holdAll(client).getFirst();
    assertThat(rig.world.await(client.write(held, "bent")).getRelaxed()).isTrue();
    assertThat(rig.status().classes().getLast().reasons())
        .containsExactly("bends 'prefer at most 1 per rack'");

    rig.group.addHost("use", Map.of("rack", "r3")).start();

    rig.settle().assertOnePerRack();
    assertThat(rig.world.await(client.write(held, "straight")).getRelaxed()).isFalse();
  }

  @Test
  void aBentRuleIsMendedBeforeOtherClassesAreBalanced() {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.addCluster("use", 4, 2);
    group.init(512);
    var classes = new ArrayList<>(Rig.classes("prefer " + BY_RACK));
    for (int other = 0; other < 4; other++) {
      classes.add(new ClassSpec("other" + other, 3, false, List.of()));
    }
    group.found(List.of("use"), classes);
    var rig = new Rig(group, "use");
    rig.ask(layout -> layout.pause(true));
    group.addHost("use", Map.of("rack", "r3")).start();
    group.addHost("use", Map.of("rack", "r3")).start();
    rig.world.runFor(ofSeconds(25));

    rig.ask(layout -> layout.pause(false));
    rig.world.pollWithin(
        ofMinutes(2), () -> rig.shards().stream().noneMatch(s -> s.getPlacement().getRelaxed()));

    List<ShardPlacement> placed = rig.shards().stream().map(ShardState::getPlacement).toList();
    assertThat(placed).noneMatch(ShardPlacement::getRelaxed);
    assertThat(placed)
        .filteredOn(
            each -> each.getHostsList().contains("h5") || each.getHostsList().contains("h6"))
        .as("the bent class's shards, and one budget's worth of others")
        .hasSizeBetween(512, 512 + 64);
  }

  @Test
  void anUnmetRuleIsNamedAndReadsGoOn() {
    Rig rig = Rig.of(6, 3, 8, BY_RACK).populate(8, 10).settle();
    rig.rack("r3").forEach(host -> host.kill());
    rig.world.runFor(ofSeconds(10));
    rig.assertNothingLost();
    SimClient client = rig.group.client("use");
    Holding held = rig.holdAll(client).getFirst();

    assertThatThrownBy(() -> rig.world.await(client.write(held, "no")))
        .hasMessageContaining("no 3 of the 4 available hosts meet 'at most 1 per rack'");
    assertThat(rig.status().classes().getLast().unmet()).isEqualTo(8);

    rig.rack("r3").forEach(host -> host.start());
    rig.settle().assertOnePerRack();
    assertThat(rig.world.await(client.write(held, "yes")).getVersion()).isEqualTo(2);
  }

  @Test
  void eachHostIsExplained() {
    Rig rig = Rig.of(7, 3, 4, BY_RACK, "host != h7");

    ShardExplanation shard = rig.ask(layout -> layout.explain(new ShardId(1, 0)));

    assertThat(shard.replicas())
        .hasSize(3)
        .allMatch(r -> r.why().startsWith("meets 'at most 1 per rack' (rack is r"));
    assertThat(shard.replicas()).filteredOn(ShardExplanation.Replica::primary).hasSize(1);
    assertThat(shard.others().getLast().why()).isEqualTo("ruled out by 'host != h7' (host is h7)");
    assertThat(shard.others().getFirst().why())
        .contains("allowed in place of", "otherwise ruled out by 'at most 1 per rack'");
  }

  @Test
  void everyClusterIsAskedAboutAClassAndADarkOneIsSaidToBe() {
    var rig = new Rig(Rig.group(List.of("use", "deu", "jpn"), 3, 3, 4, BY_RACK), "use");
    rig.group.tags(rig.group.host("deu/h3")).put("disk", "ssd");
    rig.group.host("deu/h3").restart();
    rig.group.isolate(rig.group.site("jpn"));
    rig.world.runFor(ofSeconds(10));
    List<ObjectClass> ssd = inventory("at least 1 where disk = ssd");

    List<ClassEffect> effects = rig.ask(layout -> layout.preview(ssd));

    assertThat(effects)
        .extracting(effect -> effect.cluster() + " " + effect.answered() + " " + effect.feasible())
        .containsExactlyInAnyOrder("use true false", "deu true true", "jpn false false");
    List<String> remarks =
        rig.ask(layout -> layout.checkRules(inventory("disk not in (SSD, sdd)", "host != h3")));
    assertThat(remarks)
        .containsExactly(
            "class inventory, rule 'disk not in (SSD, sdd)': no host has disk = sdd; the nearest is ssd");
    assertThatThrownBy(() -> rig.ask(layout -> layout.checkRules(inventory("dsik != hdd"))))
        .hasMessageContaining("has the tag 'dsik'");
  }

  private static List<ObjectClass> inventory(String... rules) {
    return List.of(
        ObjectClass.newBuilder()
            .setTable(1)
            .setName(Rig.CLASS)
            .setReplicas(3)
            .addAllRules(List.of(rules))
            .build());
  }

  private static Map<String, Long> primaries(Rig rig) {
    return rig.shards().stream()
        .collect(
            Collectors.groupingBy(
                shard -> shard.getOpen().getMembers(0).getHost(), Collectors.counting()));
  }
}
