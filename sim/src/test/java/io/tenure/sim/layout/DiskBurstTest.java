package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.DiskNotice;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of three hosts has 24 MiB of room above its bound, and no other can relieve it. */
@ParameterizedClass(name = "{0} shard loops")
@ValueSource(ints = {1, 2})
class DiskBurstTest {
  private static final long MIB = 1 << 20;
  private static final long BOUND = 232 * MIB;
  private static final String RULE = "freedisk > 232MiB";

  private final int loops;
  private final Rig rig;
  private final LongSummaryStatistics free = new LongSummaryStatistics();

  DiskBurstTest(int loops) {
    this.loops = loops;
    rig = rigOf(3, 24, RULE);
  }

  @Test
  void aBurstOfSavesStaysAboveTheBound() {
    SimClient client = clientOf(600);
    var state = ByteString.copyFrom(new byte[100_000]);

    List<String> outcomes =
        rig.world.await(
            Async.all(
                rig.holdAll(client).stream()
                    .map(each -> client.write(each, state).map(_ -> "saved"))
                    .map(each -> each.recover(refusal -> Async.of(refusal.reason())))
                    .toList()));

    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(outcomes).contains("saved");
    rig.group.check();
  }

  @Test
  void soDoesOneOfSmallSavesOverLargeStatesDuringABackup() {
    var small = rig.host("h3");
    small.disk().capacity(512 * MIB);
    small.restart();
    rig.settle().populate(40, 1 << 20);
    SimClient client = rig.group.client("use");
    List<Holding> held = rig.holdAll(client);
    small.disk().fillUntilFree(BOUND + 24 * MIB);
    rig.world.runFor(ofSeconds(10));
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    new Keeper(rig.group, () -> rig.host("h1"), Keeper.PATIENCE).cut();

    rig.world.await(
        Async.all(
            held.stream()
                .map(each -> client.write(each, "small").map(_ -> "saved"))
                .map(each -> each.recover(refusal -> Async.of(refusal.reason())))
                .toList()));

    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  @Test
  void andSoDoesOneThatIsUnderWayWhenASubstituteJoins() {
    Rig spared = withUnusedH4(10);
    var small = spared.host("h4");
    var held = new LinkedHashMap<Holding, SimClient>();
    for (int object = 0; object < 60; object++) {
      SimClient client = spared.group.client("use");
      held.put(
          spared.world.await(client.activate(Rig.CLASS, spared.id(object), Claim.WAIT)), client);
    }
    small.disk().fillUntilFree(BOUND + 30 * MIB);
    spared.world.runFor(ofSeconds(3));
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    var state = ByteString.copyFrom(new byte[1 << 20]);

    spared.host("h3").disk().latency(ofSeconds(30));
    held.forEach((each, client) -> client.write(each, state).whenDone(_ -> {}, _ -> {}));
    spared.world.runFor(ofSeconds(1).dividedBy(5));
    spared.host("h3").kill();
    spared.world.runFor(ofSeconds(10));

    assertThat(free.getCount()).isPositive();
    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  @Test
  void andOneOfGrantsWhileASubstituteIsIncomplete() {
    Rig spared = withUnusedH4(1 << 20);
    var small = spared.host("h4");
    List<SimClient> clients =
        IntStream.range(0, 60).mapToObj(_ -> spared.group.client("use")).toList();
    List<Async<Holding>> claims = claimAllOnceH4ReplacesH3(spared, clients);

    assertThat(Async.all(claims).now()).hasSize(60);
    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(spared.status().classes().getLast().reasons().getFirst()).contains("h4", "freedisk");

    spared.world.network().heal();
    small.disk().unfill();
    spared.world.runFor(ofSeconds(5));
    spared.world.await(clients.getFirst().write(claims.getFirst().now(), "it has room again"));
  }

  @Test
  void evenIfItsShardHasOnlyOneCompleteCopy() {
    Rig spared = withUnusedH4(2 << 20);
    var twoReplicas = new ClassSpec(Rig.CLASS, 2, false, List.of(BY_RACK, RULE));
    spared.group.change("use", new ConfigChange.ApplyClasses(List.of(twoReplicas)));
    spared.settle().host("h2").disk().fillUntilFree(BOUND / 2);
    spared.world.runFor(ofSeconds(30));
    List<Async<Holding>> claims =
        claimAllOnceH4ReplacesH3(
            spared.settle(),
            IntStream.range(0, 60).mapToObj(_ -> spared.group.client("use")).toList());

    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(claims).anyMatch(Async::succeeded);

    spared.world.network().heal();
    spared.host("h4").disk().unfill();
    spared.world.runFor(ofSeconds(30));
    SimClient next = spared.group.client("use");
    for (int n = 0; n < 60; n++) {
      Holding held = spared.world.await(next.activate(Rig.CLASS, spared.id(n), Claim.TAKE));
      assertThat(held.contents().getState()).isEqualTo(spared.state(n));
    }
  }

  @Test
  void aMemberThatMissedSavesAndHasNoRoomLeavesThoughNoneCanReplaceIt() {
    Rig spared = withUnusedH4(10);
    var small = spared.host("h3");
    spared.host("h4").disk().unfill();
    small.kill();
    spared.world.runFor(ofSeconds(10));
    // The states grow by four times the room that it will have, so no compaction can help.
    spared.populate(60, 1 << 20);
    spared
        .world
        .network()
        .drop(flight -> flight.body() instanceof CopyRequest && flight.from().name().equals("h3"));
    small.start();
    spared.world.runFor(ofSeconds(10));
    spared.host("h4").kill();
    spared.world.runFor(ofSeconds(30));
    small.disk().fillUntilFree(BOUND + 15 * MIB);
    free.accept(small.disk().freeBytes());
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));

    SimClient client = spared.group.client("use");
    List<Holding> held = spared.holdAll(client);

    assertThat(free.getMin()).isGreaterThan(BOUND);
    assertThat(spared.status().classes().getLast().reasons().getFirst()).contains("h3", "freedisk");

    spared.world.network().heal();
    small.disk().unfill();
    spared.world.runFor(ofSeconds(5));
    spared.world.await(client.write(held.getFirst(), "it has room again"));
  }

