package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardBatch;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A rack of two loses power and comes back host by host, just before the other racks are lost. */
class SplitOverARackTest {
  private static final List<String> IDS = IntStream.range(0, 32).mapToObj(n -> "p" + n).toList();
  private static final List<String> LOST = List.of("h2", "h3");

  private World world = new World(1);
  private SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private SimClient game;
  private boolean rebuilt;
  private Runnable whileOff = () -> {};

  @Test
  void aRebuildFromItHasEveryWrite() {
    build("sword");
    standIn(false);

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
  }

  @Test
  void alsoIfObjectsWereClaimedWhileItWasOff() {
    build("sword");
    standIn(true);

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
  }

  @Test
  void andIfSomeWereSavedOnTheSubstitute() {
    build("sword");
    withholdPagesAfter(0);
    standIn(true);
    IDS.subList(0, 8).forEach(id -> save(id, "shield"));

    assertThat(grantedAfterARebuild())
        .isEqualTo(IDS.stream().map(id -> IDS.indexOf(id) < 8 ? "shield" : "sword").toList());
  }

  @Test
  void andIfATermWithTheSubstituteNeverOpened() {
    build("sword");
    withholdPagesAfter(0);
    List<Machine<Node>> rack = List.of(group.host("a/h1"), group.host("a/h4"));
    SimNetwork.Fault deaf =
        world
            .network()
            .drop(flight -> flight.body() instanceof ShardBatch && rack.contains(flight.to()));
    IDS.forEach(id -> game.activate("inventory", id, Claim.FAIL).then(game::release));
    world.runFor(Duration.ofMillis(20));
    rack.getFirst().powerOff();
    world.runUntil(
        () ->
            group.host("a/h2").get().shards().map().states().stream()
                .anyMatch(state -> Terms.hosts(state.getNext()).contains("h4")));
    world.runFor(Duration.ofMillis(20));
    rack.getLast().powerOff();
    deaf.heal();
    standIn(false);

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
  }

  /** Whether a power cut tears a write is up to the seed. */
  @Test
  void andIfTheRackMatesLastWriteWasTorn() {
    long torn = 0;
    for (int seed = 1; seed <= 8 || (torn == 0 && seed <= 100); seed++) {
      world = new World(seed);
      group = new SimGroup(world, Settings.DEFAULTS);
      everyWriteOutlastsAPowerCutInOne();
      torn += world.probe("store_torn_write");
    }
    assertThat(torn).isPositive();
  }

  private void everyWriteOutlastsAPowerCutInOne() {
    String large = "s".repeat(20_000);
    build(large);
    withholdPagesAfter(0);
    List<Holding> held =
        IDS.stream().map(id -> world.await(game.activate("inventory", id, Claim.FAIL))).toList();
    Machine<Node> first = group.host("a/h1");
    first.disk().garbleTornPages();
    first.disk().onNextWrite(() -> world.after(Duration.ZERO, first::powerOff));
    held.forEach(each -> game.write(each, large));
    world.runUntil(() -> !first.running());
    standIn(false);

    List<String> granted = grantedAfterARebuild();

    assertThat(granted).map(large::equals).hasSameSizeAs(IDS).containsOnly(true);
  }

  /** The first page passes over where the records were written, since their grants came later. */
  @Test
  void andIfTheSubstituteHadBeenFilledInPart() {
    String large = "s".repeat(150_000);
    build(large);
    Map<Long, Integer> asked = withholdPagesAfter(1);
    standIn(true);
    world.runUntil(() -> asked.values().stream().filter(times -> times > 1).count() >= 4);

    assertThat(grantedAfterARebuild()).map(large::equals).hasSameSizeAs(IDS).containsOnly(true);
  }

