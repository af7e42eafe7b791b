package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** What a host that was paused, or a slow connection, delivers long after it was sent. */
class LateMessagesTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void aGrantMadeByALateRepeatIsReleasedForAClaimantThatNeverWaits() {
    stage.put("a", "inventory", "p", "sword");
    stage.get("b", "inventory", "p");
    // No host has heard of this number, as none would have after a change of primary.
    assertThat(send(copy(0)).hasGrant()).isTrue();

    turnAwayTwice();

    assertThat(stage.get("b", "inventory", "p")).isEqualTo("sword");
    stage.group.check();
  }

  @Test
  void aLateCopyOfAnActivationThatIsOverIsGrantedNothing() {
    long last = numberOf(stage.await(stage.client("a").mint("inventory")));
    stage.put("a", "inventory", "p", "sword");
    SimClient neighbour = stage.group.client("a");
    stage.await(neighbour.release(stage.await(neighbour.activate("inventory", "p", Claim.FAIL))));
    assertThat(send(copy(last + 1)).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);

    stage.get("a", "inventory", "p");
    stage.get("b", "inventory", "p");
    assertThat(send(copy(last + 2)).getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.hold("b", "inventory", "p").grant().getRoamed()).isFalse();
  }

  @Test
  void aLateCopyDoesNotCreateAgainWhatItsOwnSessionHasSinceDeleted() {
    stage.await(stage.client("a").delete(stage.hold("a", "inventory", "p")));
    // No host has heard of this number, as none would have after a change of primary.
    assertThat(send(copy(0).setCreate(true).setReplaceOwn(true)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.refusal(stage.client("b").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void aLateCopyOfAnActivationThatWasWithdrawnCreatesNothing() {
    assertThat(send(copy(7).setWithdraw(true)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(send(copy(7).setCreate(true)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    assertThat(stage.hold("b", "inventory", "p").grant().getCreated()).isTrue();
  }

  @Test
  void aSessionsOwnStrayGrantIsReplacedAtOnce() {
    long stray = send(copy(0).setCreate(true)).getGrant().getEpoch();

    Holding holding = stage.hold("a", "inventory", "p");

    assertThat(holding.epoch()).isGreaterThan(stray);
    assertThat(holding.grant().getCreated()).isTrue();
    stage.group.check();
  }

  @Test
  void aLateCopyNeverReplacesTheGrantOfALaterRequest() {
    Holding holding = stage.hold("a", "inventory", "p");
    assertThat(send(copy(0).setReplaceOwn(true)).getFailure().getCode())
        .isEqualTo(ErrorCode.STALE_EPOCH);
    stage.await(stage.client("a").write(holding, "still mine"));
  }

  @Test
  void aRealOwnerHearsNothingOfClaimantsThatNeverWait() {
    Holding owner = stage.hold("a", "inventory", "p");
    var wanted = new AtomicBoolean();
    owner.onWanted(() -> wanted.set(true));

    turnAwayTwice();

    assertThat(wanted).isFalse();
    stage.await(stage.client("a").write(owner, "still mine"));
  }

  @Test
  void aLateRepeatOfAMintDoesNotBringItsForgottenObjectBack() {
    Holding minted = stage.await(stage.client("a").mint("inventory"));
    stage.await(stage.client("a").delete(minted));
    stage.run(40);
    assertThat(stage.records("a")).isEmpty();

    var repeat =
        Mint.newBuilder()
            .setClassName("inventory")
            .setSession(stage.await(stage.client("a").session()))
            .setRequest(numberOf(minted));
    assertThat(stage.raw("a", Request.newBuilder().setMint(repeat)).getFailure().getCode())
        .isEqualTo(ErrorCode.INVALID);
  }

  /** Held on its last hop, inside the standby's cluster or into it. */
  @Test
  void aLateCopyDoesNotBringAForgottenObjectBackAtAStandby() {
    var late =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof ClusterRequest remote
                        && remote.getCopy().getHead().getKind() == Head.Kind.HELD
                        && flight.to().cluster().equals("b"));
    for (int trade = 0; trade < 8; trade++) {
      // With a state, so that the client reserves no ids for later.
      Holding minted = stage.await(stage.client("a").mint("escrow", ByteString.EMPTY));
      stage.await(stage.client("a").delete(minted));
    }
    stage.run(32);
    assertThat(stage.records("b")).isEmpty();

    late.heal();
    stage.run(1);
    assertThat(stage.records("b")).isEmpty();
  }

  @Test
  void aRequestThatWasRefusedIsNotCarriedOutWhenItsPacketIsRepeated() {
    var world = new World(1);
    var served = new AtomicInteger();
    Machine<Messenger> server = world.machine("a", "server", Messenger::new).start();
    server
        .get()
        .serve(
            StringValue.class,
            Messenger.Scope.GROUP,
            (from, request) -> {
              served.incrementAndGet();
              return Async.<StringValue>refused(
                  new Refusal(ErrorCode.UNAVAILABLE, "nothing was done"));
            });
    Messenger caller = world.machine("a", "caller", Messenger::new).start().get();
    world.network().duplication(1);

    caller.call(server.address(), StringValue.of("write"), StringValue.class, 1_000_000_000);
    world.runFor(Duration.ofSeconds(5));

    assertThat(served).hasValue(1);
  }

  /** That of the request which minted it. */
  private static long numberOf(Holding minted) {
    return Long.parseLong(minted.id().substring(minted.id().lastIndexOf('-') + 1));
  }

  private Activate.Builder copy(long request) {
    return Activate.newBuilder()
        .setClassName("inventory")
        .setId("p")
        .setSession(stage.await(stage.client("a").session()))
        .setRequest(request);
  }

  private Response send(Activate.Builder copy) {
    return stage.raw("a", Request.newBuilder().setActivate(copy));
  }

  private void turnAwayTwice() {
    for (int tries = 0; tries < 2; tries++) {
      assertThat(stage.refusal(stage.client("b").activate("inventory", "p", Claim.FAIL)))
          .isEqualTo(ErrorCode.OWNED);
      stage.run(1);
    }
    stage.run(5);
  }
}
