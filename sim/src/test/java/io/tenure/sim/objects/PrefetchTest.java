package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefetchTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @CsvSource({"inventory, 0", "escrow, 1"})
  void anAnnouncedRoamerWaitsForNoOtherClusterButAStandby(String className, int standby) {
    stage.put("a", className, "p", "sword");
    long began = stage.world.nowNanos();
    assertThat(stage.await(stage.client("b").prefetch(className, "p", false))).isTrue();
    assertNoTripSince(began);
    stage.run(1);

    began = stage.world.nowNanos();
    Holding holding = stage.await(stage.client("b").activate(className, "p", Claim.FAIL));
    assertNoTripSince(began + standby * Stage.ROUND_TRIP.toNanos());
    assertThat(Stage.text(holding)).isEqualTo("sword");
    assertThat(holding.contents().getVersion()).isEqualTo(1);
  }

  @Test
  void aNewNameIsCreatedByItsActivationAndNotBefore() {
    prefetch("b", true);
    prefetch("c", true);
    assertThat(stage.records("b")).noneMatch(key -> key.id().equals("p"));
    assertThat(stage.records("c")).noneMatch(key -> key.id().equals("p"));
    for (String cluster : List.of("a", "b")) {
      assertThat(stage.refusal(stage.client(cluster).activate("inventory", "p", Claim.FAIL)))
          .isEqualTo(ErrorCode.NOT_FOUND);
    }

    stage.world.network().drop(flight -> !flight.from().cluster().equals(flight.to().cluster()));
    assertThat(activateLocally("b", "inventory", Claim.FAIL.orCreate()).grant().getCreated())
        .isTrue();
  }

  @Test
  void aNewNameThatIsCreatedElsewhereAfterAllIsNotCreatedTwice() {
    prefetch("b", true);
    stage.put("a", "inventory", "p", "sword");
    assertThat(Stage.text(stage.hold("b", "inventory", "p"))).isEqualTo("sword");
  }

  @Test
  void anOwnerHearsNothingAndTheMoveFollowsItsRelease() {
    Holding owner = stage.hold("a", "inventory", "p");
    var wanted = new AtomicBoolean();
    owner.onWanted(() -> wanted.set(true));
    prefetch("b", false);
    stage.run(50);
    assertThat(wanted).isFalse();

    stage.await(stage.client("a").write(owner, "sword"));
    stage.await(stage.client("a").release(owner));
    stage.world.runFor(Stage.ROUND_TRIP.multipliedBy(2));
    assertThat(Stage.text(activateLocally("b", "inventory", Claim.FAIL))).isEqualTo("sword");
  }

  @Test
  void itLapsesAfterAMinute() {
    Holding owner = stage.hold("a", "inventory", "p");
    prefetch("b", false);
    stage.run(61);
    stage.await(stage.client("a").release(owner));
    stage.run(2);
    activateLocally("a", "inventory", Claim.FAIL);
  }

  @Test
  void aClaimantThatCameLaterGoesFirst() {
    Holding owner = stage.hold("a", "inventory", "p");
    prefetch("b", false);
    Async<Holding> claim = stage.group.client("a").activate("inventory", "p", Claim.WAIT);
    stage.run(1);

    long began = stage.world.nowNanos();
    stage.await(stage.client("a").release(owner));
    assertThat(stage.await(claim).grant().getRoamed()).isFalse();
    assertNoTripSince(began);
  }

  @Test
  void twoClustersThatKeepAnnouncingAnObjectDoNotBounceIt() {
    stage.put("a", "inventory", "p", "sword");
    for (int round = 0; round < 20; round++) {
      prefetch("b", false);
      prefetch("c", false);
    }
    assertThat(generation(activateLocally("b", "inventory", Claim.FAIL))).isEqualTo(2);
  }

  @Test
  void aRightAnnouncementOutlastsAWrongOne() {
    stage.put("a", "inventory", "p", "sword");
    prefetch("b", false);
    prefetch("c", false);
    stage.run(11);
    activateLocally("c", "inventory", Claim.FAIL);
  }

  @Test
  void oneThatItsOwnClaimantOvertookKeepsNothing() {
    Holding owner = stage.hold("a", "inventory", "p");
    prefetch("b", false);
    Async<Holding> taking = stage.client("b").activate("inventory", "p", Claim.TAKE);
    stage.run(1);
    stage.await(stage.client("a").release(owner));
    Holding taken = stage.await(taking);
    stage.run(2);
    stage.await(stage.client("b").release(taken));

    prefetch("c", false);
    activateLocally("c", "inventory", Claim.FAIL);
  }

  private void prefetch(String cluster, boolean create) {
    assertThat(stage.await(stage.client(cluster).prefetch("inventory", "p", create))).isTrue();
    stage.run(1);
  }

  private Holding activateLocally(String cluster, String className, Claim claim) {
    long began = stage.world.nowNanos();
    Holding holding = stage.await(stage.client(cluster).activate(className, "p", claim));
    assertNoTripSince(began);
    return holding;
  }

  private void assertNoTripSince(long nanos) {
    assertThat(Duration.ofNanos(stage.world.nowNanos() - nanos))
        .isLessThan(Stage.ROUND_TRIP.dividedBy(2));
  }

  private static long generation(Holding holding) {
    return holding.epoch() >>> 24;
  }
}
