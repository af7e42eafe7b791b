package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Change;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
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
    SimClient game = group.client("a");
    long session = world.await(game.session());
    var call = Mint.newBuilder().setClassName("escrow").setSession(session).setRequest(500);
    Machine<Node> host = group.host("a/h1");
    assertThat(world.await(game.raw(host, Request.newBuilder().setReserve(call))).hasDone())
        .isTrue();
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    id = Ids.mint(world.await(game.raw(host, renew)).getLease().getMintPrefix(), 500);
  }

  @Test
  void doesNotComeToExistOnceTheClusterIsUpgraded() {
    group.hosts().forEach(host -> host.install(Release.CURRENT));
    group.hosts().forEach(Machine::restart);
    world.runFor(ofMinutes(2));

    assertNoObjectAfterAnOutage();
  }

  private void assertNoObjectAfterAnOutage() {
    group.isolate(group.site("a"));
    world.runFor(ofSeconds(8));
    group.change("b", new Change.Retire(List.of("a"), true, "b"));
    world.runFor(ofSeconds(60));

    assertThat(
            catchThrowable(() -> world.await(group.client("b").activate("escrow", id, Claim.FAIL))))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.NOT_FOUND));
  }
}
