package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteAndReleaseTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @ParameterizedTest
  @CsvSource({"inventory, 0", "escrow, 1"})
  void aWaiterIsGrantedTheLastStateAtOnce(String className, int standby) {
    Holding owner = stage.hold("a", className, "p");
    SimClient neighbour = stage.group.client("a");
    Async<Holding> next = neighbour.activate(className, "p", Claim.WAIT);
    stage.run(1);

    stage.await(stage.client("a").writeAndRelease(owner, ByteString.copyFromUtf8("sword")));
    stage.world.runFor(Stage.ROUND_TRIP.multipliedBy(standby).plusMillis(30));

    assertThat(owner.isOwned()).isFalse();
    assertThat(Stage.text(next.now())).isEqualTo("sword");
    assertThat(next.now().grant().getTakenOver()).isFalse();
    stage.group.check();
  }

  @Test
  void aRepeatSucceedsOnlyUntilTheNextGrant() {
    Hold proof = stage.holdPastTheLibrary("a", "inventory", "p");
    assertThat(lastWrite(proof, 1, "sword").getWritten().getVersion()).isEqualTo(1);
    assertThat(lastWrite(proof, 1, "sword").getWritten().getVersion()).isEqualTo(1);
    assertStale(lastWrite(proof, 1, "shield"));
    assertStale(lastWrite(proof, 2, "shield"));
    assertStale(stage.raw("a", Stage.write(proof, 1, "sword")));

    assertThat(stage.get("b", "inventory", "p")).isEqualTo("sword");
    assertStale(lastWrite(proof, 1, "sword"));
  }

  @Test
  void aRefusalReleasesNothing() {
    Hold proof = stage.holdPastTheLibrary("a", "inventory", "p");
    assertThat(lastWrite(proof, 2, "sword").getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(stage.raw("a", Stage.write(proof, 1, "sword")).hasWritten()).isTrue();
  }

  private Response lastWrite(Hold proof, long version, String state) {
    Request.Builder request = Stage.write(proof, version, state);
    request.getWriteBuilder().setRelease(true);
    return stage.raw("a", request);
  }

  private static void assertStale(Response answer) {
    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.STALE_EPOCH);
  }
}
