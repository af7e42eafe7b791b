package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.idIn;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Holding;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A session whose cluster takes a new seat within the minute that it has left. */
class AddedAgainTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Hold held = stage.holdDeaf("a", "inventory", idIn(INVENTORY, 1, "ann"));

  @Test
  void itStillRenewsAndSaves() {
    retireAndAddAgain();

    assertThat(renew().hasLease()).isTrue();
    assertThat(stage.raw("a", Stage.write(held, 1, "sword")).hasWritten()).isTrue();
  }

  @Test
  void itsClaimsAreNotToldThatItHasExpired() {
    retireAndAddAgain();

    assertThat(claim()).isEqualTo(ErrorCode.NOT_JOINED);

    stage.run(15);
    assertThat(renew().hasLease()).isTrue();
    assertThat(stage.raw("a", Stage.write(held, 1, "sword")).hasWritten()).isTrue();
  }

  @Test
  void aClientClaimsAtOnceInANewSessionAndStillSavesWhatTheOldOneHolds() {
    Holding before = stage.hold("a", "inventory", "cy");
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    stage.run(5);
    assertThatThrownBy(() -> stage.hold("a", "inventory", "di")).hasMessageContaining("its heir b");

    stage.group.change("b", new ConfigChange.Add(List.of("a")));
    long addedNanos = stage.world.nowNanos();
    Holding after = stage.hold("a", "inventory", "di");

    assertThat(Duration.ofNanos(stage.world.nowNanos() - addedNanos)).isLessThan(ofSeconds(2));
    stage.run(15);
    stage.await(stage.client("a").write(before, "sword"));
    stage.await(stage.client("a").release(before));
    assertThat(stage.get("a", "inventory", "cy")).isEqualTo("sword");
    stage.run(120);
    stage.await(stage.client("a").write(after, "shield"));
  }

  @Test
  void onceAllIsHandedOverAClaimEndsIt() {
    stage.raw("a", Request.newBuilder().setRelease(held));
    retireAndAddAgain();

    assertThat(claim()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(stage.raw("a", Stage.write(held, 1, "sword")).hasWritten()).isFalse();
    assertThatItEnds();
  }

  @Test
  void soItDoesAfterAGiveUp() {
    new Forgetting(stage).giveUp("a", INVENTORY, 0);

    assertThat(claim()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThatItEnds();
  }

  private void assertThatItEnds() {
    assertThat(renew().getFailure().getCode()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    stage.run(12);
    assertThat(claim()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(stage.group.node("a").sessions().live(held.getSession())).isNull();
  }

  private void retireAndAddAgain() {
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    stage.run(5);
    stage.group.change("b", new ConfigChange.Add(List.of("a")));
    stage.run(15);
  }

  private ErrorCode claim() {
    var claim =
        Activate.newBuilder()
            .setClassName("inventory")
            .setId(idIn(INVENTORY, 1, "bob"))
            .setSession(held.getSession())
            .setRequest(1_001)
            .setCreate(true);
    return stage.raw("a", Request.newBuilder().setActivate(claim)).getFailure().getCode();
  }

  private Response renew() {
    var session = SessionRef.newBuilder().setSession(held.getSession());
    return stage.raw("a", Request.newBuilder().setRenew(session));
  }
}
