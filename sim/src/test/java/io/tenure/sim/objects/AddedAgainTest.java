package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Change;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A session whose cluster is retired, and added again within the minute that it has left. */
class AddedAgainTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Hold held = stage.holdDeaf("a", "inventory", "ann");

  @BeforeEach
  void retireAndAddAgain() {
    stage.group.change("b", new Change.Retire(List.of("a"), false, "b"));
    stage.run(5);
    stage.group.change("b", new Change.Add(List.of("a")));
    stage.run(15);
  }

  @Test
  void itStillRenewsAndSaves() {
    assertThat(renew().hasLease()).isTrue();
    assertThat(stage.raw("a", Stage.write(held, 1, "sword")).hasWritten()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "added-again-refuses-claims: a session that still renews is told that it has expired",
      withExceptions = AssertionError.class)
  void itsClaimsAreNotToldThatItHasExpired() {
    var claim =
        Activate.newBuilder()
            .setClassName("inventory")
            .setId("bob")
            .setSession(held.getSession())
            .setRequest(1_001)
            .setCreate(true);

    Response answer = stage.raw("a", Request.newBuilder().setActivate(claim));

    assertThat(answer.getFailure().getCode()).isNotEqualTo(ErrorCode.SESSION_EXPIRED);
  }

  private Response renew() {
    var session = SessionRef.newBuilder().setSession(held.getSession());
    return stage.raw("a", Request.newBuilder().setRenew(session));
  }
}
