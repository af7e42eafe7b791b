package io.tenure.sim.objects;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.store.Store;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermProgress;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The racks are r1, r2, r3 and r3. Copies finish while the shards are not spread as their rules
 * demand. The earlier copies must stay, since one rack may soon be all that survives.
 */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ReturningRackTest {
  private static final List<String> IDS = IntStream.range(0, 32).mapToObj(n -> "p" + n).toList();

  private final World world;
  private final SimGroup group;

  ReturningRackTest(long seed) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    group.checkDrops();
    List.of("r1", "r2", "r3", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)));
    List.of("b", "c").forEach(name -> group.addCluster(name, 3, 3));
  }

  @Test
  void aRackThatWasOffAsADrainEndedHasEveryWrite() {
    saveAll(SimGroup.INVENTORY);
    drainWhile(host("h1")::powerOff);

    returnAndOutliveTheRest("h1");

    assertThat(shown()).containsOnly("sword");
  }

  @Test
  void aReturningRackKeepsItsCopiesIfAnEarlierReleaseTookThoseTermsForSettled() {
    saveAll(SimGroup.INVENTORY);
    drainWhile(host("h1")::powerOff, this::settleAsRelease031Did);
    assertThat(shards()).anyMatch(shard -> !shard.getFormerList().contains("h1"));

    returnAndOutliveTheRest("h1");

    assertThat(shown()).containsOnly("sword");
  }

  @Test
  void theDrainEndsOnlyOnceThatRackIsBack() {
    saveAll(SimGroup.INVENTORY);
    drainWhile(host("h1")::powerOff);
    assertThat(shards()).allMatch(shard -> shard.getFormerList().contains("h1"));
    assertThat(leftOnTheDrainedHost()).isPositive();

    host("h1").start();
    world.runFor(ofMinutes(2));

    assertThat(leftOnTheDrainedHost()).isZero();
    assertThat(host("h3").get().loop().shards().replicasHeld()).isZero();
  }

  @Test
  void threeCopiesInOneRackReplaceNoOther() {
    retreatToOneRack(3);

    returnAndOutliveTheRest("h1");
    group.change("a", new ConfigChange.KeepOlder("a", group.node("a").controller().clusterId()));
    world.runFor(ofMinutes(2));

    assertThat(shown()).containsOnly("sword");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void norDoTheyCommitAnythingThatPutsTheOthersInDoubt(int replicas) {
    retreatToOneRack(replicas);
    SimClient game = group.client("a");
    IDS.forEach(id -> world.await(game.activate("inventory", id, Claim.FAIL).then(game::release)));
    var deletion = game.activate("inventory", "p0", Claim.FAIL).then(game::delete);
    var acknowledged = new ArrayList<Object>();
    deletion.whenDone(acknowledged::add, _ -> {});
    world.runFor(ofSeconds(20));

    returnAndOutliveTheRest(replicas == 2 ? new String[] {"h1", "h2"} : new String[] {"h1"});
    group.change("a", new ConfigChange.KeepOlder("a", group.node("a").controller().clusterId()));
    world.runFor(ofMinutes(2));

    assertThat(shown()).containsOnly("sword");
    assertThat(acknowledged).isEmpty();
  }

  @Test
  void aShardOfTwoStillShowsWhatItSavedJustBeforeItRetreated() {
    group.addHost("a", Map.of("rack", "r3"));
    saveAll(new ClassSpec("inventory", 2, false, List.of()));
    SimClient game = group.client("a");
    List<Holding> held =
        IDS.stream().map(id -> world.await(game.activate("inventory", id, Claim.FAIL))).toList();

    world.await(Async.all(held.stream().map(each -> game.write(each, "axe")).toList()));
    List.of("h1", "h2").forEach(name -> host(name).powerOff());
    world.runFor(ofSeconds(10));
    held.forEach(each -> world.await(game.release(each)));

    assertThat(shown()).containsOnly("axe");
  }

  /** If the horizon passed these grants, h1 would have to give up all that it has. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void norDoesTheirHorizonPassIt(int replicas) {
    long held = retreatToOneRack(replicas);
    SimClient game = group.client("a");
    IDS.forEach(id -> world.await(game.activate("inventory", id, Claim.FAIL).then(game::release)));
    world.runFor(ofMinutes(25));

    world.network().drop(flight -> flight.body() instanceof CopyRequest);
    host("h1").start();
    world.runFor(ofSeconds(10));

    assertThat(shards()).allMatch(shard -> Terms.hosts(shard.getOpen()).contains("h1"));
    assertThat(recordsOnTheFirstHost()).isPositive().isGreaterThanOrEqualTo(held);
  }

  @Test
  void aTermSettlesOnceTheRuleThatItBrokeIsTakenBack() {
    saveAll(SimGroup.INVENTORY);
    var impossible =
        new ClassSpec("inventory", 3, false, List.of("at most 1 per rack", "rack != r1"));
    drainWhile(() -> apply(impossible));
    assertThat(shards()).allMatch(shard -> shard.getCompleteList().contains("h4"));
    assertThat(leftOnTheDrainedHost()).isPositive();

    apply(SimGroup.INVENTORY);
    world.runFor(ofMinutes(1));

    assertThat(leftOnTheDrainedHost()).isZero();
    assertThat(host("h3").get().loop().shards().replicasHeld()).isZero();
  }

  /** With no rule, all copies may be in one rack, where they take no saves. Gives h1's records. */
  private long retreatToOneRack(int replicas) {
    group.addHost("a", Map.of("rack", "r3"));
    saveAll(new ClassSpec("inventory", replicas, false, List.of()));
    long held = recordsOnTheFirstHost();
    List.of("h1", "h2").forEach(name -> host(name).powerOff());
    world.runFor(ofMinutes(2));
    assertThat(shards()).allMatch(shard -> shard.getCompleteCount() == replicas);
    return held;
  }

  private long recordsOnTheFirstHost() {
    return host("h1").get().store().replicas().stream()
        .filter(copy -> ShardId.unpack(copy.id()).table() != ShardId.DIRECTORY)
        .mapToLong(Store.Replica::records)
        .sum();
  }

  private void apply(ClassSpec form) {
    group.change("a", new ConfigChange.ApplyClasses(List.of(form)));
  }

  private int leftOnTheDrainedHost() {
    return world
        .await(group.persist(() -> group.node("a").layout().drainProgress("h3")))
        .replicasLeft();
  }

  private void saveAll(ClassSpec form) {
    group.init(8);
    group.found(List.of("a", "b", "c"), List.of(form));
    SimClient game = group.client("a");
    for (String id : IDS) {
      Holding held = world.await(game.activate("inventory", id, Claim.FAIL.orCreate()));
      world.await(game.write(held, "sword"));
      world.await(game.release(held));
    }
    world.runFor(ofSeconds(5));
  }

  /** It reported no term as falling short. */
  private void settleAsRelease031Did() {
    Predicate<ShardState> copied =
        shard ->
            shard.getCompleteCount() == 3
                && shard.getOpen().getMembersCount() == 3
                && shard.getFormerList().contains("h1");
    world.runUntil(() -> shards().stream().anyMatch(copied));
    List<TermProgress> reports =
        shards().stream()
            .filter(copied)
            .map(
                shard ->
                    TermProgress.newBuilder()
                        .setShard(
                            new ShardId(
                                    shard.getPlacement().getTable(),
                                    shard.getPlacement().getIndex())
                                .packed())
                        .setTerm(shard.getOpen().getNumber())
                        .addAllComplete(shard.getCompleteList())
                        .build())
            .toList();
    world.await(group.persist(() -> group.node("a").shards().map().report(reports)));
  }

  /** The trouble comes when h4 has joined the shards of h3, and has yet to be filled. */
  private void drainWhile(Runnable trouble) {
    drainWhile(trouble, () -> {});
  }

  private void drainWhile(Runnable trouble, Runnable asCopiesFinish) {
    SimNetwork.Fault held = world.network().drop(flight -> flight.body() instanceof CopyRequest);
    world.await(group.persist(() -> group.node("a").layout().drain("h3")));
    world.runFor(ofSeconds(5));
    assertThat(shards()).anyMatch(shard -> Terms.hosts(shard.getOpen()).size() == 4);
    trouble.run();
    world.runFor(ofSeconds(10));
    held.heal();
    asCopiesFinish.run();
    world.runFor(ofSeconds(90));
  }

  private void returnAndOutliveTheRest(String... hosts) {
    List<String> survivors = List.of(hosts);
    SimNetwork.Fault held = world.network().drop(flight -> flight.body() instanceof CopyRequest);
    survivors.forEach(name -> host(name).start());
    world.runFor(ofSeconds(10));
    List<String> lost =
        group.hosts("a").stream().map(Machine::name).filter(n -> !survivors.contains(n)).toList();
    lost.forEach(name -> host(name).powerOff());
    held.heal();
    world.runFor(ofSeconds(5));
    world.await(
        group.persist(
            () ->
                group
                    .node("a")
                    .controller()
                    .recover(lost, true, RecoveryOption.SWITCHED_OFF, RecoveryOption.UNCHANGED)));
    List.of("r2", "r3").forEach(rack -> group.addHost("a", Map.of("rack", rack)).start());
    world.runFor(ofMinutes(2));
  }

  private List<String> shown() {
    SimClient game = group.client("a");
    return IDS.stream()
        .map(id -> game.activate("inventory", id, Claim.FAIL))
        .map(
            claim ->
                claim.handle(got -> Async.of(Stage.text(got)), why -> Async.of(why.code().name())))
        .map(world::await)
        .toList();
  }

  private List<ShardState> shards() {
    return group.node("a").shards().map().states().stream()
        .filter(shard -> shard.getPlacement().getTable() != ShardId.DIRECTORY)
        .toList();
  }

  private Machine<Node> host(String name) {
    return group.host("a/" + name);
  }
}
