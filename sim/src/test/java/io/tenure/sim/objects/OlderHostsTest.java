package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.port.Release;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The calls of level 1, while one host of cluster b has yet to be upgraded. */
class OlderHostsTest {
  private static final ByteString COINS = ByteString.copyFromUtf8("coins");

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);

  OlderHostsTest() {
    List<String> clusters = List.of("a", "b", "c");
    clusters.forEach(name -> group.addCluster(name, 3, 3));
    group.host("b/h3").install(Release.V0_2);
    group.init(2);
    group.found(clusters, List.of(SimGroup.INVENTORY));
  }

  @Test
  void aNewHostOfThatClusterRefusesAFieldThatTheOldOneWouldIgnore() {
    SimClient game = group.client("b");
    long session = world.await(game.session());
    var mint = Mint.newBuilder().setClassName("inventory").setSession(session).setState(COINS);
    Response answer = world.await(game.raw(group.host("b/h1"), Request.newBuilder().setMint(mint)));
    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(answer.getFailure().getMessage()).contains("0.3.0");
  }

  @Test
  void theClientDoesTheSameWorkInOlderCalls() {
    SimClient game = group.client("b");
    Holding minted = world.await(game.mint("inventory", COINS));
    assertThat(minted.contents().getState()).isEqualTo(COINS);
    world.await(game.writeAndRelease(minted, ByteString.copyFromUtf8("more")));

    Holding next = world.await(group.client("a").activate("inventory", minted.id(), Claim.FAIL));
    assertThat(Stage.text(next)).isEqualTo("more");
    group.check();
  }

  @Test
  void noClusterPrefetches() {
    for (String cluster : List.of("a", "b")) {
      SimClient game = group.client(cluster);
      world.await(game.session());
      assertThat(world.await(game.prefetch("inventory", "p", true))).isFalse();
    }
  }
}