  @Test
  void aRuinedRecordOnTheRackMateCostsOnlyItself() {
    build("sword");
    save("ruined-name", "bow");
    world.runFor(ofSeconds(5));
    save("p0", "sword");
    world.runFor(ofSeconds(5));
    withholdPagesAfter(0);
    standIn(true);
    group.host("a/h1").disk().corrupt(ByteString.copyFromUtf8("ruined-name"));

    assertThat(grantedAfterARebuild()).hasSameSizeAs(IDS).containsOnly("sword");
    assertThat(world.probe("store_frame_ruined")).isPositive();
    assertThat(shown("ruined-name")).isEqualTo("UNAVAILABLE");

    world.await(group.persist(() -> group.node("a").giveUps().giveUp(null, "", "test", false)));
    world.runFor(ofMinutes(3));
    group.host("a/h4").powerOff();
    world.runFor(ofSeconds(10));
    assertThat(IDS).map(this::shown).containsOnly("sword");
    assertThat(shown("ruined-name")).isEqualTo("LOST");
  }

  @Test
  void andNothingIfItHasBeenSavedAgainSince() {
    build("sword");
    save("ruined-name", "bow");
    world.runFor(ofSeconds(5));
    save("p0", "sword");
    world.runFor(ofSeconds(5));
    withholdPagesAfter(0);
    standIn(true);
    save("ruined-name", "axe");
    group.host("a/h1").disk().corrupt(ByteString.copyFromUtf8("ruined-name"));
    rebuild();

    assertThat(world.probe("store_frame_ruined")).isPositive();
    assertThat(group.node("a").shards().map().states())
        .allMatch(state -> state.getCompleteCount() >= 3);
    assertThat(IDS).map(this::shown).containsOnly("sword");
    assertThat(shown("ruined-name")).isEqualTo("axe");
  }

  @Test
  void theRackHasEveryWriteEvenIfTheControllerOutlivesTheOthers() {
    build("sword");
    loseTwoRacksButNotTheController();
    strikeOff();
    assertThat(group.node("a").shards().unavailable())
        .isNotEmpty()
        .allMatch(outage -> outage.reason().matches(".*LOST.*recover --gather.*give-up.*"));

    gather();

    assertThat(group.node("a").shards().unavailable()).isEmpty();
    assertThat(IDS).map(this::shown).containsOnly("sword");
  }

  @Test
  void alsoInAGroupOfOne() {
    build("sword", List.of());
    loseTwoRacksButNotTheController();
    strikeOff();
    gather();
    game = group.client("a");
    save("new", "bow");

    assertThat(IDS)
        .map(id -> Stage.text(world.await(game.activate("inventory", id, Claim.FAIL))))
        .containsOnly("sword");
    group.check();
  }

  @Test
  void gatheringBringsBackNoObjectThatHadLeftUnknownToTheRack() {
    build("sword");
    whileOff =
        () -> {
          game = group.client("b");
          IDS.forEach(id -> save(id, "shield"));
        };
    loseTwoRacksButNotTheController();
    strikeOff();
    gather();
    game = group.client("a");

    assertThat(IDS)
        .map(id -> Stage.text(world.await(game.activate("inventory", id, Claim.FAIL))))
        .containsOnly("shield");
    group.check();
  }

  @Test
  void gatheringIsRefusedWhileAHostIsMissing() {
    build("sword");
    loseTwoRacksButNotTheController();

    assertThatThrownBy(this::gather).hasMessageContaining("cluster recover --lose h2,h3");
    assertThat(world.probe("controller_recovered")).isZero();
    strikeOff();
  }

  @Test
  void gatheringAsAnotherClusterGoesDarkDoesNotStopTheThird() {
    build("sword");
    world.await(group.node("a").controller().recover(List.of(), false, RecoveryOption.GATHER));
    group.hosts("c").forEach(Machine::powerOff);
    world.runFor(ofMinutes(1));

    assertThat(group.node("b").group().active()).isTrue();
  }

