package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Cluster a is retired while dark, and b's player wants an object that was owned there. */
class LongDarkTest {
  private Stage stage;
  private Holding old;

  private void own(String... clusters) {
    stage = Stage.of(clusters);
    old = stage.hold("a", "escrow", "x");
    stage.await(stage.client("a").write(old, "offered"));
    stage.run(25);
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void afterAMinuteItsObjectsAreGrantedAtOnce() {
    own("a", "b", "c");
    stage.darken("a");
    stage.run(52);

    assertThat(retireAndClaim()).isLessThan(ofSeconds(2));
  }

  @Test
  void aShorterOutageCountsTowardTheWait() {
    own("a", "b", "c");
    stage.darken("a");

    assertThat(retireAndClaim()).isBetween(ofSeconds(8), ofSeconds(18));
  }

  /** With its own vote, one other cluster's is enough for standing. */
  @Test
  void butNotWhileOneClusterWentOnGivingItStanding() {
    standingOnlyFromC();

    assertThat(retireAndClaim()).isGreaterThan(ofSeconds(15));
  }

  @Test
  void evenIfThatOnesNewLeaderNeverDid() {
    standingOnlyFromC();
    stage.group.isolate(stage.group.site("a"));
    stage.group.hosts("c").stream()
        .filter(host -> host.get().controller().leading())
        .toList()
        .forEach(Machine::restart);
    stage.run(3);

    assertThat(retireAndClaim()).isGreaterThan(ofSeconds(10));
  }

  /** Its last standing came from d, which has been retired since and is no longer asked. */
  @Test
  void norWhileStandingForAnEarlierVersionMayLast() {
    own("a", "b", "c", "d");
    stage.world.network().cut(stage.group.site("a"), stage.group.site("b", "c"));
    stage.run(40);
    stage.retire("b", "d", "b");
    stage.run(2);
    assertThat(old.isOwned()).isTrue();

    assertThat(retireAndClaim()).isGreaterThan(ofSeconds(10));
  }

  private void standingOnlyFromC() {
    own("a", "b", "c");
    stage.world.network().cut(stage.group.site("a"), stage.group.site("b"));
    stage.run(60);
    assertThat(old.isOwned()).isTrue();
  }

  private Duration retireAndClaim() {
    stage.group.isolate(stage.group.site("a"));
    stage.retire("b", "a", "b");
    long retired = stage.world.nowNanos();
    Holding taken =
        stage.await(stage.group.client("b", ofMinutes(1)).activate("escrow", "x", Claim.FAIL));
    assertThat(old.isOwned()).isFalse();
    assertThat(Stage.text(taken)).isEqualTo("offered");
    return ofNanos(stage.world.nowNanos() - retired);
  }
}
