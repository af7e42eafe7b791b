package io.tenure.sim.session;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.Message;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionRenewals;
import io.tenure.core.wire.SessionsWanted;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster with so many sessions that their renewals go to the leader in batches. */
class GatheredRenewalsTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final List<Message> toLeader = new ArrayList<>();
  private final List<Long> sessions;
  private final Machine<Node> leader;
  private final ClusterSessions here;

  GatheredRenewalsTest() {
    group.addCluster("a", 7, 4);
    group.init(1);
    group.found(List.of("a"), List.of(SimGroup.INVENTORY));
    leader =
        group.hosts().stream()
            .filter(host -> host.get().controller().leading())
            .findAny()
            .orElseThrow();
    here =
        group.hosts().stream()
            .filter(host -> !leader.get().roster().voters().contains(host.name()))
            .findAny()
            .orElseThrow()
            .get()
            .sessions();
    sessions =
        world.await(
            Async.all(
                IntStream.range(0, 1_010)
                    .mapToObj(_ -> here.open("", "").map(Lease::getSession))
                    .toList()));
    world.network().drop(flight -> flight.to().equals(leader) && !toLeader.add(flight.body()));
  }

  private List<Lease> renewAll() {
    return world.await(
        Async.all(sessions.stream().map(session -> here.renew(session, "")).toList()));
  }

  private long sentAlone() {
    return toLeader.stream().filter(SessionRenewal.class::isInstance).count();
  }

  @Test
  void theyKeepEverySessionAliveWithNoCallOfItsOwn() {
    for (int round = 0; round < 6; round++) {
      assertThat(renewAll()).extracting(Lease::getSession).isEqualTo(sessions);
      world.runFor(ofMillis(2_500));
    }

    assertThat(here.count()).isEqualTo(sessions.size());
    assertThat(sentAlone()).isZero();
  }

  @Test
  void anOwnerStillHearsOfClaimantsAndRevocations() {
    Tenancy wanted = Tenancy.newBuilder().setSession(sessions.get(3)).setId("a").build();
    Tenancy revoked = Tenancy.newBuilder().setSession(sessions.get(5)).setId("b").build();
    here.tellWanted(wanted);
    var _ = here.revoke(revoked);
    world.runFor(ofMillis(100));
    assertThat(renewAll().get(3).getWantedList()).containsExactly(wanted);

    for (int round = 0; round < 2; round++) {
      world.runFor(ofSeconds(3));
      assertThat(renewAll().get(5).getRevokedList()).containsExactly(revoked);
    }
  }

  @Test
  void aRushOfTakesReachesTheLeaderInSmallBatches() {
    List<Tenancy> taken =
        IntStream.range(0, 5_000)
            .mapToObj(
                at ->
                    Tenancy.newBuilder().setSession(sessions.get(at % 10)).setId("o" + at).build())
            .toList();

    taken.forEach(here::tellWanted);
    taken.forEach(here::revoke);
    world.runFor(ofMillis(300));

    assertThat(toLeader).filteredOn(SessionsWanted.class::isInstance).hasSize(5);
    assertThat(toLeader)
        .filteredOn(ControlSubmit.class::isInstance)
        .isNotEmpty()
        .allMatch(batch -> batch.getSerializedSize() < 16_000);
    assertThat(renewAll().getFirst().getWantedList()).hasSize(500);
    world.runFor(ofSeconds(3));
    assertThat(renewAll().getFirst().getRevokedList()).hasSize(500);
  }

  @Test
  void anEndedSessionIsRefusedAlone() {
    world.await(here.close(sessions.getFirst(), ""));

    Async<Lease> ended = here.renew(sessions.getFirst(), "");
    Async<Lease> live = here.renew(sessions.getLast(), "");

    assertThat(world.await(live).getSession()).isEqualTo(sessions.getLast());
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> world.await(ended))
        .matches(refusal -> refusal.code() == ErrorCode.SESSION_EXPIRED);
  }

  @Test
  void theyGoOnWhenTheLeaderIsKilled() {
    leader.kill();
    world.runFor(ofMillis(50));

    assertThat(renewAll()).extracting(Lease::getSession).isEqualTo(sessions);
  }

  @Test
  void andWhenEveryBatchIsLost() {
    world.network().drop(flight -> flight.body() instanceof SessionRenewals);

    assertThat(renewAll()).extracting(Lease::getSession).isEqualTo(sessions);
  }
}
