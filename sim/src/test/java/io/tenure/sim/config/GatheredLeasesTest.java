package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.HostLeaseReplies;
import io.tenure.core.wire.HostLeaseRequest;
import io.tenure.core.wire.HostLeaseRequests;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Host leases in a cluster of four groups. */
class GatheredLeasesTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Set<Machine<?>> relays = new LinkedHashSet<>();
  private final Machine<Node> leader;
  private int atLeader;

  GatheredLeasesTest() {
    group.addCluster("use", 64, 5);
    group.init(4);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    world.runFor(ofSeconds(5));
    leader = group.host("use/" + group.node("use").controller().status().leader());
    world.network().watch(this::note);
    world.runFor(ofSeconds(5));
  }

  private void note(SimNetwork.Flight flight) {
    if (flight.body() instanceof HostLeaseRequests batch && batch.getPassedOn()) {
      relays.add(flight.from());
      atLeader++;
    } else if (flight.body() instanceof HostLeaseRequest) {
      atLeader++;
    }
  }

  @Test
  void theLeaderIsAskedByFewAndNoHostMissesALostRelay() {
    assertThat(atLeader).as("in four renewals of every host").isBetween(1, 64);

    relays.forEach(Machine::powerOff);

    assertThat(
            world.pollWithin(
                ofSeconds(10),
                () ->
                    group.hosts().stream()
                        .anyMatch(host -> host.running() && !host.get().group().active())))
        .isFalse();
  }

  @Test
  void aHostThatIsCutFromTheLeaderGetsNoneThroughItsRelay() {
    Machine<Node> cutOff =
        group.hosts().stream()
            .filter(host -> !relays.contains(host))
            .filter(host -> !leader.get().roster().voters().contains(host.name()))
            .findFirst()
            .orElseThrow();

    // From every voter, or the leader would give way to one that reaches it.
    List<String> voters = leader.get().roster().voters();
    world
        .network()
        .cut(List.of(cutOff), voters.stream().map(name -> group.host("use/" + name)).toList());
    world.runFor(ofSeconds(9));

    assertThat(cutOff.get().group().active()).isFalse();
  }

  @Test
  void norDoesAProcessThatTheRosterHasReplaced() {
    Peer host = group.hosts().getLast().get().ports().self();
    var batch = HostLeaseRequests.newBuilder();
    batch.addRequestsBuilder().setName(host.name()).setIncarnation(host.incarnation());
    batch.addRequestsBuilder().setName(host.name()).setIncarnation(host.incarnation() + 1);

    var answer =
        leader
            .get()
            .messenger()
            .call(host.address(), batch.build(), HostLeaseReplies.class, ofSeconds(1).toNanos());

    assertThat(world.await(answer).getRepliesList())
        .map(HostLeaseReplies.One::hasReply)
        .containsExactly(true, false);
  }
}
