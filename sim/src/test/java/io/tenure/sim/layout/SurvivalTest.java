package io.tenure.sim.layout;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.wire.ObjectClass;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a class, and the cluster's own state, outlive without any rule saying so. */
class SurvivalTest {
  @Test
  void aClassWithNoRulesOutlivesItsLargestRack() {
    Rig rig = racked(3, List.of("r2", "r1", "r1", "r1", "r3", "r4", "r5")).populate(64, 10);
    rig.assertOnePerRack();

    rig.rack("r1").forEach(host -> host.kill());

    rig.assertNothingLost();
  }

  @Test
  void survivingOutranksAPreferenceAndAPreferenceOutranksAWiderSpread() {
    Rig rig = racked(3, List.of("r1", "r1", "r1", "r2", "r3"), "prefer rack = r1");

    assertThat(rig.layouts())
        .allSatisfy(hosts -> assertThat(tagged(rig, hosts, "rack", "r1")).isEqualTo(2));
  }

  @Test
  void copiesInOneRackAreReportedAndThenSpreadWhileWritesGoOn() {
    Rig rig = racked(3, List.of("r1", "r1", "r1", "r1")).populate(16, 10);
    assertThat(status(rig).conforming()).isEqualTo(32);
    assertThat(status(rig).reasons())
        .containsExactly(
            "32 shards would not outlive the loss of one rack: every host has the same rack");
    rig.ask(layout -> layout.pause(true));
    rig.group.addHost("use", Map.of("rack", "r2")).start();
    rig.world.runFor(ofSeconds(5));
    assertThat(status(rig).conforming()).isZero();
    assertThat(status(rig).reasons()).singleElement().asString().contains("repair has yet to");

    SimClient client = rig.group.client("use", ofMillis(500));
    List<Holding> held = rig.holdAll(client);
    assertThat(held).allMatch(each -> rig.world.await(client.write(each, "x")).getRelaxed());
    rig.ask(layout -> layout.pause(false));
    for (int round = 0; round < 50; round++) {
      held.forEach(each -> rig.world.await(client.write(each, "x")));
      rig.world.runFor(ofMillis(100));
    }

    assertThat(rig.settle().layouts()).allMatch(hosts -> hosts.contains("h5"));
    assertThat(held).noneMatch(each -> rig.world.await(client.write(each, "x")).getRelaxed());
    assertThat(status(rig).conforming()).isEqualTo(32);
    assertThat(status(rig).reasons()).isEmpty();
  }

  @Test
  void aClassOfOneReplicaWorksAndIsSaidNotToOutliveARack() {
    Rig rig = racked(1, List.of("r1", "r2", "r3")).populate(4, 10);
    String remark = "32 shards would not outlive the loss of one rack: they have one replica";
    var again = ObjectClass.newBuilder().setTable(1).setName(Rig.CLASS).setReplicas(1).build();

    assertThat(status(rig).reasons()).containsExactly(remark);
    assertThat(rig.ask(layout -> layout.preview(List.of(again))).getFirst().reasons())
        .contains(remark);
    rig.assertNothingLost();
  }

  /** Zone a has most of the racks, so a spread over racks alone leaves it in charge. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void theVotersAndTheDirectoryOutliveAnyZoneThatAClassDoes(String lost) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    List<String> zones = List.of("a", "b", "c", "a", "a", "a", "a", "a", "b", "c");
    for (int i = 0; i < zones.size(); i++) {
      String rack = zones.get(i).equals("a") ? "r" + i : "r" + zones.get(i);
      group.addHost("use", Map.of("zone", zones.get(i), "rack", rack));
    }
    Rig rig = found(group, 3, "prefer at most 1 per zone");
    List<String> voters = group.node("use").roster().voters();
    assertThat(voters).hasSize(5);
    assertThat(tagged(rig, voters, "zone", lost)).isLessThan(3);
    rig.populate(64, 10);

    rig.hosts().stream()
        .filter(host -> lost.equals(group.tags(host).get("zone")))
        .forEach(host -> host.kill());
    rig.world.runFor(ofSeconds(5));

    assertThat(rig.status().unavailable()).isEmpty();
    SimClient client = group.client("use");
    for (int name = 0; name < 64; name++) {
      Holding held = rig.world.await(client.activate(Rig.CLASS, "n" + name, Claim.FAIL.orCreate()));
      assertThat(rig.world.await(client.write(held, "x")).getVersion()).isEqualTo(1);
    }
  }

  static Rig racked(int replicas, List<String> racks, String... rules) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    racks.forEach(rack -> group.addHost("use", Map.of("rack", rack)));
    return found(group, replicas, rules);
  }

  private static Rig found(SimGroup group, int replicas, String... rules) {
    group.init(32);
    group.found(List.of("use"), List.of(new ClassSpec(Rig.CLASS, replicas, false, List.of(rules))));
    return new Rig(group, "use").settle();
  }

  private static ClassStatus status(Rig rig) {
    return rig.status().classes().getLast();
  }

  private static long tagged(Rig rig, List<String> hosts, String tag, String value) {
    return hosts.stream().filter(h -> value.equals(rig.group.tags(rig.host(h)).get(tag))).count();
  }
}
