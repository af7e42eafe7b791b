package io.tenure.sim.objects;

import static io.tenure.sim.objects.Exchanges.CLUSTER;
import static io.tenure.sim.objects.Exchanges.RACK;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.AtomicWrite;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.catalog.Importer;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Envelope;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.AskDue;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Transaction;
import io.tenure.sim.group.Chronicler;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Due times, and where they meet the other mechanisms. */
class DueTest {
  private static final ByteString SWORD = ByteString.copyFromUtf8("sword");

  private Stage stage;
  private Exchanges story;

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void anObjectIsGivenOutAtItsTimeAndAgainUntilThatIsCleared(String className) {
    start(_ -> {});
    long time = put(className, "p", 20);
    stage.put("a", className, "p", "a write that keeps the time");

    Holding due = claim("a", className, 60).orElseThrow();
    assertThat(now() - time).isBetween(0L, 200L);
    assertThat(due.contents().getDueAtMs()).isEqualTo(time);
    stage.await(stage.client("a").release(due));
    Holding again = claim("a", className, 60).orElseThrow();
    assertThat(now() - time).isBetween(30_000L, 30_400L);

    stage.await(stage.client("a").writeAndRelease(again, dueAt(0)));
    assertThat(again.contents().getDueAtMs()).isZero();
    assertThat(offers("a", className, 40)).isEmpty();
  }

