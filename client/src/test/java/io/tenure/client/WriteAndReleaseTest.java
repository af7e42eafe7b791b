package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Written;
import org.junit.jupiter.api.Test;

class WriteAndReleaseTest {
  private final Rig rig = new Rig();

  @Test
  void ownershipEndsBeforeTheOneCallIsSent() {
    Holding holding = rig.hold("p", 1);
    var result = writeAndRelease(holding);
    assertThat(holding.isOwned()).isFalse();
    Rig.Sent sent = rig.next(WRITE);
    assertThat(sent.request().getWrite().getRelease()).isTrue();
    sent.succeed();
    rig.pass(100);
    assertThat(result.value.getVersion()).isEqualTo(1);
    assertThat(rig.unanswered).isEmpty();
  }

  @Test
  void aRepeatThatFindsALaterEpochIsUnknown() {
    var result = writeAndRelease(rig.hold("p", 1));
    rig.next(WRITE).refuse(ErrorCode.UNKNOWN);
    rig.next(WRITE).refuse(ErrorCode.STALE_EPOCH);
    assertThat(result.code).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aRefusedWriteIsStillFollowedByARelease() {
    var result = writeAndRelease(rig.hold("p", 1));
    rig.next(WRITE).refuse(ErrorCode.RULES_UNMET);
    assertThat(result.code).isEqualTo(ErrorCode.RULES_UNMET);
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isEqualTo(1);
  }

  @Test
  void aReleaseQueuedBehindItSendsNothing() {
    Holding holding = rig.hold("p", 1);
    rig.write(holding, "first");
    writeAndRelease(holding);
    holding.release(new Rig.Result<>());
    rig.next(WRITE).succeed();
    rig.next(WRITE).succeed();
    rig.pass(100);
    assertThat(rig.unanswered).isEmpty();
  }

  private static Rig.Result<Written> writeAndRelease(Holding holding) {
    var result = new Rig.Result<Written>();
    holding.writeAndRelease(ByteString.copyFromUtf8("last"), result);
    return result;
  }
}
