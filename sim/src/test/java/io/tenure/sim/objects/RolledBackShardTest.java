package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every member of a shard is put back to one moment, in a cluster that has other hosts too. */
class RolledBackShardTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  @ParameterizedTest
  @CsvSource({"3,1", "3,2", "5,3"})
  void itIsLostUntilTheLatestDisksAreBack(int hosts, int replicas) {
    group.addCluster("a", hosts, hosts);
    group.init(1);
    group.found(List.of("a"), List.of(new ClassSpec("inventory", replicas, false, List.of())));
    save("old");
    world.runFor(Duration.ofSeconds(3));
    List<Machine<Node>> members = members();
    List<SimDisk.Snapshot> earlier = disks(members);
    save("new");
    members.forEach(Machine::kill);
    List<SimDisk.Snapshot> latest = disks(members);

    restart(members, earlier);
    assertThatThrownBy(this::granted).hasMessageContainingAll("LOST", "give-up");

    // The receipt has gone into the controller's log, and outlives everyone's memory.
    group.hosts().forEach(Machine::kill);
    group.hosts().forEach(Machine::start);
    world.runFor(Duration.ofSeconds(20));
    assertThatThrownBy(this::granted).hasMessageContaining("LOST");

    restart(members.subList(0, 1), latest);
    assertThat(granted()).isEqualTo("new");
  }

  /** Only the stores go back, as when each loses its newest file and both its marks. */
  @ParameterizedTest
  @CsvSource({"1,1", "3,3", "6,3"})
  void theVotersRememberThroughAPowerCut(int hosts, int replicas) {
    group.addCluster("a", hosts, hosts);
    group.init(1);
    group.found(List.of("a"), List.of(new ClassSpec("inventory", replicas, false, List.of())));
    save("old");
    world.runFor(Duration.ofSeconds(3));
    List<SimDisk.Snapshot> earlier = disks(group.hosts());
    save("new");
    world.runFor(Duration.ofSeconds(3));

    group.hosts().forEach(Machine::powerOff);
    for (int at = 0; at < hosts; at++) {
      group.hosts().get(at).disk().restore(earlier.get(at), name -> name.matches("(log|mark)-.*"));
    }
    group.hosts().forEach(Machine::start);
    world.runFor(Duration.ofSeconds(30));
    group.declareCurrentIfAsked("a");

    assertThatThrownBy(this::granted).hasMessageContainingAll("LOST", "give-up");
  }

  /** The runbook's way out, where one voter's snapshot is later than those of the members. */
  @Test
  void snapshotsOfSeveralMomentsOpenOnAnOperatorsWord() {
    group.addCluster("a", 3, 3);
    group.init(1);
    group.found(List.of("a"), List.of(new ClassSpec("inventory", 2, false, List.of())));
    group.skipComparingMaps();
    save("old");
    world.runFor(Duration.ofSeconds(3));
    var state = Objects.requireNonNull(group.node("a").shards().map().state(new ShardId(1, 0)));
    List<Machine<Node>> hosts = group.hosts();
    var snapshots = new ArrayList<>(disks(hosts));
    save("new");
    SimClient creator = group.client("a");
    world.await(
        creator.write(world.await(creator.activate("inventory", "q", Claim.FAIL.orCreate())), "x"));
    world.runFor(Duration.ofSeconds(3));
    hosts.stream()
        .filter(host -> !Terms.hosts(state.getOpen()).contains(host.name()))
        .forEach(host -> snapshots.set(hosts.indexOf(host), host.disk().snapshot()));
    restart(hosts, snapshots);
    assertThat(group.node("a").shards().unavailable()).anyMatch(Outage::lost);

    gather();
    assertThatThrownBy(this::granted).hasMessageContainingAll("LOST", "--keep-older");
    keepOlder();
    assertThat(granted()).isEqualTo("old");
    // It was saved after the members' snapshots, so it must not pass for a name that never was.
    assertThatThrownBy(() -> world.await(group.client("a").activate("inventory", "q", Claim.FAIL)))
        .isInstanceOfSatisfying(
            Refusal.class, lost -> assertThat(lost.code()).isEqualTo(ErrorCode.LOST));

    // That word does not reach disks that are put back later.
    List<Machine<Node>> members = members();
    world.runFor(Duration.ofSeconds(3));
    List<SimDisk.Snapshot> earlier = disks(members);
    world.await(
        group.client("a").activate("inventory", "r", Claim.FAIL.orCreate().acceptingLoss()));
    world.runFor(Duration.ofSeconds(3));
    restart(members, earlier);
    gather();
    group.change("a", new ConfigChange.Inject(List.of("a"), false, null));
    world.runFor(Duration.ofSeconds(10));
    assertThat(group.node("a").shards().unavailable()).anyMatch(Outage::lost);
  }

  private List<Machine<Node>> members() {
    var state = Objects.requireNonNull(group.node("a").shards().map().state(new ShardId(1, 0)));
    return Terms.hosts(state.getOpen()).stream().map(name -> group.host("a/" + name)).toList();
  }

  private void gather() {
    world.await(group.node("a").controller().recover(List.of(), false, RecoveryOption.GATHER));
    world.runFor(Duration.ofSeconds(30));
  }

  private void keepOlder() {
    world.await(group.node("a").aftermath().questions().keepOlder("test"));
    world.runFor(Duration.ofSeconds(10));
  }

  @Test
  void aRebuildDoesNotOpenIt() {
    group.addCluster("a", 3, 3);
    group.addCluster("b", 1, 1);
    group.init(1);
    group.found(List.of("a", "b"), List.of(new ClassSpec("inventory", 1, false, List.of())));
    save("old");
    var state = Objects.requireNonNull(group.node("a").shards().map().state(new ShardId(1, 0)));
    Machine<Node> member = group.host("a/" + Terms.hosts(state.getOpen()).getFirst());
    world.runFor(Duration.ofSeconds(3));
    List<SimDisk.Snapshot> earlier = disks(List.of(member));
    save("new");
    restart(List.of(member), earlier);

    var lost = group.hosts("a").stream().filter(host -> !host.equals(member)).toList();
    lost.forEach(Machine::powerOff);
    world.runFor(Duration.ofSeconds(5));
    world.await(
        member
            .get()
            .controller()
            .recover(
                lost.stream().map(Machine::name).toList(),
                true,
                RecoveryOption.SWITCHED_OFF,
                RecoveryOption.UNCHANGED));
    world.runFor(Duration.ofSeconds(40));

    assertThatThrownBy(this::granted).hasMessageContaining("LOST");
  }

  private static List<SimDisk.Snapshot> disks(List<Machine<Node>> hosts) {
    return hosts.stream().map(host -> host.disk().snapshot()).toList();
  }

  private void restart(List<Machine<Node>> hosts, List<SimDisk.Snapshot> disks) {
    for (int at = 0; at < hosts.size(); at++) {
      hosts.get(at).kill();
      hosts.get(at).disk().restore(disks.get(at));
    }
    hosts.forEach(Machine::start);
    world.runFor(Duration.ofSeconds(20));
    // If they are most of the voters, it takes a wrong word to get as far as the shard.
    group.declareCurrentIfAsked("a");
  }

  private void save(String state) {
    SimClient client = group.client("a");
    Holding holding = world.await(client.activate("inventory", "p", Claim.FAIL.orCreate()));
    world.await(client.write(holding, state));
    world.await(client.close());
  }

  private String granted() {
    return Stage.text(world.await(group.client("a").activate("inventory", "p", Claim.FAIL)));
  }
}