  private void loseTwoRacksButNotTheController() {
    withholdPagesAfter(0);
    standIn(true);
    // These take votes, and have yet to be filled.
    List.of("r4", "r5").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofSeconds(15));
    LOST.forEach(name -> group.host("a/" + name).powerOff());
    group.host("a/h1").start();
    rebuilt = true;
    world.runFor(ofSeconds(10));
  }

  private void strikeOff() {
    world.await(group.persist(() -> group.node("a").controller().recover(LOST, false)));
    world.runFor(ofMinutes(1));
  }

  private void gather() {
    world.await(group.node("a").controller().recover(List.of(), false, RecoveryOption.GATHER));
    world.runFor(ofMinutes(1));
  }

  @Test
  void withoutItsRackMateASubstituteIsLostAndAClaimIsToldSo() {
    build("sword");
    withholdPagesAfter(0);
    standIn(true);
    group.host("a/h1").disk().wipe();
    rebuild();
    group.change(
        "a", new ConfigChange.KeepOlder("a", group.host("a/h4").get().controller().clusterId()));
    world.runFor(ofSeconds(10));

    var reasons = new ArrayList<String>();
    SimClient next = group.client("a");
    IDS.forEach(
        id ->
            next.activate("inventory", id, Claim.FAIL)
                .whenDone(
                    held -> assertThat(Stage.text(held)).isEqualTo("sword"),
                    refusal -> reasons.add(refusal.reason())));
    world.runFor(ofSeconds(30));

    assertThat(reasons).isNotEmpty().allMatch(reason -> reason.contains("LOST: no surviving disk"));
  }

  private String shown(String id) {
    return world.await(
        group
            .client("b")
            .activate("inventory", id, Claim.FAIL)
            .handle(held -> Async.of(Stage.text(held)), why -> Async.of(why.code().name())));
  }

  /** The hosts that will be lost answer only so many requests for each shard. Counts them. */
  private Map<Long, Integer> withholdPagesAfter(int pages) {
    var asked = new HashMap<Long, Integer>();
    world
        .network()
        .drop(
            flight ->
                flight.body() instanceof CopyRequest request
                    && !rebuilt
                    && asked.merge(request.getShard(), 1, Integer::sum) > pages);
    return asked;
  }

  private void save(String id, String state) {
    Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
    world.await(game.write(held, state));
    world.await(game.release(held));
  }

  private void build(String state) {
    build(state, List.of("b", "c"));
  }

  private void build(String state, List<String> otherClusters) {
    List.of("r1", "r2", "r3", "r1").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    otherClusters.forEach(name -> group.addCluster(name, 3, 3));
    group.init(8);
    group.found(group.clusters(), List.of(SimGroup.INVENTORY));
    game = group.client("a");
    IDS.forEach(id -> save(id, state));
  }

  private void standIn(boolean claimedMeanwhile) {
    Machine<Node> first = group.host("a/h1");
    Machine<Node> spare = group.host("a/h4");
    List.of(first, spare).forEach(Machine::powerOff);
    world.runFor(ofSeconds(6));
    for (String id : claimedMeanwhile ? IDS : List.<String>of()) {
      world.await(game.release(world.await(game.activate("inventory", id, Claim.FAIL))));
    }
    whileOff.run();
    spare.start();
    world.runFor(ofSeconds(6));
  }

  private void rebuild() {
    Machine<Node> first = group.host("a/h1");
    LOST.forEach(name -> group.host("a/" + name).powerOff());
    first.start();
    rebuilt = true;
    world.runFor(ofSeconds(5));
    world.await(
        group.persist(() -> first.get().controller().recover(LOST, true, SWITCHED_OFF, UNCHANGED)));
    List.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofMinutes(2));
  }

  private List<String> grantedAfterARebuild() {
    rebuild();
    var granted = new HashMap<String, String>();
    SimClient next = group.client("a");
    IDS.forEach(
        id ->
            next.activate("inventory", id, Claim.FAIL)
                .whenDone(held -> granted.put(id, Stage.text(held)), _ -> {}));
    world.runFor(ofSeconds(30));
    return IDS.stream().map(id -> granted.getOrDefault(id, "nothing")).toList();
  }
}