  @Test
  void oneThatIsDaysAwayIsOfferedOnTime() {
    start(_ -> {});
    long time = put(RACK, "p", (int) ofDays(2).toSeconds());
    stage.group.hosts().forEach(host -> host.stepWallClock(ofDays(2).minusSeconds(100)));
    stage.group.hosts("a").forEach(Machine::restart);

    assertThat(offers("a", RACK, 95)).isEmpty();
    assertThat(claim("a", RACK, 6).orElseThrow().contents().getDueAtMs()).isEqualTo(time);
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 200_000})
  void oneThatTheClockStepsPastIsOfferedWithinHalfAMinute(int inSeconds) {
    start(_ -> {});
    stage.run(60);
    long time = put(RACK, "p", inSeconds);

    stage.group.hosts().forEach(host -> host.stepWallClock(ofSeconds(inSeconds)));

    assertThat(claim("a", RACK, 31)).map(due -> due.contents().getDueAtMs()).contains(time);
  }

  @Test
  void soIsOneThatWasSavedWhileTheClockWasBehindForAMoment() {
    start(_ -> {});
    stage.run(60);
    stage.group.hosts().forEach(host -> host.stepWallClock(ofDays(-1)));
    long time = put(RACK, "p", 0);

    stage.group.hosts().forEach(host -> host.stepWallClock(ofDays(1)));

    assertThat(claim("a", RACK, 31)).map(due -> due.contents().getDueAtMs()).contains(time);
  }

  @Test
  void anOwnedObjectIsOfferedOnceItsOwnerHasGone() {
    start(_ -> {});
    String id = stage.await(stage.client("a").mint(RACK, SWORD, now())).id();
    assertThat(offers("a", RACK, 20)).isEmpty();

    stage.killClient("a");
    assertThat(claim("a", RACK, 30).orElseThrow().id()).isEqualTo(id);
  }

  @Test
  void anOfferThatIsOutOfDateGivesNothingAndKeepsNothing() {
    start(_ -> {});
    List.of("cleared", "later", "deleted", "owned").forEach(id -> put(RACK, id, 0));
    stage.run(5);
    update("cleared", 0);
    update("later", now() + 3_600_000);
    stage.await(stage.client("a").delete(stage.hold("a", RACK, "deleted")));
    stage.holdDeaf("a", RACK, "owned");

    assertThat(claim("a", RACK, 2)).isEmpty();
    assertThat(List.of("cleared", "later")).map(id -> stage.get("b", RACK, id)).containsOnly("new");
    assertThat(stage.hold("a", RACK, "deleted").contents().getDueAtMs()).isZero();
  }

  @Test
  void eachIsOfferedSoonAfterAllHostsWereKilled() {
    start(_ -> {});
    List<String> ids = Imports.ids(10);
    ids.forEach(id -> put(RACK, id, 3));
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(5);

    assertThat(offers("a", RACK, 8)).containsExactlyInAnyOrderElementsOf(ids);
  }

  @Test
  void aRebuiltClusterOffersIt() {
    start(_ -> {});
    put(RACK, "p", 10);
    stage.rebuild("a");
    assertThat(claim("a", RACK, 60).orElseThrow().id()).isEqualTo("p");
  }

  @Test
  void onlyTheHomeOffersAndWarnsIfNobodyAsksThere() {
    start(_ -> {});
    long time = put(CLUSTER, "p", 10);
    stage.get("b", CLUSTER, "p");
    assertThat(offers("a", CLUSTER, 20)).isEmpty();
    assertThat(offers("c", CLUSTER, 1)).isEmpty();

    stage.group.hosts().forEach(host -> host.stepWallClock(Duration.ofMinutes(5)));
    assertThat(stage.world.probe("due_objects_late")).isZero();
    stage.run(35);
    assertThat(stage.world.probe("due_objects_late")).isOne();
    assertThat(claim("b", CLUSTER, 0).orElseThrow().contents().getDueAtMs()).isEqualTo(time);
  }

  @Test
  void aStandbyWhoseClockIsAYearAheadOffersNothing() {
    start(_ -> {});
    put(CLUSTER, "p", 3600);
    stage.group.hosts("b").forEach(host -> host.stepWallClock(ofDays(365)));
    stage.group.hosts("b").forEach(Machine::restart);
    assertThat(offers("b", CLUSTER, 40)).isEmpty();
    assertThat(offers("a", CLUSTER, 1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirOffersWhatItInherits(boolean dark) {
    start(_ -> {});
    put(CLUSTER, "early", 0);
    put(CLUSTER, "late", 50);
    if (dark) {
      stage.darken("a");
    }
    stage.retire("b", "a", "b");

    assertThat(offers("b", CLUSTER, 60)).contains("early", "late");
    if (!dark) {
      assertThat(stage.refusal(stage.client("a").claimDue(CLUSTER, ofSeconds(1))))
          .isEqualTo(ErrorCode.NOT_JOINED);
    }
  }

  @Test
  void aLostObjectIsNeverOfferedNorItsSuccessor() {
    start(_ -> {});
    put(RACK, "p", 10);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
    assertThat(offers("b", RACK, 20)).isEmpty();

    Holding anew = stage.await(stage.client("b").activate(RACK, "p", Claim.FAIL.acceptingLoss()));
    assertThat(anew.contents().getDueAtMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartsTimeComesOnlyWithItsState(boolean aborted) {
    start(_ -> {});
    String part = Exchanges.inShard(1, "p");
    Holding first = story.holding("a", RACK, Exchanges.inShard(0, "d"), "the larger state");
    Holding second = story.holding("a", RACK, part, "axe");
    SimNetwork.Fault unheard = story.drop(aborted ? DueTest::isPrepared : _ -> false);
    long time = now();
    stage
        .client("a")
        .writeAll(
            List.of(
                new AtomicWrite.Entry(first, Exchanges.state("the larger one").build()),
                new AtomicWrite.Entry(second, dueAt(time))));
    stage.run(1);
    stage.killClient("a");
    stage.run(15);
    unheard.heal();

    assertThat(offers("a", RACK, 20)).hasSize(aborted ? 0 : 1);
    Holding shown = stage.hold("a", RACK, part);
    assertThat(Stage.text(shown)).isEqualTo(aborted ? "axe" : "sword");
    assertThat(shown.contents().getDueAtMs()).isEqualTo(aborted ? 0 : time);
  }

  private static boolean isPrepared(SimNetwork.Flight flight) {
    return flight.body().equals(ClusterRpc.DONE);
  }

  @Test
  void aWriteWithAnotherTimeIsNoRepeatAndALetterKeepsIt() {
    start(_ -> {});
    Hold proof = stage.holdPastTheLibrary("a", RACK, "p");
    long time = now() + 60_000;
    assertThat(write(proof, time).hasWritten()).isTrue();
    story.post("b", RACK, "p", "coins", now());

    assertThat(write(proof, time).hasWritten()).isTrue();
    assertThat(write(proof, time + 1).getFailure().getCode()).isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(stage.raw("a", Stage.write(proof, 1, "sword")).getFailure().getCode())
        .isEqualTo(ErrorCode.WRONG_VERSION);
    assertThat(stage.await(stage.client("c").look(RACK, "p")).getDueAtMs()).isEqualTo(time);
  }

  @Test
  void historyHasIt() {
    start(_ -> {});
    stage.group.change(
        "a", new ConfigChange.ApplyClasses(List.of(SimGroup.INVENTORY.withHistory())));
    stage.run(5);
    var chronicler = new Chronicler(stage.group, RACK);
    stage.run(4);
    long time = put(RACK, "p", 60);
    stage.run(5);

    assertThat(chronicler.changes())
        .filteredOn(change -> change.getVersion() == 1)
        .extracting(change -> Wrapped.imported(change.getEnvelope(), SWORD).envelope().getDueMs())
        .containsOnly(time);
  }

  @Test
  void aRestoreBringsItBack() {
    start(_ -> {});
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
    long time = put(RACK, "p", 5);
    Keeper.Backup backup = keeper.backup();
    stage.await(stage.client("a").writeAndRelease(claim("a", RACK, 9).orElseThrow(), dueAt(0)));

    keeper.restore(backup);
    assertThat(claim("a", RACK, 60).orElseThrow().contents().getDueAtMs()).isEqualTo(time);
  }

  @Test
  void nothingHasADueTimeUntilEveryClusterIsUpgraded() {
    start(group -> group.site("c").forEach(host -> host.install(Release.OLDEST_PEER)));
    Hold proof = stage.holdPastTheLibrary("a", RACK, "p");

    assertThat(List.of(write(proof, now()), ask("a", RACK, 1, 0)))
        .allMatch(refused -> refused.getFailure().getMessage().equals(Requests.NOT_YET_0_5));
    assertThat(stage.refusal(stage.client("a").mint(RACK, SWORD, now())))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.refusal(load(RACK, List.of("q"), now()))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void badInputChangesNothing() {
    start(_ -> {});
    Hold proof = stage.holdPastTheLibrary("a", RACK, "p");
    for (long bad : new long[] {-1, Limits.LAST_DUE_MS + 1, now() * 1000}) {
      assertThat(write(proof, bad).getFailure().getMessage()).isEqualTo(Limits.NO_DUE_TIME);
      assertThat(stage.refusal(stage.client("a").mint(RACK, SWORD, bad)))
          .isEqualTo(ErrorCode.INVALID);
      assertThat(stage.refusal(load(RACK, List.of("q"), bad))).isEqualTo(ErrorCode.INVALID);
    }
    assertThat(ask("a", RACK, 101, 0).getFailure().getCode()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(ask("a", RACK, -1, 0).getFailure().getCode()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(ask("a", "nothing", 1, 0).getFailure().getCode()).isEqualTo(ErrorCode.INVALID);
    assertThat(write(proof, Limits.LAST_DUE_MS).getWritten().getVersion()).isOne();
    assertThat(offers("a", RACK, 2)).isEmpty();
  }

  /** None is ever cleared, so the first could keep the later ones out. */
  @Test
  void farMoreThanHostsHaveRoomForAreAllOfferedThroughAFailoverAndARetirement() {
    start(group -> group.hosts().forEach(host -> host.heap(16 << 20)));
    List<String> ids = Imports.ids(12_000);
    loadAll(CLUSTER, ids, now() + 30_000);
    Set<String> seen = new HashSet<>();
    while (seen.size() < 2_000) {
      seen.addAll(ids(ask("a", CLUSTER, 0, 40_000)));
    }
    stage.group.hosts("a").forEach(Machine::restart);
    stage.run(5);
    assertThat(new HashSet<>(offers("a", CLUSTER, 45))).hasSameSizeAs(ids);
    assertThat(stage.world.probe("due_shard_scanned")).isPositive();

    stage.retire("b", "a", "b");
    assertThat(new HashSet<>(offers("b", CLUSTER, 90))).hasSameSizeAs(ids);
  }

  /** They come too slowly to fill a line, so only those that are offered again take any room. */
  @Test
  void thoseThatStayDueLeaveRoomForTheRest() {
    start(group -> group.hosts().forEach(host -> host.heap(16 << 20)));
    List<String> ids = Imports.ids(8_000);
    long first = now() + 90_000;
    for (int at = 0; at < ids.size(); at += 50) {
      stage.await(load(RACK, ids.subList(at, at + 50), first + 5L * at));
    }

    assertThat(new HashSet<>(offers("a", RACK, 190)).size()).isEqualTo(ids.size());
  }

  @Test
  void aClassThatNobodyClaimsHoldsUpNoOtherAndCostsLittle() {
    start(group -> group.hosts().forEach(host -> host.heap(16 << 20)));
    loadAll(RACK, Imports.ids(6_000), now());
    stage.run(60);
    long scans = stage.world.probe("due_shard_scanned");
    var sent = new ArrayList<ClusterRequest>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && request.hasDue()) {
                sent.add(request);
              }
            });
    stage.run(60);
    assertThat(sent).hasSizeLessThan(40);
    assertThat(stage.world.probe("due_shard_scanned")).isEqualTo(scans);

    long time = put(CLUSTER, "p", 3);
    assertThat(claim("a", CLUSTER, 10)).isPresent();
    assertThat(now() - time).isLessThan(200);
  }

  private void start(Consumer<SimGroup> prepare) {
    stage = new Stage(new World(1), 3, prepare, List.of("a", "b", "c"));
    story = new Exchanges(stage);
  }

  private long now() {
    return stage.world.wallMillis();
  }

  private static Part dueAt(long ms) {
    return Exchanges.state("sword").setDueAtMs(ms).build();
  }

  /** In cluster a. Gives its due time. */
  private long put(String className, String id, int inSeconds) {
    long time = now() + 1000L * inSeconds;
    stage.await(stage.client("a").writeAndRelease(stage.hold("a", className, id), dueAt(time)));
    return time;
  }

  private void update(String id, long dueAtMs) {
    SimClient far = stage.client("b");
    String tag = stage.await(far.look(RACK, id)).getTag();
    stage.await(
        far.update(RACK, id, tag, ByteString.copyFromUtf8("new"), OptionalLong.of(dueAtMs)));
  }

  private Response write(Hold proof, long dueAtMs) {
    var part = Part.newBuilder().setWrite(Stage.write(proof, 1, "sword").getWrite());
    var alone = Transaction.newBuilder().addParts(part.setDueAtMs(dueAtMs));
    return stage.raw("a", Request.newBuilder().setTransact(alone));
  }

  private void loadAll(String className, List<String> ids, long dueAtMs) {
    IntStream.range(0, ids.size() / 50)
        .forEach(i -> stage.await(load(className, ids.subList(50 * i, 50 * i + 50), dueAtMs)));
  }

  private Async<?> load(String className, List<String> ids, long dueAtMs) {
    var body = new Wrapped(Envelope.newBuilder().setDueMs(dueAtMs).build(), SWORD);
    List<Importer.Line> lines =
        ids.stream().map(id -> new Importer.Line(id, body, 1, null)).toList();
    Node node = stage.group.node("a");
    return node.objects().importer().load(className, lines, false).then(Async::all);
  }

  private Optional<Holding> claim(String cluster, String className, int seconds) {
    return stage.await(stage.client(cluster).claimDue(className, ofSeconds(seconds)));
  }

  /** All that is offered within that time. */
  private List<String> offers(String cluster, String className, int seconds) {
    var all = new ArrayList<String>();
    for (long end = now() + 1000L * seconds; now() < end; ) {
      all.addAll(ids(ask(cluster, className, 0, 1000)));
    }
    return all;
  }

  private Response ask(String cluster, String className, int most, int waitMs) {
    var call = AskDue.newBuilder().setClassName(className).setMost(most).setWaitMs(waitMs);
    call.setSession(stage.await(stage.client(cluster).session()));
    return stage.raw(cluster, Request.newBuilder().setDue(call));
  }

  private static List<String> ids(Response answer) {
    return answer.getDue().getDueList().stream().map(Due::getId).toList();
  }
}
