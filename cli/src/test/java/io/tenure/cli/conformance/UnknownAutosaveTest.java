package io.tenure.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Live;
import io.tenure.client.Options;
import io.tenure.client.Tenure;
import io.tenure.client.testing.InProcessTenure;
import io.tenure.protocol.wire.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A {@link Live} whose save ran out of time, and which is still owned. */
class UnknownAutosaveTest {
  private static final Live.Codec<String> TEXT =
      Live.Codec.of(bytes -> new String(bytes, UTF_8), text -> text.getBytes(UTF_8));

  private final InProcessTenure cluster = new InProcessTenure("bag");
  private final Tenure rival = cluster.connect();
  private Tap tap;
  private Tenure game;
  private Live<String> ann;

  @BeforeEach
  void saveUnknown() throws IOException {
    tap = new Tap(cluster.hosts());
    game = Tenure.connect(Options.of(tap.addresses()));
    ann = game.open("bag", "ann", Claim.FAIL.orCreate(), TEXT);
    ann.change(_ -> "sword");
    tap.filter(
        call ->
            call.request().hasWrite()
                ? Conformance.refuseForAMinute(call, ErrorCode.UNKNOWN)
                : call.response());
    assertThatThrownBy(ann::save).hasMessageStartingWith("UNKNOWN");
    tap.filter(Tap.Exchange::response);
    assertThat(ann.isOwned()).isTrue();
  }

  @AfterEach
  void close() throws IOException {
    game.close();
    rival.close();
    tap.close();
    cluster.close();
  }

  @Test
  void oneThatIsPlayedOnIsNotGivenUpToAWait() {
    ann.change(bag -> bag + " gem");

    assertThatThrownBy(() -> rival.activate("bag", "ann", Claim.WAIT.upTo(Duration.ofSeconds(4))))
        .hasMessageContaining("OWNED");

    ann.close();
    assertThat(rival.activate("bag", "ann").state()).asString(UTF_8).isEqualTo("sword gem");
  }

  @Test
  @Timeout(60)
  void norIsOneWhoseGameHasNotHeardOfTheUnknownSave() throws InterruptedException {
    Live<String> bob = game.open("bag", "bob", Claim.FAIL.orCreate(), TEXT);
    bob.change(_ -> "sword");
    var repeated = new CountDownLatch(2);
    tap.filter(
        call -> {
          if (!call.request().hasTransact()) {
            return call.response();
          }
          repeated.countDown();
          return Conformance.refuseForAMinute(call, ErrorCode.UNKNOWN);
        });
    rival.post("bag", "bob", "gift", Instant.now(), new byte[1]);
    bob.onLetter((bag, _) -> bag + " gift");
    repeated.await();

    assertThatThrownBy(() -> rival.activate("bag", "bob", Claim.WAIT.upTo(Duration.ofSeconds(4))))
        .hasMessageContaining("OWNED");
    assertThat(bob.isOwned()).isTrue();
  }

  @Test
  void anIdleOneGivesWay() {
    assertThat(rival.activate("bag", "ann", Claim.WAIT).state()).asString(UTF_8).isEqualTo("sword");
  }
}
