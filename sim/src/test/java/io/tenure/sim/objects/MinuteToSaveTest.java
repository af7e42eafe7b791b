package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.PartingRequest;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junitpioneer.jupiter.params.LongRangeSource;

/** The owners in a live cluster have a minute to save once it is retired. */
class MinuteToSaveTest {
  private static final String GRANTED = "granted";

  @Test
  void anObjectThatOutlivesARack() {
    savesLateInTheMinute(SimGroup.INVENTORY.name());
  }

  @Test
  void anObjectThatOutlivesItsCluster() {
    savesLateInTheMinute(SimGroup.ESCROW.name());
  }

  @Test
  void anOwnerThatIsCutOffDuringItsMinuteStopsBeforeTheNextGrant() {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    World world = group.world();
    SimClient client = group.client("a");
    Holding held = world.await(client.activate("escrow", "x", Claim.FAIL.orCreate()));
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    world.runFor(ofSeconds(30));
    world.await(client.write(held, "late"));

    group.isolate(group.site("a"));
    SimClient next = group.client("b", ofSeconds(90));
    Holding taken = world.await(next.activate("escrow", "x", Claim.FAIL));

    assertThat(held.isOwned()).isFalse();
    assertThat(Stage.text(taken)).isEqualTo("late");
    group.check();
  }

  @Test
  void soDoesOneWhoseClusterIsRebuiltWithoutIt() {
    assertThat(rebuildWithoutTheOwner(List.of("b", "c"))).containsOnly(GRANTED);
  }

  @Test
  void evenIfItsHostsStillReachTheOtherClusters() {
    assertThat(rebuildWithoutTheOwner(List.of())).isSubsetOf(GRANTED, "OWNED");
  }

  /** That cluster renews the owner's standing until it hears of the rebuild. */
  @Test
  void orOnlyOneThatIsNotTheHeir() {
    assertThat(rebuildWithoutTheOwner(List.of("b"))).containsOnly(GRANTED);
  }

  /** Nothing but the parting then keeps the rebuilt cluster from handing the objects over. */
  @Test
  void evenIfThoseHostsAreWronglySaidToBeOff() {
    assertThat(rebuildWithoutTheOwner(List.of("b"), SWITCHED_OFF, UNCHANGED)).containsOnly(GRANTED);
  }

