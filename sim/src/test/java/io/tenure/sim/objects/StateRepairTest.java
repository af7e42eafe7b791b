package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.record.Key;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A state that is damaged on every replica of its home. */
class StateRepairTest {
  private static final String STATE = "the latest offer";

  private final Stage stage = Stage.of("a", "b", "c");
  private final String first = stage.keepers("a", "escrow").get(1);

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void itIsTakenFromAStandbyAndItsOwnerGoesOn() {
    Holding held = stage.hold("a", "escrow", "e");
    stage.await(stage.client("a").write(held, STATE));
    damage();

    stage.run(80);

    assertThat(stage.world.probe("record_mended_from_standby")).isEqualTo(1);
    assertThat(stage.await(stage.client("a").write(held, "next")).getVersion()).isEqualTo(2);
  }

  @Test
  void aStandbyThatMissedTheLastWriteIsNotBelieved() {
    stage.put("a", "escrow", "e", "an earlier offer");
    stage.drop(ClusterRequest.KindCase.COPY, (from, to) -> !to.equals(first));
    stage.put("a", "escrow", "e", STATE);
    var silence = stage.drop(ClusterRequest.KindCase.LEND_COPY, (from, to) -> to.equals(first));
    damage();

    assertThat(stage.refusal(stage.client("a").activate("escrow", "e", Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    silence.heal();
    stage.run(70);

    assertThat(stage.get("a", "escrow", "e")).isEqualTo(STATE);
  }

  @Test
  void withItsHeadGoneTooItComesFromTheStandbysOnceItsHomeRetires() {
    stage.put("a", "escrow", "sound", "untouched");
    Holding held = stage.hold("a", "escrow", "e");
    stage.await(stage.client("a").write(held, STATE));
    stage.run(2);
    Key key =
        stage.records("a").stream()
            .filter(each -> each.kind() == Key.Kind.HOME && each.id().equals("e"))
            .findAny()
            .orElseThrow();
    stage.group.hosts("a").forEach(host -> host.disk().corrupt(key.bytes()));
    stage.run(80);
    assertThat(stage.refusal(stage.client("b").activate("escrow", "e", Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    stage.retire("b", "a", "b");
    stage.awaitHandover("b");

    assertThat(stage.get("b", "escrow", "e")).isEqualTo(STATE);
    assertThat(stage.get("b", "escrow", "sound")).isEqualTo("untouched");
  }

  private void damage() {
    stage.run(2);
    stage.group.hosts("a").forEach(host -> host.disk().flip(ByteString.copyFromUtf8(STATE)));
  }
}
