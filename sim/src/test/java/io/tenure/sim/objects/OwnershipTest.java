package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.SimClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OwnershipTest {
  private final Stage stage = Stage.of("use");
  private final SimClient first = stage.client("use");
  private final SimClient second = stage.group.client("use");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void theNextOwnerGetsTheLastWriteAndALargerEpoch() {
    Holding before = stage.hold("use", "inventory", "p");
    assertThat(before.grant().getCreated()).isTrue();
    stage.await(first.write(before, "sword"));
    assertThat(stage.refusal(second.activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.OWNED);
    stage.await(first.release(before));

    Holding after = stage.await(second.activate("inventory", "p", Claim.FAIL));
    assertThat(Stage.text(after)).isEqualTo("sword");
    assertThat(after.epoch()).isGreaterThan(before.epoch());
  }

  @Test
  void aDeletedNameIsNotFoundUntilItIsCreatedAgainAtALargerEpoch() {
    Holding before = stage.hold("use", "inventory", "p");
    stage.await(first.write(before, "sword"));
    stage.await(first.delete(before));
    assertThat(stage.refusal(first.activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);

    Holding after = stage.hold("use", "inventory", "p");
    assertThat(after.contents().getVersion()).isZero();
    assertThat(after.epoch()).isGreaterThan(before.epoch());
  }

  @Test
  void waitersAreServedInTheOrderThatTheyCame() {
    Holding owner = stage.hold("use", "inventory", "p");
    var served = new ArrayList<Integer>();
    for (int i = 0; i < 4; i++) {
      int place = i;
      SimClient waiter = stage.group.client("use");
      waiter
          .activate("inventory", "p", Claim.WAIT)
          .whenDone(
              holding -> {
                served.add(place);
                waiter.release(holding);
              },
              refused -> served.add(-1));
      stage.run(1);
    }
    stage.await(first.release(owner));
    stage.world.runFor(Duration.ofMillis(100));
    assertThat(served).isEqualTo(List.of(0, 1, 2, 3));
  }

  @Test
  void aWaitEndsAsOwnedWhenItsTimeIsUp() {
    Holding owner = stage.hold("use", "inventory", "p");
    Async<Holding> wait = second.activate("inventory", "p", Claim.WAIT.upTo(Duration.ofSeconds(3)));
    assertThat(stage.refusal(wait)).isEqualTo(ErrorCode.OWNED);
    assertThat(owner.isOwned()).isTrue();
  }

  @Test
  void aTakerOutwaitsAnOwnerThatIgnoresIt() {
    Holding owner = stage.hold("use", "inventory", "p");
    stage.await(first.write(owner, "sword"));
    Holding taken = stage.await(second.activate("inventory", "p", Claim.TAKE));
    assertThat(Stage.text(taken)).isEqualTo("sword");
    assertThat(owner.isOwned()).isFalse();
  }

  /** Orleans 8242 and Dapr 9514. */
  @Test
  void theOldOwnersLateWriteIsRejected() {
    long session = stage.await(first.session());
    Grant old = activate(session, 1_000).getGrant();
    raw(Request.newBuilder().setRelease(hold(session, old)));
    Holding next = stage.await(second.activate("inventory", "p", Claim.FAIL));

    assertThat(write(session, old, 1, "late").getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.await(second.read(next)).getVersion()).isZero();
  }

  @Test
  void repeatsAreAnsweredTheSameAndAppliedOnce() {
    long session = stage.await(first.session());
    Grant grant = activate(session, 1_000).getGrant();
    assertThat(activate(session, 1_000).getGrant()).isEqualTo(grant);
    assertThat(activate(session, 1_001).getFailure().getCode()).isEqualTo(ErrorCode.OWNED);

    assertThat(write(session, grant, 1, "a").getWritten().getVersion()).isEqualTo(1);
    assertThat(write(session, grant, 1, "a").getWritten().getVersion()).isEqualTo(1);
    assertThat(write(session, grant, 1, "b").getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(write(session, grant, 3, "c").getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);

    assertThat(raw(Request.newBuilder().setRelease(hold(session, grant))).hasDone()).isTrue();
    assertThat(raw(Request.newBuilder().setRelease(hold(session, grant))).hasDone()).isTrue();
    assertThat(activate(session, 1_000).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }

  private Response activate(long session, long request) {
    var call = Activate.newBuilder().setClassName("inventory").setId("p").setCreate(true);
    return raw(Request.newBuilder().setActivate(call.setSession(session).setRequest(request)));
  }

  private Response write(long session, Grant grant, long version, String state) {
    var write = Write.newBuilder().setHold(hold(session, grant)).setVersion(version);
    return raw(Request.newBuilder().setWrite(write.setState(ByteString.copyFromUtf8(state))));
  }

  private static Hold.Builder hold(long session, Grant grant) {
    return Hold.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setSession(session)
        .setEpoch(grant.getEpoch());
  }

  private Response raw(Request.Builder request) {
    return stage.await(first.raw(stage.group.host("use/h1"), request));
  }
}