  @Test
  @ExpectedToFail(
      value = "copies-pass-freedisk: a member that is not relieved takes what it is sent after 2 s",
      withExceptions = AssertionError.class)
  void aSubstituteThatTheLeaderDoesNotHearStaysAboveTheBound() {
    Rig spared = withUnusedH4(1 << 20);
    spared.world.network().drop(flight -> flight.body() instanceof DiskNotice);

    claimAllOnceH4ReplacesH3(
        spared, IntStream.range(0, 60).mapToObj(_ -> spared.group.client("use")).toList());

    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  @Test
  void aMemberThatMissedOnlyGrantsStaysAndMakesRoomFromItsOldRecords() {
    Rig three = Rig.of(3, 3, 4, BY_RACK, RULE);
    var small = three.host("h3");
    small.disk().capacity(512 * MIB);
    small.restart();
    three.settle().populate(60, 1 << 20);
    small.kill();
    SimClient first = three.group.client("use");
    three.holdAll(first);
    three.world.await(first.close());
    three.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    small.disk().fillUntilFree(BOUND + 15 * MIB);
    small.start();
    three.world.runFor(ofSeconds(30));
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));

    List<Async<Holding>> claims =
        IntStream.range(0, 60)
            .mapToObj(n -> three.group.client("use").activate(Rig.CLASS, three.id(n), Claim.WAIT))
            .toList();
    three.world.runFor(ofSeconds(10));

    assertThat(claims).allMatch(Async::succeeded);
    assertThat(three.layouts()).allMatch(hosts -> hosts.contains("h3"));
    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  private List<Async<Holding>> claimAllOnceH4ReplacesH3(Rig spared, List<SimClient> clients) {
    var small = spared.host("h4");
    spared.world.network().drop(flight -> flight.body() instanceof CopyRequest);
    small.disk().fillUntilFree(BOUND + 30 * MIB);
    spared.world.runFor(ofSeconds(3));
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    spared.host("h3").kill();
    spared.world.runUntil(() -> spared.loads().containsKey("h4"));
    spared.world.runFor(ofSeconds(1).dividedBy(5));

    List<Async<Holding>> claims =
        IntStream.range(0, 60)
            .mapToObj(n -> clients.get(n).activate(Rig.CLASS, spared.id(n), Claim.WAIT))
            .toList();
    spared.world.runFor(ofSeconds(10));
    return claims;
  }

  /** Sixty objects are on the other three hosts. */
  private Rig withUnusedH4(int stateBytes) {
    Rig spared = rigOf(4, 4, RULE);
    var small = spared.host("h4");
    small.disk().capacity(512 * MIB);
    small.disk().fillUntilFree(BOUND / 2);
    small.restart();
    spared.world.runFor(ofSeconds(30));
    spared.settle().populate(60, stateBytes);
    assertThat(spared.loads()).doesNotContainKey("h4");
    return spared;
  }

  @Test
  void aStateThatIsLargerThanAShareIsSavedUntilItWouldNotFit() {
    SimClient client = clientOf(24);
    List<Holding> held = rig.holdAll(client);
    var state = ByteString.copyFrom(new byte[2 << 20]);

    rig.world.await(client.write(held.getFirst(), state));
    assertThatThrownBy(() -> held.forEach(each -> rig.world.await(client.write(each, state))))
        .hasMessageContaining(RULE);
    rig.world.await(client.write(held.getFirst(), "a small one still fits"));
    rig.world.runFor(ofSeconds(3));
    assertThat(rig.status().classes().getLast().conforming()).isZero();
    assertThat(rig.status().classes().getLast().reasons().getFirst()).contains("h3", "freedisk");
    rig.host("h3").disk().capacity(512 * MIB);
    rig.world.runFor(ofSeconds(5));
    assertThat(rig.status().classes().getLast().conforming()).isEqualTo(24);

    assertThat(free.getMin()).isGreaterThan(BOUND);
  }

  /** A tenth of this bound is less than one state, so no margin moves the replicas. */
  @Test
  void replicasLeaveAHostThatHasNoRoomForTheirStates() {
    Rig spared = rigOf(4, 8, "freedisk > 10MiB");
    spared.host("h3").disk().capacity(24 * MIB);
    spared.host("h3").restart();
    spared.settle().populate(16, 10);
    assertThat(spared.loads()).containsKey("h3");
    SimClient client = spared.group.client("use");
    var state = ByteString.copyFrom(new byte[4_000_000]);

    spared.holdAll(client).forEach(each -> spared.world.await(client.write(each, state)));

    assertThat(spared.settle().loads()).doesNotContainKey("h3");
  }

  /** Each host has a rack of its own. */
  private Rig rigOf(int hosts, int shards, String rule) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.giveLoops(_ -> loops);
    group.addCluster("use", hosts, hosts);
    group.init(shards);
    group.found(List.of("use"), Rig.classes(BY_RACK, rule));
    return new Rig(group, "use").settle();
  }

  private SimClient clientOf(int objects) {
    var small = rig.host("h3");
    small.disk().capacity(256 * MIB);
    small.restart();
    rig.settle().populate(objects, 10);
    small.disk().watch(_ -> free.accept(small.disk().freeBytes()));
    return rig.group.client("use");
  }
}
