package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.SimClient;
import org.junit.jupiter.api.Test;

final class QuickGrantTest {
  private final Stage stage = Stage.of("a");

  @Test
  void aLateCopyOfTheActivationBeforeAQuickOneIsGrantedNothing() {
    stage.world.quickShare(1);
    stage.put("a", "inventory", "p", "sword");
    long session = stage.await(stage.client("a").session());
    var renewal = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    Request.Builder claim =
        Request.newBuilder()
            .setPosition(stage.raw("a", renewal).getLease().getPosition())
            .setActivate(
                Activate.newBuilder()
                    .setClassName("inventory")
                    .setId("p")
                    .setSession(session)
                    .setRequest(2_000));
    long epoch = stage.raw("a", claim).getGrant().getEpoch();
    var hold =
        Hold.newBuilder().setClassName("inventory").setId("p").setSession(session).setEpoch(epoch);
    assertThat(stage.raw("a", Request.newBuilder().setRelease(hold)).hasDone()).isTrue();
    long quick = stage.world.probe("path_quick");
    SimClient next = stage.group.client("a");
    stage.await(next.release(stage.await(next.activate("inventory", "p", Claim.FAIL))));
    assertThat(stage.world.probe("path_quick")).isEqualTo(quick + 2);

    assertThat(stage.raw("a", claim).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }
}
