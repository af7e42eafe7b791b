package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Patches;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Patch;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Transaction;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Small changes to large states, and where they meet the other mechanisms. */
class PatchTest {
  private static final int BYTES = 200_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] state = new byte[BYTES];
  private final List<Integer> toStandbys = new ArrayList<>();
  private Stage stage;
  private Holding owner;

  @Test
  void aSmallChangeIsSmallFromTheClientAndBetweenClusters() {
    start(Stage.of("a", "b", "c"), CLUSTER);
    for (int i = 0; i < 5; i++) {
      stage.await(saveChange());
    }

    assertThat(patches()).isEqualTo(5);
    assertThat(toStandbys).hasSize(10).allMatch(bytes -> bytes < 300);
    assertTheStandbysHaveIt();
  }

  @Test
  void aShardThatMeetsOnlyUnlikeStatesTriesRarelyButNeverStops() {
    start(Stage.of("a", "b", "c"), CLUSTER);
    for (int i = 0; i < 20; i++) {
      random.nextBytes(state);
      stage.await(saveChange());
    }
    stage.run(1);
    toStandbys.clear();
    for (int i = 0; i < 20; i++) {
      stage.await(saveChange());
    }

    assertThat(toStandbys.subList(0, 2 * 11)).allMatch(bytes -> bytes > BYTES);
    assertThat(toStandbys.subList(2 * 11, 2 * 20)).allMatch(bytes -> bytes < 300);
    assertTheStandbysHaveIt();
  }

  @Test
  void aLetterBetweenTwoPatchesSpoilsNeither() {
    start(Stage.of("a", "b", "c"), CLUSTER);
    var story = new Exchanges(stage);
    stage.await(saveChange());
    story.post("a", CLUSTER, "p", "coins", stage.world.wallMillis());
    stage.await(saveChange());
    long letter = stage.await(stage.client("a").inbox(owner)).getLetters(0).getId();
    Part.Builder consuming = Part.newBuilder().setWrite(Write.newBuilder().setState(changed()));
    stage.await(stage.client("a").write(owner, consuming.addConsume(letter).build()));

    assertThat(story.inbox("a", owner)).isEmpty();
    assertThat(patches()).isEqualTo(3);
    assertThat(toStandbys).hasSize(8).allMatch(bytes -> bytes < 400);
    assertTheStandbysHaveIt();
  }

  @Test
  void aStandbyThatMissedACopyGetsTheNextWhole() {
    start(Stage.of("a", "b", "c"), CLUSTER);
    SimNetwork.Fault missed = stage.world.network().drop(copyTo("b"));
    stage.await(saveChange());
    missed.heal();
    stage.world.network().drop(copyTo("c"));

    Async<Written> saved = saveChange();
    stage.world.runFor(ofMillis(150));
    assertThat(saved.succeeded()).isTrue();
    assertThat(toStandbys).anyMatch(bytes -> bytes > BYTES);
    assertTheStandbysHaveIt();
  }

  @Test
  void aPatchThatWasOvertakenChangesNothing() {
    start(Stage.of("a", "b", "c"), CLUSTER);
    SimNetwork.Fault late = new Exchanges(stage).holdFirst(copyTo("b"));
    stage.await(saveChange());
    stage.world.network().drop(copyTo("c"));
    stage.await(saveChange());
    late.heal();
    stage.run(1);

    assertTheStandbysHaveIt();
  }

  @Test
  void aPrimaryThatDiesDuringAPatchLeavesOneVersion() {
    start(new Stage(4, List.of("a")), RACK);
    for (int round = 0; round < 12; round++) {
      Machine<Node> host = stage.group.hosts("a").get(round % 4);
      Async<Written> saved = saveChange();
      stage.world.runFor(ofMillis(round / 4));
      host.kill();
      assertThat(stage.await(saved).getVersion()).isEqualTo(round + 2);
      host.start();
      stage.run(12);
    }

    assertThat(patches()).as("repeats go whole").isBetween(9L, 12L);
    assertSaved(stage.await(stage.client("a").read(owner)).getState());
    stage.group.check();
  }

  @Test
  void nothingIsPatchedUntilEveryClusterIsUpgraded() {
    start(
        new Stage(
            new World(1),
            3,
            group -> group.site("c").forEach(host -> host.install(Release.OLDEST_PEER)),
            List.of("a", "b", "c")),
        CLUSTER);
    assertThat(refusal(patched())).isEqualTo(ErrorCode.UNAVAILABLE);
    stage.await(saveChange());
    assertThat(patches()).isZero();
    assertThat(toStandbys).isNotEmpty().allMatch(bytes -> bytes > BYTES);

    for (Machine<Node> host : stage.group.hosts("c")) {
      host.kill();
      host.install(Release.CURRENT);
      host.start();
      stage.await(saveChange());
      stage.run(10);
    }
    stage.run(20);
    stage.await(saveChange());
    assertThat(patches()).isPositive();
    assertTheStandbysHaveIt();
  }

  @Test
  void aPatchThatDoesNotFitSavesNothing() {
    start(Stage.of("a"), RACK);
    ByteString before = ByteString.copyFrom(state);
    Write good = patched().build();
    Patch patch = good.getPatch();

    assertThat(
            List.of(
                good.toBuilder().setVersion(3),
                good.toBuilder().setPatch(patch.toBuilder().setCrc32(patch.getCrc32() + 1)),
                good.toBuilder().setPatch(patch.toBuilder().setOps(patch.getOps().substring(1)))))
        .allMatch(bad -> refusal(bad) == ErrorCode.UNAVAILABLE);
    assertThat(List.of(Limits.STATE_BYTES + 1, -1))
        .map(length -> good.toBuilder().setPatch(patch.toBuilder().setLength(length)))
        .allMatch(bad -> refusal(bad) == ErrorCode.TOO_LARGE);
    assertThat(refusal(good.toBuilder().setState(before))).isEqualTo(ErrorCode.INVALID);
    var atomic =
        Transaction.newBuilder()
            .addParts(Part.newBuilder().setWrite(good))
            .addParts(Part.newBuilder().setWrite(good));
    assertThat(stage.raw("a", Request.newBuilder().setTransact(atomic)).getFailure().getMessage())
        .contains("patch");
    assertThat(stage.await(stage.client("a").read(owner)).getState().equals(before)).isTrue();

    assertThat(stage.raw("a", Request.newBuilder().setWrite(good)).hasWritten()).isTrue();
    assertThat(refusal(good.toBuilder())).as("a second copy").isEqualTo(ErrorCode.UNKNOWN);
  }

  private void start(Stage begun, String className) {
    stage = begun;
    random.nextBytes(state);
    owner = stage.hold("a", className, "p");
    stage.await(saveChange());
    stage.run(1);
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (copyTo("b").or(copyTo("c")).test(flight)) {
                toStandbys.add(flight.body().getSerializedSize());
              }
            });
  }

  private long patches() {
    return stage.world.probe("write_patched");
  }

  private static Predicate<SimNetwork.Flight> copyTo(String cluster) {
    return flight ->
        flight.body() instanceof ClusterRequest request
            && request.hasCopy()
            && flight.from().cluster().equals("a")
            && flight.to().cluster().equals(cluster);
  }

  private ByteString changed() {
    state[random.nextInt(BYTES)]++;
    state[random.nextInt(BYTES)]++;
    return ByteString.copyFrom(state);
  }

  private Async<Written> saveChange() {
    return stage.client("a").write(owner, changed());
  }

  private Write.Builder patched() {
    var hold =
        Hold.newBuilder()
            .setClassName(owner.className())
            .setId("p")
            .setEpoch(owner.epoch())
            .setSession(stage.await(stage.client("a").session()));
    Patch patch = Patches.between(owner.contents().getState(), changed()).orElseThrow();
    return Write.newBuilder().setHold(hold).setVersion(2).setPatch(patch);
  }

  private ErrorCode refusal(Write.Builder write) {
    var answer = stage.raw("a", Request.newBuilder().setWrite(write));
    assertThat(answer.hasFailure()).isTrue();
    return answer.getFailure().getCode();
  }

  private void assertTheStandbysHaveIt() {
    stage.darken("a");
    stage.retire("b", "a", "b");
    Holding heir = stage.await(stage.client("b").activate(CLUSTER, "p", Claim.WAIT));
    assertSaved(heir.contents().getState());
  }

  private void assertSaved(ByteString shown) {
    assertThat(shown.equals(ByteString.copyFrom(state))).isTrue();
  }
}
