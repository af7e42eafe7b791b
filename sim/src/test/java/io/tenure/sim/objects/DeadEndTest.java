package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What claims on a dark cluster's objects cost the clusters that are well. */
class DeadEndTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aRepeatedClaimTroublesNoOtherCluster() {
    stage.put("a", "inventory", "p", "sword");
    stage.darken("a");
    stage.client("b").activate("inventory", "p", Claim.FAIL);
    stage.run(1);

    List<ClusterRequest> requests = watchRequestsBetweenClusters();
    stage.run(3);
    assertThat(requests).isEmpty();
  }

  @Test
  void aRushForStrandedObjectsAsksTheSeatsAtMostOnceForEachName() {
    List<String> ids = createAtA(600);
    stage.darken("a");
    stage.retire("b", "a", "b");
    List<ClusterRequest> requests = watchRequestsBetweenClusters();

    List<Async<Holding>> claims = claimAtB(ids);
    stage.world.runFor(Duration.ofMillis(200));

    assertThat(requests.stream().filter(ClusterRequest::hasPeek).count())
        .as("one for each claim, and for two repeats at most")
        .isBetween(1L, 3L * ids.size());
    claims.forEach(claim -> assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.STRANDED));
    assertThat(stage.world.probe("survey_put_off")).isPositive();
    assertThat(stage.world.probe("search_surveyed_seats")).isBetween(1L, 600L);
  }

  @Test
  void inARushNoObjectThatLeftInTimeIsCalledStranded() {
    List<String> ids = createAtA(600);
    List<String> left = ids.subList(500, 600);
    strandAOnceTheyHaveLeftForC(left);

    List<Async<Holding>> claims = claimAtB(ids);

    claims.subList(500, 600).forEach(claim -> stage.await(claim));
    claims
        .subList(0, 500)
        .forEach(claim -> assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.STRANDED));
    assertThat(stage.world.probe("survey_put_off")).isPositive();
  }

  @Test
  void onceHintsAreVouchedForStrandedIsSaidWithNoSurveyOrListing() {
    awaitFirstScans();
    List<String> ids = createAtA(700);
    List<String> left = ids.subList(600, 700);
    strandAOnceTheyHaveLeftForC(left);
    List<ClusterRequest> requests = watchRequestsBetweenClusters();

    claimAtB(ids.subList(0, 600))
        .forEach(claim -> assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.STRANDED));
    assertThat(requests).noneMatch(request -> request.hasPeek() || request.hasPage());
    claimAtB(left).forEach(stage::await);
  }

  @Test
  void anObjectThatArrivesElsewhereAfterItsShardWasVouchedForIsNotCalledStranded() {
    awaitFirstScans();
    List<String> ids = createAtA(20);
    stage.run(1);
    loseHints();
    // Its claim has a long wait, which keeps the call open while the answer is held up.
    var late =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof ClusterAnswer answer
                        && answer.getHead().getMovedTo() != 0);
    Async<Holding> roamer = stage.client("c").activate("inventory", "p0", Claim.WAIT);
    stage.run(1);
    stage.world.network().cut(stage.group.site("a"), stage.group.site("b"));
    stage.run(8);
    stage.retire("b", "a", "b");
    claimAtB(ids.subList(1, 20)).forEach(stage::refusal);
    stage.run(1);
    assertThat(stage.world.probe("hints_vouched_for")).isEqualTo(2);

    late.heal();
    stage.await(roamer);
    assertThat(stage.refusal(claimAtB(List.of("p0")).getFirst())).isEqualTo(ErrorCode.OWNED);
  }

  /** Only the record says that its hint is still owed. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void anObjectWhoseNewHomeRestartedBeforeItsHintIsNotCalledStranded(int secondsAfter) {
    List<String> ids = createAtA(20);
    stage.run(1);
    var lostHints = loseHints();
    touch("c", ids.subList(0, 10));
    stage.darken("a");
    stage.group.hosts("c").forEach(host -> host.restart());
    stage.run(secondsAfter);
    stage.retire("b", "a", "b");
    lostHints.heal();

    assertThat(ids.subList(0, 10)).map(id -> stage.shown("b", "inventory", id)).containsOnly("");
    assertThat(stage.shown("b", "inventory", ids.getLast())).isEqualTo("STRANDED");
    assertThat(stage.world.probe("hints_vouched_for") > 0).isEqualTo(secondsAfter > 0);
  }

  @Test
  void aKeeperThatMissedAHintIsOutvoted() {
    awaitFirstScans();
    List<String> ids = createAtA(10);
    stage.run(1);
    stage.world.network().drop(flight -> isAHint(flight) && flight.to().cluster().equals("b"));
    touch("c", ids);
    stage.darken("a");
    stage.retire("b", "a", "b");

    assertThat(ids).map(id -> stage.shown("b", "inventory", id)).containsOnly("");
    assertThat(stage.world.probe("search_surveyed_seats")).isZero();
  }

  @Test
  void anObjectThatMovedBeforeTheUpgradeIsGivenItsHint() {
    var older =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_4_1)),
            List.of("a", "b", "c"));
    older.put("a", "inventory", "p", "sword");
    older.put("a", "inventory", "q", "stick");
    older.run(1);
    var lostHints = older.world.network().drop(DeadEndTest::isAHint);
    older.get("c", "inventory", "p");
    older.group.hosts().forEach(host -> host.install(Release.CURRENT));
    for (var host : older.group.hosts()) {
      host.restart();
      older.run(10);
    }
    lostHints.heal();
    older.run(30);
    older.darken("a");
    older.retire("b", "a", "b");

    assertThat(older.shown("b", "inventory", "p")).isEqualTo("sword");
    assertThat(older.shown("b", "inventory", "q")).isEqualTo("STRANDED");
    assertThat(older.world.probe("search_surveyed_seats")).isZero();
  }

  @Test
  void anObjectThatMayBeInASilentClusterIsNotCalledStranded() {
    strandAOnceTheyHaveLeftForC(createAtA(1));
    var silence = stage.darken("c");

    assertThat(stage.refusal(claimAtB(List.of("p0")).getFirst())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.refusal(objectsAtB().inspector().show("inventory", "p0", false, false)))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    silence.heal();
    stage.run(8);
    assertThat(
            stage.await(
                objectsAtB().restorer().restore("inventory", null, "p0", 1, ByteString.EMPTY)))
        .isEqualTo(RestoreOutcome.RESTORE_KEPT);
    stage.get("b", "inventory", "p0");
  }

  @Test
  void anObjectThatLeftUnknownToTheDirectoryIsNotStranded() {
    stage.put("a", "inventory", "p", "sword");
    stage.run(1);
    var lostHints = loseHints();
    stage.hold("c", "inventory", "p");
    stage.darken("a");
    stage.retire("b", "a", "b");
    lostHints.heal();

    assertThat(stage.refusal(stage.client("d").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.OWNED);
    assertThat(stage.world.probe("search_surveyed_seats")).isPositive();
  }

  private List<String> createAtA(int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(i -> "p" + i).toList();
    touch("a", ids);
    return ids;
  }

  private void touch(String cluster, List<String> ids) {
    SimClient client = stage.client(cluster);
    ids.stream()
        .map(id -> client.activate("inventory", id, Claim.FAIL.orCreate()))
        .toList()
        .forEach(claim -> stage.await(client.release(stage.await(claim))));
  }

  private void strandAOnceTheyHaveLeftForC(List<String> ids) {
    stage.run(1);
    var lostHints = loseHints();
    touch("c", ids);
    stage.darken("a");
    stage.retire("b", "a", "b");
    lostHints.heal();
  }

  /** No shard vouches for its hints before its primary has scanned it. */
  private void awaitFirstScans() {
    stage.run(30);
  }

  private SimNetwork.Fault loseHints() {
    return stage.world.network().drop(DeadEndTest::isAHint);
  }

  private static boolean isAHint(SimNetwork.Flight flight) {
    return flight.body() instanceof ClusterRequest request
        && request.getDirectory().getEntry().getHintSeat() != 0;
  }

  private List<Async<Holding>> claimAtB(List<String> ids) {
    return ids.stream().map(id -> stage.client("b").activate("inventory", id, Claim.FAIL)).toList();
  }

  private ObjectService objectsAtB() {
    return stage.group.node("b").objects();
  }

  private List<ClusterRequest> watchRequestsBetweenClusters() {
    var requests = new ArrayList<ClusterRequest>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request
                  && !flight.from().cluster().equals(flight.to().cluster())) {
                requests.add(request);
              }
            });
    return requests;
  }
}
