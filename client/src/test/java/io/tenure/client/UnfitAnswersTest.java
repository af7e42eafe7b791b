package io.tenure.client;

import static io.tenure.protocol.wire.Request.CallCase.ACTIVATE;
import static io.tenure.protocol.wire.Request.CallCase.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Written;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An answer that is no failure, but is not what the call asked for either, proves nothing. */
class UnfitAnswersTest {
  private final Rig rig = new Rig();

  @Test
  void aWriteIsRepeatedUntilItsOwnVersionIsAcknowledged() {
    var result = rig.write(rig.hold("p", 1), "x");
    for (Response.Builder unfit :
        List.of(
            Response.newBuilder(),
            Response.newBuilder().setDone(Empty.getDefaultInstance()),
            Response.newBuilder().setWritten(Written.newBuilder().setVersion(7)))) {
      rig.next(WRITE).answer(unfit);
      assertThat(result.value).isNull();
    }

    rig.next(WRITE).succeed();
    assertThat(result.value.getVersion()).isEqualTo(1);
  }

  @Test
  void onlyAGrantEndsAnActivation() {
    var result = rig.activate("p", Claim.FAIL);
    rig.next(ACTIVATE).succeed();
    assertThat(result.value).isNull();

    rig.next(ACTIVATE).grant(3);
    assertThat(result.value.epoch()).isEqualTo(3);
  }
}
