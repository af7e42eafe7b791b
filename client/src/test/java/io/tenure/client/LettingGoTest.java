package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.RELEASE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Written;
import org.junit.jupiter.api.Test;

class LettingGoTest {
  private final Rig rig = new Rig();

  @Test
  void aReleaseEndsOnlyAfterTheLastSaveBeforeIt() {
    Holding holding = rig.hold("p", 1);
    holding.writeAndRelease(ByteString.copyFromUtf8("last"), new Rig.Result<>());
    var released = new Rig.Result<Empty>();
    holding.release(released);
    Rig.Sent save = rig.next(WRITE);
    assertThat(released.value).isNull();
    save.succeed();
    assertThat(released.value).isNotNull();
  }

  @Test
  void aLastSaveThatIsTooLargeStillLetsGo() {
    Holding holding = rig.hold("p", 1);
    var saved = new Rig.Result<Written>();
    holding.writeAndRelease(ByteString.copyFrom(new byte[Limits.STATE_BYTES + 1]), saved);
    assertThat(saved.code).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(holding.isOwned()).isFalse();
    assertThat(rig.next(RELEASE).request().getRelease().getEpoch()).isOne();
  }

  @Test
  void aDeleteBehindTooManyCallsStillLetsGo() {
    Holding holding = rig.hold("p", 1);
    for (int call = 0; call <= 1024; call++) {
      rig.write(holding, "x");
    }
    var deleted = new Rig.Result<Empty>();
    holding.delete(deleted);
    assertThat(deleted.code).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(holding.isOwned()).isFalse();
  }
}
