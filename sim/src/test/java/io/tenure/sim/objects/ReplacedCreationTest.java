package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session has created an object without learning of it, and claims it under a new number. */
class ReplacedCreationTest {
  private final Stage stage = Stage.of("use");
  private final Hold stray = stage.holdDeaf("use", "inventory", "p");

  @Test
  void itIsToldThatItCreatedTheObject() {
    Response second = claimAgain();

    assertThat(second.getGrant().getCreated()).isTrue();
    assertThat(second.getGrant().getEpoch()).isGreaterThan(stray.getEpoch());
  }

  @Test
  void withAReplicaMissingARefusalHasGrantedNothing() {
    stage.group.hosts("use").getLast().kill();
    stage.run(5);

    Response second = claimAgain();

    Hold told =
        second.hasGrant()
            ? stray.toBuilder().setEpoch(second.getGrant().getEpoch()).build()
            : stray;
    assertThat(stage.raw("use", Request.newBuilder().setRead(told)).hasFailure()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "replaced-creation-refused: the primary cannot show that the creation was saved",
      withExceptions = AssertionError.class)
  void andItIsNotRefused() {
    stage.group.hosts("use").getLast().kill();
    stage.run(5);

    assertThat(claimAgain().getGrant().getCreated()).isTrue();
  }

  private Response claimAgain() {
    var claim =
        Activate.newBuilder()
            .setClassName("inventory")
            .setId("p")
            .setSession(stray.getSession())
            .setRequest(2_000)
            .setCreate(true)
            .setReplaceOwn(true);
    return stage.raw("use", Request.newBuilder().setActivate(claim));
  }
}