  /**
   * What came of a rival's first claims. One that was refused must be granted if it then waits. The
   * lost hosts are cut off from those clusters too.
   */
  private static List<String> rebuildWithoutTheOwner(
      List<String> outOfReach, RecoveryOption... words) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    World world = group.world();
    List.of("r1", "r1", "r2", "r3", "r3").forEach(r -> group.addHost("a", Map.of("rack", r)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
    group.init(4);
    group.found(List.of("a", "b", "c"), List.of(SimGroup.ESCROW));
    SimClient owner = group.client("a");
    List<String> ids = IntStream.range(0, 8).mapToObj(i -> "x" + i).toList();
    List<Holding> held =
        ids.stream()
            .map(id -> world.await(owner.activate("escrow", id, Claim.FAIL.orCreate())))
            .toList();
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    world.runFor(ofSeconds(1));

    // Two racks, with most voters, are cut off with the game server and go on renewing it.
    List<Machine<Node>> lost = group.hosts("a").subList(0, 3);
    var side = Stream.<Machine<?>>concat(lost.stream(), Stream.of(owner.machine())).toList();
    world.network().cut(side, group.hosts("a").subList(3, 5));
    world.network().cut(side, group.site(outOfReach.toArray(String[]::new)));
    world.runFor(ofSeconds(4));
    List<String> names = lost.stream().map(Machine::name).toList();
    world.await(
        group.persist(() -> group.host("a/h4").get().controller().recover(names, true, words)));

    SimClient rival = group.client("b", ofMinutes(2));
    assertThat(held).allMatch(Holding::isOwned);
    List<Async<String>> outcomes =
        held.stream().map(old -> claimFrom(old, rival, Claim.FAIL)).toList();
    var inTheEnd = new ArrayList<Async<String>>();
    for (int i = 0; i < held.size(); i++) {
      Holding old = held.get(i);
      inTheEnd.add(
          outcomes
              .get(i)
              .then(
                  first ->
                      first.equals(GRANTED) ? Async.of(first) : claimFrom(old, rival, Claim.WAIT)));
    }
    world.runFor(ofSeconds(35));

    assertThat(inTheEnd).allMatch(Async::isDone).map(Async::now).containsOnly(GRANTED);
    group.check();
    return outcomes.stream().map(Async::now).toList();
  }

  private static Async<String> claimFrom(Holding old, SimClient rival, Claim claim) {
    return rival
        .activate("escrow", old.id(), claim)
        .handle(
            _ -> Async.of(old.isOwned() ? "granted beside its owner" : GRANTED),
            refusal -> Async.of(refusal.code() + (old.isOwned() ? "" : " with no owner")));
  }

  @Test
  void aClusterThatWasAbandonedIsNotWaitedForLonger() {
    var stage = Stage.of("a", "b", "c", "d", "e");
    stage.await(stage.client("a").write(stage.hold("a", "escrow", "x"), "offered"));
    List<String> keepers = stage.keepers("a", "escrow");
    String heir =
        stage.group.clusters().stream().filter(c -> !keepers.contains(c)).findFirst().orElseThrow();
    stage.group.change(heir, new ConfigChange.Retire(List.of("a"), false, heir));
    // With a standby dark too, the handover is stuck and the abandonment is allowed.
    SimNetwork.Fault dark = stage.darken("a", keepers.getLast());
    stage.abandon(heir, "a");

    // A host counts its wait from its own start, unless enough others say that it is over.
    stage.world.network().drop(flight -> flight.body() instanceof PartingRequest);
    stage.group.hosts(heir).forEach(Machine::kill);
    stage.group.hosts(heir).forEach(Machine::start);
    dark.heal();
    stage.run(30);

    var claim = stage.group.client(heir, ofSeconds(5)).activate("escrow", "x", Claim.FAIL);
    assertThat(Stage.text(stage.await(claim))).isEqualTo("offered");
    stage.group.check();
  }

  @Test
  void aClusterThatWasDarkAtItsRetirementIsNotWaitedForLonger() {
    var stage = Stage.of("a", "b", "c");
    Holding held = stage.hold("a", "escrow", "x");
    stage.darken("a");
    stage.retire("b", "a", "b");
    long retired = stage.world.nowNanos();

    stage.get("b", "escrow", "x");

    assertThat(stage.world.nowNanos() - retired).isLessThan(ofSeconds(30).toNanos());
    assertThat(held.isOwned()).isFalse();
  }

  @Test
  void norIsOneThatIsLostJustAfterIt() {
    var stage = Stage.of("a", "b", "c");
    stage.hold("a", "escrow", "x");
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    stage.group.hosts("a").forEach(Machine::powerOff);

    var claim = stage.group.client("b", ofMinutes(2)).activate("escrow", "x", Claim.FAIL);
    stage.run(30);

    assertThat(claim.isDone()).isTrue();
  }

  @Test
  void norIsOneThatGivesUpAShardInItsMinute() {
    var stage = Stage.of("a", "b", "c");
    String id = Forgetting.idIn(Forgetting.ESCROW, 0, "x");
    Holding held = stage.hold("a", "escrow", id);
    stage.await(stage.client("a").write(held, "offered"));
    // A lost shard answers nobody, but this one serves on between being emptied and given up.
    SimNetwork.Fault stalled = new Forgetting(stage).stallSweeps();
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    new Forgetting(stage).giveUp("a", Forgetting.ESCROW, 0);
    stalled.heal();

    var claim = stage.group.client("b", ofSeconds(28)).activate("escrow", id, Claim.FAIL);

    assertThat(Stage.text(stage.await(claim))).isEqualTo("offered");
    assertThat(held.isOwned()).isFalse();
  }

  @Test
  void theMinuteOutlastsADarkHeirAndAChangeOfLeader() {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    World world = group.world();
    Holding held = world.await(group.client("a").activate("escrow", "x", Claim.FAIL.orCreate()));
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    group.isolate(group.site("b"));
    world.runFor(ofSeconds(25));
    Stream.of("a", "c")
        .flatMap(cluster -> group.hosts(cluster).stream())
        .filter(host -> host.get().controller().leading())
        .toList()
        .forEach(Machine::kill);
    world.runFor(ofSeconds(34));

    assertThat(held.isOwned()).isTrue();
  }

  @Test
  void andTheClustersBeingAddedAgain() {
    assertTheMinuteOutlasts(1, MinuteToSaveTest::addAgain);
  }

  @ParameterizedTest
  @LongRangeSource(from = 1, to = 20, closed = true)
  void evenIfEachOfItsHostsThenRestarts(long seed) {
    assertTheMinuteOutlasts(
        seed,
        group -> {
          addAgain(group);
          restartInTurn(group);
        });
  }

  /** By then only the renewals are left, so it is not enough to know when the standing ended. */
  @ParameterizedTest
  @LongRangeSource(from = 1, to = 20, closed = true)
  void orItStaysRetiredAndTheyRestartAfterItsOwnStanding(long seed) {
    assertTheMinuteOutlasts(
        seed,
        group -> {
          group.world().runFor(ofSeconds(21));
          restartInTurn(group);
        });
  }

  @ParameterizedTest
  @LongRangeSource(from = 1, to = 50, step = 4)
  void orTheyAllRestartAtOnce(long second) {
    assertTheMinuteOutlasts(second, group -> restartAllAfter(second, group));
  }

  @Test
  void orAllAtOnceAfterItWasAddedAgain() {
    assertTheMinuteOutlasts(
        1,
        group -> {
          addAgain(group);
          restartAllAfter(1, group);
        });
  }

  /** By then the heir may have granted the objects. */
  @ParameterizedTest
  @LongRangeSource(from = 20, to = 30, step = 2)
  void aCopyOfALeaseThatHasRunOutRevivesNothing(long darkSeconds) {
    SimGroup group = SimGroup.serving(darkSeconds, List.of("a", "b", "c"));
    World world = group.world();
    world.await(group.client("a").activate("escrow", "x", Claim.FAIL.orCreate()));
    world.await(group.client("a").activate("inventory", "y", Claim.FAIL.orCreate()));
    int seat = group.node("a").group().seat().getId();
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    world.runFor(ofSeconds(6));
    SimNetwork.Fault cut = group.isolate(group.site("a"));
    restartAllAfter(darkSeconds, group);
    cut.heal();
    world.runFor(ofSeconds(10));

    assertThat(group.hosts("a")).allMatch(host -> host.get().group().owningLeftNanos(seat) == 0);
  }

  private static void restartAllAfter(long seconds, SimGroup group) {
    group.world().runFor(ofSeconds(seconds));
    group.hosts("a").forEach(Machine::kill);
    group.hosts("a").forEach(Machine::start);
  }

  @Test
  void orItIsRetiredOnceMore() {
    assertTheMinuteOutlasts(
        1,
        group -> {
          addAgain(group);
          group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
        });
  }

  private static void addAgain(SimGroup group) {
    group.change("b", new ConfigChange.Add(List.of("a")));
    group.world().runFor(ofSeconds(4));
  }

  private static void restartInTurn(SimGroup group) {
    for (Machine<Node> host : group.hosts("a")) {
      host.kill();
      host.start();
      group.world().runFor(ofSeconds(8));
    }
  }

  private static void assertTheMinuteOutlasts(long seed, Consumer<SimGroup> trouble) {
    SimGroup group = SimGroup.serving(seed, List.of("a", "b", "c"));
    World world = group.world();
    SimClient client = group.client("a");
    Holding held = world.await(client.activate("escrow", "x", Claim.FAIL.orCreate()));
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    long minuteEnds = world.nowNanos() + ofSeconds(59).toNanos();
    trouble.accept(group);
    world.runFor(ofNanos(minuteEnds - world.nowNanos()));

    assertThat(held.isOwned()).isTrue();
    world.await(client.write(held, "last"));

    // It hears of no end, so only its leases can stop it.
    group.isolate(List.<Machine<?>>of(client.machine()));
    Holding taken =
        world.await(group.client("c", ofMinutes(2)).activate("escrow", "x", Claim.WAIT));
    assertThat(held.isOwned()).isFalse();
    assertThat(Stage.text(taken)).isEqualTo("last");
    group.check();
  }

  @Test
  void standingThatRanOutInTheMinuteIsNotGivenAgain() {
    var stage = Stage.of("a", "b", "c");
    stage.hold("a", "escrow", "x");
    int seat = Ids.seatOf(stage.await(stage.client("a").session()));
    stage.group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    stage.run(3);
    SimNetwork.Fault cut = stage.darken("a");
    stage.run(20);
    assertThat(stage.group.node("b").group().hasParted(seat)).isTrue();

    cut.heal();
    stage.run(10);

    assertThat(stage.group.hosts("a"))
        .allMatch(host -> host.get().group().owningLeftNanos(seat) == 0);
  }

  @ParameterizedTest
  @LongRangeSource(from = 1, to = 10, closed = true)
  void hostsThatRestartWhileCutOffDoNotLengthenIt(long seed) {
    SimGroup group = SimGroup.serving(seed, List.of("a", "b", "c"));
    World world = group.world();
    Holding held = world.await(group.client("a").activate("escrow", "x", Claim.FAIL.orCreate()));
    int seat = group.node("a").group().seat().getId();
    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    addAgain(group);
    world.runFor(ofSeconds(seed));
    group.isolate(group.site("a"));

    Async<String> next = claimFrom(held, group.client("b", ofMinutes(2)), Claim.FAIL);
    restartInTurn(group);

    assertThat(world.await(next)).isEqualTo(GRANTED);
    assertThat(group.hosts("a")).allMatch(host -> host.get().group().owningLeftNanos(seat) == 0);
    group.check();
  }

  private static void savesLateInTheMinute(String className) {
    SimGroup group = SimGroup.serving(1, List.of("a", "b", "c"));
    SimClient client = group.client("a");
    Holding held = group.world().await(client.activate(className, "x", Claim.FAIL.orCreate()));

    group.change("b", new ConfigChange.Retire(List.of("a"), false, "b"));
    group.world().runFor(ofSeconds(59));

    assertThat(catchThrowable(() -> group.world().await(client.write(held, "last")))).isNull();
  }
}
