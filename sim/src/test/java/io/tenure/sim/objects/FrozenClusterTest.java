package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A whole cluster is cut off and frozen with its clocks, and resumes after its heir has saved. */
class FrozenClusterTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private Hold held = Hold.getDefaultInstance();

  @BeforeEach
  void freezeAndRetire() {
    stage.put("a", "escrow", "e", "old");
    stage.put("a", "escrow", "held", "old");
    held = stage.holdPastTheLibrary("a", "escrow", "held");
    stage.run(1);
    long began = stage.world.nowNanos();
    stage.group.hosts("a").forEach(Machine::pause);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.put("b", "escrow", "e", "new");
    stage.put("b", "escrow", "held", "new");
    Duration frozen = Duration.ofNanos(stage.world.nowNanos() - began);
    stage.killClient("a");
    stage.group.hosts("a").forEach(host -> host.resumeUnaware(frozen));
  }

  @Test
  void aLookShowsNoOlderState() {
    var look = Request.newBuilder().setLook(Requests.name("escrow", "e"));

    assertThat(stage.raw("a", look).getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void norDoesAGrant() {
    assertThat(stage.shown("a", "escrow", "e")).isNotEqualTo("old");
  }

  @Test
  void norDoesTheRepeatOfAnEarlierOne() {
    var claim =
        Activate.newBuilder()
            .setClassName("escrow")
            .setId(held.getId())
            .setSession(held.getSession())
            .setRequest(1_000);

    Response answer = stage.raw("a", Request.newBuilder().setActivate(claim));

    assertThat(answer.getFailure().getMessage())
        .containsAnyOf("did not answer", "cannot be reached");
  }
}
