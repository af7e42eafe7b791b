package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.directory.Directory;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Three of cluster a's nine hosts come back with empty disks, and had every copy of a shard. */
class LostShardsTest {
  private static final int SHARDS = 16;
  private static final int INVENTORY = 2;
  private static final int ESCROW = 1;

  /** Longer than the sessions of a cluster that gave shards up are outwaited. */
  private static final Duration PATIENCE = Duration.ofSeconds(100);

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Map<String, SimClient> clients = new HashMap<>();
  private final Map<Machine<Node>, SimDisk.Snapshot> pulledDisks = new HashMap<>();
  private ShardId victim = new ShardId(0, 0);

  @AfterEach
  void noPromiseIsBroken() {
    group.check();
  }

  @Test
  void everySummarySaysThatTheShardsAreLostUntilADiskIsPutBack() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    wipe();

    LayoutStatus status = world.await(node().layout().status());
    assertThat(status.lostShards()).isPositive().isEqualTo(status.unavailableShards());
    assertThat(status.classes().stream().mapToInt(each -> each.shards() - each.conforming()).sum())
        .isEqualTo(status.lostShards());
    assertThat(status.unavailable().getFirst().reason()).contains("LOST", "give-up");
    assertThat(node().loop().shards().whyUnavailable(victim)).contains("LOST");

