package io.tenure.sim.objects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ControlSubmit;
import io.tenure.core.wire.LodgedGrant;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.TermProgress;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A grant for which a member is late is answered once the controller has it. */
class LodgedGrantTest {
  private static final int SHARDS = 32;

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final SimClient owner;
  private final SimClient rival;
  private final ShardId shard;
  private final String id;
  private final List<Machine<Node>> members;

  LodgedGrantTest() {
    group.addCluster("use", 10, 5);
    group.init(SHARDS);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    world.runFor(ofSeconds(5));
    String leader = group.node("use").controller().status().leader();
    ShardState chosen =
        group.node("use").shards().map().states().stream()
            .filter(state -> state.getPlacement().getTable() != ShardId.DIRECTORY)
            .filter(state -> !Terms.hosts(state.getOpen()).contains(leader))
            .findFirst()
            .orElseThrow();
    shard = ShardId.of(chosen.getPlacement());
    members = Terms.hosts(chosen.getOpen()).stream().map(h -> group.host("use/" + h)).toList();
    id =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "p" + n)
            .filter(name -> Ids.shard(Ids.hash(name), SHARDS) == shard.index())
            .findFirst()
            .orElseThrow();
    owner = group.client("use");
    rival = group.client("use");
    world.await(rival.session());
    Holding first = world.await(owner.activate("inventory", id, Claim.FAIL.orCreate()));
    world.await(owner.write(first, "saved"));
    world.await(owner.release(first));
    world.runFor(ofSeconds(1));
  }

  @AfterEach
  void theMapForgetsItAndNoPromiseIsBroken() {
    world.runFor(ofSeconds(3));
    assertThat(state().getLodgedList()).isEmpty();
    group.check();
  }

  @Test
  void itIsAnsweredWithoutTheBackupsButItsFirstWriteIsNot() {
    SimNetwork.Fault late = holdBackItsBatches();
    Holding held = lodgedGrant();
    Async<?> write = owner.write(held, "next");
    world.runFor(ofMillis(30));
    assertThat(write.isDone()).isFalse();

    late.heal();
    world.await(write);
    assertThat(world.probe("shard_lodged_grant_restored")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itOutlivesSoManyMembersThoughNoSurvivorHadIt(int lost) {
    holdBackItsBatches();
    Holding held = lodgedGrant();

    members.subList(0, lost).forEach(Machine::powerOff);

    assertStillOwned(held);
    assertThat(world.probe("shard_lodged_grant_restored")).isOne();
  }

  @Test
  void andAPowerCutAfterWhichItsPrimaryStaysAway() {
    holdBackItsBatches();
    Holding held = lodgedGrant();

    group.hosts().forEach(Machine::powerOff);
    group.hosts().stream().filter(host -> !host.equals(members.getFirst())).forEach(Machine::start);

    assertStillOwned(held);
  }

  @Test
  void oneThatTheMapStillListsUndoesNoLaterWrite() {
    SimNetwork.Fault late = holdBackItsBatches();
    Holding held = lodgedGrant();
    holdBackItsCommands();
    late.heal();
    world.await(owner.write(held, "next"));
    world.await(owner.release(held));
    assertThat(state().getLodgedList()).hasSize(1);

    members.getFirst().kill();

    assertThat(Stage.text(world.await(rival.activate("inventory", id, Claim.FAIL))))
        .isEqualTo("next");
  }

  @Test
  void aDeposedPrimaryLodgesNothing() {
    holdBackItsBatches();
    SimNetwork.Fault commands = holdBackItsCommands();
    Async<Holding> claim = owner.activate("inventory", id, Claim.FAIL);
    world.runFor(ofMillis(30));
    members.getFirst().pause();
    world.await(owner.release(world.await(claim)));

    commands.heal();

    assertThat(world.pollWithin(ofMillis(100), () -> state().getLodgedCount() > 0)).isFalse();
  }

  /** The test lodges the grant itself, since any primary that can read the record restores it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneWhoseRecordIsRuinedHoldsUpOnlyItsObjectUntilItIsRestored(boolean stateIsLostAgain) {
    holdBackItsBatches();
    lodgedGrant();
    LodgedGrant grant = state().getLodged(0);
    world.network().heal();
    world.runFor(ofSeconds(3));
    long position =
        members.getFirst().get().store().replica(shard.packed()).position(grant.getKey());
    members.getLast().powerOff();
    members.subList(0, 2).forEach(host -> host.disk().corrupt(grant.getKey()));
    for (Machine<Node> host : members.subList(0, 2)) {
      world.runFor(ofSeconds(150));
      host.powerOff();
    }
    world.runFor(ofSeconds(10));
    var lodge =
        TermProgress.newBuilder()
            .setShard(shard.packed())
            .setTerm(state().getOpen().getNumber())
            .addLodge(grant.toBuilder().setMadeOn(position));
    world.await(group.node("use").shards().map().report(List.of(lodge.build())));
    group.host("use/" + state().getOpen().getMembers(0).getHost()).restart();
    world.runFor(ofSeconds(5));

    assertThat(handles()).singleElement().matches(handle -> !canRead(handle, grant));

    members.getLast().start();
    if (stateIsLostAgain) {
      Machine<Node> primary = group.host("use/" + state().getOpen().getMembers(0).getHost());
      Store.Replica disk = primary.get().store().replica(shard.packed());
      world.runUntil(() -> disk.position(grant.getKey()) == position);
      world.runUntil(() -> primary.get().store().unsyncedBytes() == 0);
      primary.disk().corrupt(ByteString.copyFromUtf8("saved"));
      assertThatThrownBy(() -> disk.body(grant.getKey())).isInstanceOf(Refusal.class);
      assertThat(disk.headsOfDamaged()).extracting(ShardEntry::getPosition).contains(position);
      // A repair from a standby would commit that head, and so outdate the grant.
      assertThat(handles().getFirst().headsOfDamaged()).isEmpty();
    }
    world.runUntil(() -> handles().stream().anyMatch(handle -> canRead(handle, grant)));
    assertThat(world.probe("shard_lodged_grant_restored")).isOne();
  }

  private List<PrimaryHandle> handles() {
    return group.hosts().stream()
        .filter(Machine::running)
        .flatMap(host -> host.get().loop().shards().primaries().stream())
        .filter(handle -> handle.shard().equals(shard))
        .toList();
  }

  private static boolean canRead(PrimaryHandle handle, LodgedGrant grant) {
    try {
      return handle.head(grant.getKey()) != null;
    } catch (Refusal ruined) {
      return false;
    }
  }

  private Holding lodgedGrant() {
    Async<Holding> claim = owner.activate("inventory", id, Claim.FAIL);
    world.runFor(ofMillis(15));
    assertThat(claim.isDone()).isTrue();
    assertThat(world.probe("shard_grant_lodged")).isOne();
    return claim.now();
  }

  /** If an earlier attempt went unanswered, the last one's code is only in the message. */
  private static void assertOwned(Refusal refusal) {
    if (refusal.code() == ErrorCode.UNKNOWN) {
      assertThat(refusal).hasMessageContaining("the last got OWNED");
    } else {
      assertThat(refusal.code()).isEqualTo(ErrorCode.OWNED);
    }
  }

  private void assertStillOwned(Holding held) {
    assertThatThrownBy(() -> world.await(rival.activate("inventory", id, Claim.FAIL)))
        .hasMessageContaining("is owned by \"use/game1\"")
        .isInstanceOfSatisfying(Refusal.class, LodgedGrantTest::assertOwned);
    world.await(owner.write(held, "next"));
  }

  private SimNetwork.Fault holdBackItsBatches() {
    return holdBack(ShardBatch.class);
  }

  private SimNetwork.Fault holdBackItsCommands() {
    return holdBack(ControlSubmit.class);
  }

  private SimNetwork.Fault holdBack(Class<?> type) {
    return world
        .network()
        .hold(flight -> flight.from().equals(members.getFirst()) && type.isInstance(flight.body()));
  }

  private ShardState state() {
    return Objects.requireNonNull(group.node("use").shards().map().state(shard));
  }
}
