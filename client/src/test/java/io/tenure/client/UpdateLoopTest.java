package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.testing.InProcessTenure;
import io.tenure.client.testing.InProcessTenure.Fault;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UpdateLoopTest {
  private final InProcessTenure cluster = new InProcessTenure("bank");
  private final Tenure tenure = cluster.connect();

  @BeforeEach
  void create() {
    tenure.activate("bank", "b", Claim.FAIL.orCreate()).writeAndRelease(new byte[] {0});
  }

  @AfterEach
  void close() {
    tenure.close();
    cluster.close();
  }

  @Test
  void rivalsOnOneClientEachCountOnce() {
    IntStream.range(0, 30)
        .mapToObj(i -> tenure.updateAsync("bank", "b", UpdateLoopTest::plusOne))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(sum()).isEqualTo(30);
  }

  @Test
  void theFunctionIsNotRunAgainAfterAnUnknownOutcome() {
    cluster.failNextWrite(Fault.UNKNOWN_AND_SAVED);

    assertThatThrownBy(() -> tenure.update("bank", "b", UpdateLoopTest::plusOne))
        .hasMessageStartingWith("UNKNOWN");
    assertThat(sum()).isOne();
  }

  @Test
  void whatTheFunctionThrowsReachesTheCallerAndNothingIsSaved() {
    assertThatThrownBy(() -> tenure.update("bank", "b", state -> new byte[-1]))
        .isInstanceOf(NegativeArraySizeException.class);
    assertThatThrownBy(() -> tenure.update("bank", "b", state -> new byte[5 << 20]))
        .hasMessageStartingWith("TOO_LARGE");
    assertThat(tenure.look("bank", "b").getVersion()).isOne();
  }

  @Test
  void aRivalThatAlwaysComesFirstEndsItAtTheTimeout() {
    Options options = Options.of(cluster.hosts()).withTimeout(Duration.ofSeconds(1));
    try (Tenure unlucky = Tenure.connect(options)) {
      assertThatThrownBy(
              () ->
                  unlucky.update(
                      "bank",
                      "b",
                      state -> {
                        tenure.update("bank", "b", same -> same);
                        return plusOne(state);
                      }))
          .hasMessageStartingWith("CONFLICT");
    }
    assertThat(sum()).isZero();
  }

  private int sum() {
    return tenure.look("bank", "b").getState().byteAt(0);
  }

  private static byte[] plusOne(byte[] state) {
    return new byte[] {(byte) (state[0] + 1)};
  }
}