    putDisksBack();
    assertThat(world.await(node().layout().status()).lostShards()).isZero();
    assertThat(get("a", "inventory", id)).isEqualTo("sword");
    assertThatThrownBy(this::giveUp).hasMessageContaining("no lost shard");
  }

  @Test
  void anObjectOfAShardThatWasGivenUpIsLostUntilAClaimAcceptsThat() {
    found(INVENTORY, "a");
    String lost = idIn(victim, "lost");
    String kept = idWhere("kept", id -> !isDoomed(shardOf(INVENTORY, id)));
    String fresh = idIn(victim, "fresh");
    put("a", "inventory", kept, "shield");
    SimClient server = group.client("a");
    Holding owner = world.await(server.activate("inventory", lost, Claim.FAIL.orCreate()));
    world.await(server.write(owner, "sword"));
    wipe();
    assertThat(giveUp().lost()).anyMatch(what -> what.contains("inventory objects"));

    assertThat(get("a", "inventory", kept)).isEqualTo("shield");
    assertRefused("a", lost, ErrorCode.LOST);
    assertThat(owner.isOwned()).as("the old owner has stopped by then").isFalse();
    Holding again =
        world.await(client("a").activate("inventory", lost, Claim.FAIL.acceptingLoss()));
    assertThat(again.epoch()).isGreaterThan(owner.epoch());
    world.await(client("a").write(again, "stick"));
    put("a", "inventory", fresh, "bow");
    LayoutStatus status = world.await(node().layout().status());
    assertThat(status.classes()).allMatch(each -> each.conforming() == each.shards());
  }

  @Test
  void anObjectWhosePointerWasLostDoesNotLiveTwice() {
    found(INVENTORY, "a", "b", "c");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "old");
    // No directory hint leads to a minted id.
    Holding minted;
    do {
      minted = world.await(client("a").mint("inventory"));
      world.await(client("a").release(minted));
    } while (!shardOf(INVENTORY, minted.id()).equals(victim));
    put("b", "inventory", minted.id(), "roamed");
    var hints =
        drop(
            request ->
                request.hasDirectory() && request.getDirectory().getEntry().getHintSeat() != 0);
    put("b", "inventory", id, "new");
    world.runFor(Duration.ofSeconds(10));
    hints.heal();
    wipe();
    giveUp();

    world.runFor(PATIENCE);
    // Only the survey of the seats is left to find it.
    dropScouts();
    assertThat(get("a", "inventory", minted.id())).isEqualTo("roamed");
    Claim afresh = Claim.FAIL.orCreate().acceptingLoss();
    assertThat(Stage.text(world.await(client("a").activate("inventory", id, afresh))))
        .isEqualTo("new");
  }

  @Test
  void anObjectWhoseOnlyDirectoryEntryWasLostIsNotCreatedAgain() {
    group.addCluster("b", 3, 3);
    found(ShardId.DIRECTORY, "a");
    Predicate<String> onlyTheEntryGoes =
        id -> entryOf(id).equals(victim) && !isDoomed(shardOf(INVENTORY, id));
    String id = idWhere("p", onlyTheEntryGoes);
    String fresh = idWhere("fresh", onlyTheEntryGoes);
    put("a", "inventory", id, "sword");
    wipe();
    giveUp();

    group.change("a", new ConfigChange.Add(List.of("b")));
    world.runFor(Duration.ofSeconds(5));
    dropScouts();

    Holding holding = world.await(client("b").activate("inventory", id, Claim.FAIL.orCreate()));
    assertThat(Stage.text(holding)).isEqualTo("sword");
    put("a", "inventory", fresh, "bow");
  }

  @Test
  void aDirectoryMemberThatForgotANameMakesNoMajorityForCreatingItAgain() {
    found(ShardId.DIRECTORY, "a", "b", "c");
    String id = idWhere("p", name -> entryOf(name).equals(victim));
    SimNetwork.Fault unheard =
        world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof ClusterRequest && flight.to().cluster().equals("c"));
    put("b", "inventory", id, "sword");
    world.runFor(Duration.ofSeconds(10));
    unheard.heal();
    wipe();
    SimNetwork.Fault cut = group.isolate(group.site("b"));
    world.runFor(Duration.ofSeconds(8));
    giveUp();

    assertRefused("c", id, ErrorCode.UNAVAILABLE);
    cut.heal();
    assertThat(get("c", "inventory", id)).isEqualTo("sword");
  }

  @Test
  void aShardWhoseLastCompleteCopyGoesDuringRepairIsLostToo() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    world.await(node().layout().pause(true));
    Set<String> holders = hostsOf(victim);
    holders.stream().sorted().forEach(host -> wipe(Set.of(host)));
    world.await(node().layout().pause(false));
    world.runFor(Duration.ofSeconds(5));
    assertThat(node().loop().shards().whyUnavailable(victim)).contains("LOST");

    giveUp();
    assertRefused("a", id, ErrorCode.LOST);
    put("a", "inventory", idIn(victim, "fresh"), "bow");
  }

  @Test
  void anObjectThatSurvivesAClusterIsSavedByItsStandbys() {
    found(ESCROW, "a", "b", "c");
    String id = idIn(victim, "p");
    put("a", "escrow", id, "gold");
    wipe();
    giveUp();

    // Long enough for every list to finish, and for the standbys to delete their old copies.
    world.runFor(Duration.ofMinutes(3));
    assertThat(world.await(node().group().operator().status()).unfinished()).isEmpty();
    assertThat(get("a", "escrow", id)).isEqualTo("gold");
  }

  @Test
  void disksThatTurnUpAfterwardsUndoNothing() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    wipe();
    giveUp();
    assertRefused("a", id, ErrorCode.LOST);
    Holding again = world.await(client("a").activate("inventory", id, Claim.FAIL.acceptingLoss()));
    world.await(client("a").write(again, "stick"));
    world.await(client("a").release(again));

    putDisksBack();
    assertThat(get("a", "inventory", id)).isEqualTo("stick");
  }

  @Test
  void aHostWithAnOldMapGivesUpNothingThatHasReopened() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    wipe();
    Machine<Node> stale = bystander();
    stale.pause();
    putDisksBack();
    put("a", "inventory", id, "sword");

    Async<ChangeOutcome> outcome = giveUpAt(stale);
    stale.resume();

    assertThatThrownBy(() -> world.await(outcome)).isInstanceOf(Refusal.class);
    assertThat(get("a", "inventory", id)).isEqualTo("sword");
  }

  @Test
  void aDiskThatReturnsDuringTheVoteReopensNothing() {
    found(INVENTORY, "a", "b", "c");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    wipe();
    SimNetwork.Fault stalled = world.network().drop(flight -> flight.body() instanceof VoteCommand);
    Async<ChangeOutcome> outcome = giveUpAt(bystander());
    world.runFor(Duration.ofSeconds(1));

    putDisksBack();
    assertThat(node().loop().shards().whyUnavailable(victim)).contains("give-up` has begun");

    assertThatThrownBy(() -> world.await(outcome)).isInstanceOf(Refusal.class);
    stalled.heal();
    group.change("a", new ConfigChange.Inject(List.of("a", "b", "c"), false, null));
    assertThat(get("a", "inventory", id)).isEqualTo("sword");
  }

  @Test
  void hostsThatAreCutFromTheirControllerStopSaving() {
    assertCutOffHostsStopSaving(_ -> world.runFor(Duration.ofSeconds(20)));
  }

  @Test
  void soDoThoseWhoseClocksStoodStill() {
    assertCutOffHostsStopSaving(this::freeze);
  }

  private void freeze(List<Machine<Node>> hosts) {
    Duration giveUpWaits = Duration.ofSeconds(80);
    hosts.forEach(Machine::pause);
    world.runFor(giveUpWaits);
    hosts.forEach(host -> host.resumeUnaware(giveUpWaits));
  }

  @Test
  void hostsThatAreCutFromTheirControllerStopGranting() {
    assertCutOffHostsStopGranting(_ -> world.runFor(Duration.ofSeconds(20)));
  }

  @Test
  void andSoDoThoseWhoseClocksStoodStill() {
    assertCutOffHostsStopGranting(this::freeze);
  }

  /** It has committed, and the cut may yet heal. */
  @Test
  void aGrantThatTheVotersDoNotSignIsUnknown() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    Request.Builder claim = claim(id);
    Machine<Node> gateway = side(true).getFirst();
    SimNetwork.Fault unsigned =
        world.network().drop(flight -> flight.body() instanceof CountersignRequest);

    Response first = world.await(client("a").raw(gateway, claim));
    unsigned.heal();
    Response repeat = world.await(client("a").raw(gateway, claim));

    assertThat(first.getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(first.getFailure().getMessage()).contains("voters");
    assertThat(repeat.getGrant().getState().toStringUtf8()).isEqualTo("sword");
  }

  /** It may have been made again since. */
  @Test
  void frozenHostsDoNotSayThatANameIsStillDeleted() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    SimClient server = client("a");
    world.await(server.activate("inventory", id, Claim.FAIL.orCreate()).then(server::delete));
    Request.Builder claim = claim(id);

    Response answer = world.await(server.raw(cutOffAndFreeze(), claim));

    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void norDoTheyShowAnOperatorAState() {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");

    Async<?> shown =
        cutOffAndFreeze().get().objects().inspector().show("inventory", id, true, false);

    assertThatThrownBy(() -> world.await(shown)).isInstanceOf(Refusal.class);
  }

  private Machine<Node> cutOffAndFreeze() {
    List<Machine<Node>> cutOff = side(true);
    world.network().cut(cutOff, side(false));
    freeze(cutOff);
    return cutOff.getFirst();
  }

  private Request.Builder claim(String id) {
    return Request.newBuilder()
        .setActivate(
            Activate.newBuilder()
                .setClassName("inventory")
                .setId(id)
                .setSession(world.await(client("a").session()))
                .setRequest(1_000));
  }

  private void assertCutOffHostsStopGranting(Consumer<List<Machine<Node>>> meanwhile) {
    found(INVENTORY, "a");
    String id = idIn(victim, "p");
    put("a", "inventory", id, "sword");
    Request.Builder claim = claim(id);
    List<Machine<Node>> cutOff = side(true);
    world.network().cut(cutOff, side(false));

    meanwhile.accept(cutOff);

    Response answer = world.await(client("a").raw(cutOff.getFirst(), claim));
    assertThat(answer.hasGrant()).isFalse();
  }

  /** The voters answered a moment ago, so they are asked only beside the write. */
  @Test
  void norIsAWriteAcknowledgedThatComesJustAfterTheCut() {
    found(INVENTORY, "a");
    Hold proof = hold();
    Machine<Node> gateway = side(true).getFirst();
    assertThat(world.await(client("a").raw(gateway, Stage.write(proof, 1, "seen"))).hasWritten())
        .isTrue();
    world.network().cut(side(true), side(false));

    Response answer = world.await(client("a").raw(gateway, Stage.write(proof, 2, "unseen")));

    assertThat(answer.hasWritten()).isFalse();
    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void norOneThatSeemsToFrozenHostsToComeJustAfterItsGrant() {
    found(INVENTORY, "a");
    Hold proof = hold();

    Response answer =
        world.await(client("a").raw(cutOffAndFreeze(), Stage.write(proof, 1, "unseen")));

    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(answer.getFailure().getMessage()).contains("voters");
  }

  private void assertCutOffHostsStopSaving(Consumer<List<Machine<Node>>> meanwhile) {
    found(INVENTORY, "a");
    Hold proof = hold();
    // The grant's signature is then too old to spare the write from asking first.
    world.runFor(Duration.ofSeconds(1));
    List<Machine<Node>> cutOff = side(true);
    world.network().cut(cutOff, side(false));

    meanwhile.accept(cutOff);

    Response answer =
        world.await(client("a").raw(cutOff.getFirst(), Stage.write(proof, 1, "unseen")));
    assertThat(answer.getFailure().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private List<Machine<Node>> side(boolean withTheVictim) {
    return group.hosts("a").stream()
        .filter(host -> hostsOf(victim).contains(host.name()) == withTheVictim)
        .toList();
  }

  private Hold hold() {
    String id = idIn(victim, "p");
    SimClient server = client("a");
    Holding owner = world.await(server.activate("inventory", id, Claim.FAIL.orCreate()));
    return Hold.newBuilder()
        .setClassName("inventory")
        .setId(id)
        .setSession(world.await(server.session()))
        .setEpoch(owner.epoch())
        .build();
  }

  /** Picks a shard of the table whose hosts can go without taking the controller with them. */
  private void found(int table, String... clusters) {
    for (String cluster : clusters) {
      group.addCluster(cluster, cluster.equals("a") ? 9 : 3, 3);
    }
    foundAdded(table, clusters);
  }

  private void foundAdded(int table, String... clusters) {
    group.init(SHARDS);
    group.found(List.of(clusters), List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    world.runFor(Duration.ofSeconds(10));
    Set<String> voters = Set.copyOf(node().controller().status().voters());
    victim =
        IntStream.range(0, SHARDS)
            .mapToObj(index -> new ShardId(table, index))
            .filter(shard -> hostsOf(shard).stream().filter(voters::contains).count() <= 1)
            .findFirst()
            .orElseThrow();
  }

  private void wipe() {
    wipe(hostsOf(victim));
  }

  private void wipe(Set<String> names) {
    for (Machine<Node> host : group.hosts("a")) {
      if (names.contains(host.name())) {
        host.kill();
        pulledDisks.put(host, host.disk().snapshot());
        host.disk().wipe();
      }
    }
    world.runFor(Duration.ofSeconds(2));
    group.hosts("a").stream().filter(host -> !host.running()).forEach(Machine::start);
    world.runFor(Duration.ofSeconds(30));
  }

  private void putDisksBack() {
    group.hosts("a").stream()
        .filter(pulledDisks::containsKey)
        .forEach(host -> restartWith(host, Objects.requireNonNull(pulledDisks.get(host))));
  }

  private void restartWith(Machine<Node> host, SimDisk.Snapshot disk) {
    host.kill();
    host.disk().restore(disk);
    host.start();
    world.runFor(Duration.ofSeconds(20));
  }

  private void dropScouts() {
    drop(ClusterRequest::hasScout);
  }

  private SimNetwork.Fault drop(Predicate<ClusterRequest> which) {
    return world
        .network()
        .drop(flight -> flight.body() instanceof ClusterRequest request && which.test(request));
  }

  private ChangeOutcome giveUp() {
    return world.await(group.persist(() -> giveUpAt(bystander())));
  }

  private static Async<ChangeOutcome> giveUpAt(Machine<Node> host) {
    return host.get().giveUps().giveUp(null, "", "test", false);
  }

  /** A host that has no copy of the victim, and does not lead. */
  private Machine<Node> bystander() {
    return group.hosts("a").stream()
        .filter(
            host -> !hostsOf(victim).contains(host.name()) && !host.get().controller().leading())
        .toList()
        .getLast();
  }

  private void assertRefused(String cluster, String id, ErrorCode code) {
    Async<Holding> claim = client(cluster).activate("inventory", id, Claim.FAIL.orCreate());
    world.runWithin(PATIENCE.plusSeconds(1), claim::isDone);
    assertThatThrownBy(() -> world.await(claim))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }

  private void put(String cluster, String className, String id, String state) {
    Holding holding = world.await(client(cluster).activate(className, id, Claim.FAIL.orCreate()));
    world.await(client(cluster).write(holding, state));
    world.await(client(cluster).release(holding));
  }

  private String get(String cluster, String className, String id) {
    Holding holding = world.await(client(cluster).activate(className, id, Claim.FAIL));
    world.await(client(cluster).release(holding));
    return Stage.text(holding);
  }

  private SimClient client(String cluster) {
    return clients.computeIfAbsent(cluster, name -> group.client(name, PATIENCE));
  }

  private Node node() {
    return group.node("a");
  }

  private Set<String> hostsOf(ShardId shard) {
    ShardState state = Objects.requireNonNull(node().shards().map().state(shard));
    return Set.copyOf(state.getPlacement().getHostsList());
  }

  private boolean isDoomed(ShardId shard) {
    return hostsOf(shard).equals(hostsOf(victim));
  }

  /** A name in the shard, whose directory entry will survive. */
  private String idIn(ShardId shard, String prefix) {
    return idWhere(
        prefix, id -> shardOf(shard.table(), id).equals(shard) && !isDoomed(entryOf(id)));
  }

  private static String idWhere(String prefix, Predicate<String> test) {
    return IntStream.range(0, 10_000)
        .mapToObj(n -> prefix + n)
        .filter(test)
        .findFirst()
        .orElseThrow();
  }

  private static ShardId entryOf(String id) {
    return shardOf(ShardId.DIRECTORY, Directory.name(INVENTORY, id));
  }

  private static ShardId shardOf(int table, String key) {
    return new ShardId(table, Ids.shard(Ids.hash(key), SHARDS));
  }
}
