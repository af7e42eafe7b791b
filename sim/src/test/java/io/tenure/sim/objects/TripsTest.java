package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * How many round trips between clusters each kind of activation waits for. There are more clusters
 * than a directory slot has copies, so some of the names have one at the claimant and some do not.
 */
class TripsTest {
  private static final List<String> NAMES = names(12);

  private final Stage stage = Stage.of("a", "b", "c", "d", "e", "f", "g", "h");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @ParameterizedTest
  @CsvSource({"inventory, 0", "escrow, 1"})
  void aNameTakesOneTripWhereverItIsAndOneToAStandbyAtEachEnd(String className, int standby) {
    for (String name : NAMES) {
      assertThat(visit("a", className, name)).as("new").isEqualTo(1 + standby);
      assertThat(visit("a", className, name)).as("local").isEqualTo(standby);
      assertThat(visit("b", className, name)).as("at its first home").isEqualTo(1 + 2L * standby);
      assertThat(visit("a", className, name)).as("by a pointer").isEqualTo(1 + 2L * standby);
      assertThat(visit("c", className, name)).as("by a hint").isEqualTo(1 + 2L * standby);
      assertThat(visit("d", className, name)).as("by a hint").isEqualTo(1 + 2L * standby);
      assertThat(visit("b", className, name)).as("by a stale pointer").isEqualTo(1 + 2L * standby);
    }
  }

  @ParameterizedTest
  @CsvSource({"inventory, 0", "escrow, 1"})
  void aMintedIdTakesOneTripMoreOnceItHasLeftItsFirstHome(String className, int standby) {
    long began = stage.world.nowNanos();
    Holding minted = stage.await(stage.client("a").mint(className));
    assertThat(tripsSince(began)).isEqualTo(standby);
    stage.await(stage.client("a").release(minted));

    assertThat(visit("b", className, minted.id())).isEqualTo(1 + 2L * standby);
    for (String cluster : List.of("c", "d", "e", "f")) {
      assertThat(visit(cluster, className, minted.id())).isEqualTo(2 + 2L * standby);
    }
  }

  @Test
  @ExpectedToFail(
      value = "protected-grants-wait: only a standby can tell a frozen cluster of its heir",
      withExceptions = AssertionError.class)
  void aProtectedObjectTakesNoTripAtHome() {
    visit("a", "escrow", "e");

    assertThat(visit("a", "escrow", "e")).isZero();
  }

  @Test
  void grantsThatWaitForAStandbyLeaveRoomForOthers() {
    String large = "x".repeat(1_000_000);
    List<String> ids = Imports.ids(48);
    List<String> others = List.of(Forgetting.idIn(2, 0, "ann"), Forgetting.idIn(2, 1, "bob"));
    ids.forEach(id -> stage.put("a", "escrow", id, large));
    others.forEach(id -> stage.put("a", "inventory", id, large));
    stage.drop(ClusterRequest.KindCase.CHECK_OPEN, (_, _) -> true);
    ids.forEach(id -> stage.client("a").activate("escrow", id, Claim.FAIL));
    stage.world.runFor(Stage.ROUND_TRIP.multipliedBy(2));

    assertThat(others).map(id -> visit("a", "inventory", id)).containsOnly(0L);
  }

  @Test
  void aLargeObjectAddsTheTripToTheDirectoryAndIsSentOnce() {
    NAMES.forEach(name -> stage.put("a", "inventory", name, "x".repeat(100_000)));
    stage.run(1);

    assertThat(NAMES.stream().map(name -> visit("b", "inventory", name))).containsOnly(1L, 2L);
    assertThat(stage.world.probe("scout_brought_object")).isZero();
  }

  @Test
  void withoutScoutsAHintOvertakesAStalePointer() {
    stage.drop(ClusterRequest.KindCase.SCOUT, (from, to) -> true);
    for (String cluster : List.of("a", "b", "c", "d")) {
      NAMES.forEach(name -> visit(cluster, "inventory", name));
    }
    stage.drop(ClusterRequest.KindCase.FETCH, (from, to) -> to.equals("b"));

    assertThat(NAMES.stream().map(name -> visit("a", "inventory", name))).containsOnly(1L, 2L);
  }

  @Test
  void aRushOfNewNamesSendsOneScoutForEachAfterTheFirstFew() {
    var scouts = new AtomicInteger();
    stage.world.network().watch(flight -> scouts.addAndGet(isScout(flight) ? 1 : 0));
    List<String> rush = names(2_000);
    stage.await(
        Async.all(
            rush.stream()
                .map(name -> stage.client("a").activate("inventory", name, Claim.FAIL.orCreate()))
                .toList()));

    assertThat(stage.world.probe("scouts_withheld")).isPositive();
    assertThat(scouts.get()).isBetween(1, rush.size() + 256 * stage.group.hosts("a").size());
  }

  @Test
  void aLateScoutDisturbsNoOwnerAndLosesNoFreeObject() {
    // Enough that, on any seed, a scout is sent for some of the free ones.
    List<String> names = names(48);
    names.forEach(name -> stage.put("a", "inventory", name, name));
    SimNetwork.Fault jam =
        stage
            .world
            .network()
            .hold(flight -> isScout(flight) && flight.from().cluster().equals("b"));
    for (String name : names) {
      Holding taken = stage.await(stage.client("b").activate("inventory", name, Claim.TAKE));
      stage.await(stage.client("b").release(taken));
      stage.get("c", "inventory", name);
    }
    List<String> free = names.subList(0, names.size() / 2);
    List<Holding> owned =
        names.stream().skip(free.size()).map(name -> stage.hold("c", "inventory", name)).toList();
    jam.heal();
    stage.run(20);

    owned.forEach(holding -> stage.await(stage.client("c").write(holding, "still mine")));
    free.forEach(name -> assertThat(stage.get("d", "inventory", name)).isEqualTo(name));
    assertThat(stage.world.probe("grant_revoked")).isZero();
    assertThat(stage.world.probe("move_collected_late")).isPositive();
  }

  /** Returns the trips that the activation took, once its news has reached every cluster. */
  private long visit(String cluster, String className, String id) {
    long began = stage.world.nowNanos();
    Holding holding =
        stage.await(stage.client(cluster).activate(className, id, Claim.TAKE.orCreate()));
    long trips = tripsSince(began);
    stage.await(stage.client(cluster).release(holding));
    stage.world.runFor(Stage.ROUND_TRIP.multipliedBy(3));
    return trips;
  }

  private long tripsSince(long nanos) {
    return (stage.world.nowNanos() - nanos) / Stage.ROUND_TRIP.toNanos();
  }

  private static boolean isScout(SimNetwork.Flight flight) {
    return flight.body() instanceof ClusterRequest request
        && request.hasScout()
        && !request.getForwarded();
  }

  private static List<String> names(int count) {
    return IntStream.range(0, count).mapToObj(number -> "p" + number).toList();
  }
}
