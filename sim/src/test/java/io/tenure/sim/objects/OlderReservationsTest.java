package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.ShardLoop;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An id that is reserved under release 0.3.0, whose standbys took it for an object. */
class OlderReservationsTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final String id;

  OlderReservationsTest() {
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(name -> group.addCluster(name, 4, 4));
    group.hosts().forEach(each -> each.install(Release.V0_3));
    group.init(2);
    group.found(clusters, List.of(SimGroup.ESCROW));
    world.runFor(ofSeconds(90));
    world.network().watch(this::copyAsAnObject);
    SimClient game = group.client("a");
    long session = world.await(game.session());
    var call = Mint.newBuilder().setClassName("escrow").setSession(session).setRequest(500);
    Machine<Node> host = group.host("a/h1");
    assertThat(world.await(game.raw(host, Request.newBuilder().setReserve(call))).hasDone())
        .isTrue();
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    id = Ids.mint(world.await(game.raw(host, renew)).getLease().getMintPrefix(), 500);
    world.runFor(ofSeconds(1));
    group.hosts().forEach(each -> each.install(Release.CURRENT));
    group.hosts().forEach(Machine::restart);
  }

  /** Follows the reservation's copy with the one that release 0.3.0 sent. */
  private void copyAsAnObject(SimNetwork.Flight flight) {
    if (flight.body() instanceof ClusterRequest sent
        && sent.getCopy().getHead().getReserved()
        && flight.from().release().equals(Release.V0_3)) {
      ClusterRequest.Builder older = sent.toBuilder();
      older.getCopyBuilder().getHeadBuilder().setKind(Head.Kind.HELD).clearReserved();
      older.getCopyBuilder().getStampBuilder().setCount(sent.getCopy().getStamp().getCount() + 1);
      ShardLoop from = group.at(flight.from().address()).get().loop();
      from.ports()
          .scheduler()
          .soon(() -> from.messenger().send(flight.to().address(), older.build()));
    }
  }

  /** A standby cannot tell it from an empty object whose mint was acknowledged. */
  @Test
  void waitsForItsClusterIfThatGoesDarkBeforeItsFirstSweep() {
    world.runFor(ofSeconds(10));
    assertThat(claimAfterAnOutage()).isEqualTo("UNAVAILABLE");

    world.network().heal();
    world.runFor(ofSeconds(30));
    assertThat(claim()).isEqualTo("NOT_FOUND");
  }

  @Test
  void andIsLostIfThatIsAbandoned() {
    world.runFor(ofSeconds(10));
    assertThat(claimAfterAnOutage()).isEqualTo("UNAVAILABLE");

    world.runFor(ofMinutes(66));
    group.change("b", new ConfigChange.Abandon("a"));
    world.runFor(ofSeconds(30));
    assertThat(claim()).isEqualTo("LOST");
  }

  @Test
  void doesNotComeToExistOnceTheClusterIsUpgraded() {
    world.runFor(ofMinutes(2));

    assertThat(claimAfterAnOutage()).isEqualTo("NOT_FOUND");
  }

  private String claimAfterAnOutage() {
    group.isolate(group.site("a"));
    world.runFor(ofSeconds(8));
    group.change("b", new ConfigChange.Retire(List.of("a"), true, "b"));
    world.runFor(ofSeconds(60));
    return claim();
  }

  private String claim() {
    return world.await(
        group
            .client("b")
            .activate("escrow", id, Claim.FAIL)
            .handle(_ -> Async.of("granted"), refusal -> Async.of(refusal.code().name())));
  }
}
