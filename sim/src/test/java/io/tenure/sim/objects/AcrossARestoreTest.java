package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that began before a restore may land after it, or keep it from ending. */
class AcrossARestoreTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
  private boolean holding = true;

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void aLateMoveBringsNoSecondObject(String className) {
    String id = mint(className, "offer");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", className, id, "ruined");
    SimNetwork.Fault late =
        hold(
            flight ->
                flight.body() instanceof ClusterAnswer answer
                    && answer.getHead().getCarrying() == Head.Kind.HELD
                    && flight.to().cluster().equals("b"));
    stage.await(stage.client("b").prefetch(className, id, false));
    stage.run(1);

    restore(backup);
    late.heal();
    stage.run(1);

    assertThat(stage.get("b", className, id)).isEqualTo("offer");
  }

  @Test
  void aHostThatMissedItsEndDoesNotEndTheSessionsAfterIt() {
    var stage = new Stage(4, List.of("a"));
    var keeper = new Keeper(stage.group, () -> stage.group.hosts("a").getFirst(), Keeper.PATIENCE);
    stage.put("a", "inventory", "ann", "sword");
    Keeper.Backup backup = keeper.backup();
    Machine<Node> stale = stage.group.hosts("a").getLast();
    keeper.close(backup);
    stage.run(1);
    var others = new ArrayList<>(stage.group.hosts());
    others.remove(stale);
    stage.world.network().cut(List.of(stale), others);
    keeper.restore(backup);
    stage.run(1);
    Hold owner = stage.holdDeaf("a", "inventory", "ann");

    var renew =
        Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(owner.getSession()));
    assertThat(stage.await(stage.client("a").raw(stale, renew)).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.raw("a", renew).hasLease()).isTrue();
  }

  @Test
  void anOwnerIsStillToldAtOnceThatItHasBegun() {
    Hold owner = stage.holdDeaf("a", "inventory", "ann");
    keeper.close(keeper.backup());
    stage.run(1);

    var renew =
        Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(owner.getSession()));
    for (Request.Builder call : List.of(renew, Stage.write(owner, 1, "late"))) {
      assertThat(stage.raw("a", call).getFailure().getCode()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    }
  }

  @Test
  void aLatePurgeLeavesTheRestoredCopies() {
    String id = mint("escrow", "offer");
    Keeper.Backup backup = keeper.backup();
    SimNetwork.Fault late = holdRequests(ClusterRequest::hasPurge);
    stage.await(stage.client("a").delete(stage.hold("a", "escrow", id)));
    stage.run(40);

    restore(backup);
    stage.put("a", "escrow", id, "agreed");
    late.heal();

    assertThat(fromStandbys(id)).isEqualTo("agreed");
  }

  @Test
  void aLateCopyDoesNotOutrankTheRestoredOnes() {
    String id = mint("escrow", "offer");
    Keeper.Backup backup = keeper.backup();
    SimNetwork.Fault late =
        hold(
            flight ->
                flight.body() instanceof ClusterRequest request
                    && request.getCopy().getHead().getKind() == Head.Kind.HELD
                    && flight.to().cluster().equals("c"));
    for (int round = 0; round < 5; round++) {
      stage.put("a", "escrow", id, "offer " + round);
    }
    stage.await(stage.client("a").delete(stage.hold("a", "escrow", id)));
    stage.run(40);
    assertThat(stage.records("a")).isEmpty();

    restore(backup);
    stage.put("a", "escrow", id, "agreed");
    late.heal();

    assertThat(fromStandbys(id)).isEqualTo("agreed");
  }

  @Test
  void aWayRoundThatWasFoundBeforeIsNotBelieved() {
    String id = mint("inventory", "offer");
    Keeper.Backup backup = keeper.backup();
    stage.hold("b", "inventory", id);
    SimNetwork.Fault outage = stage.darken("a");
    assertThat(claimIn("c", "inventory", id)).isEqualTo(ErrorCode.OWNED);
    outage.heal();
    stage.run(10);

    restore(backup);
    stage.darken("a");

    assertThat(claimIn("c", "inventory", id)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void theLeasesThatARecoveredClusterForgotAreWaitedFor() {
    var group = new SimGroup(new World(1), withSessionsOf(Duration.ofSeconds(60)));
    World world = group.world();
    group.addCluster("a", 3, 3);
    group.init(2);
    group.found(List.of("a"), List.of(new ClassSpec("inventory", 1, false, List.of("rack = r1"))));
    Machine<Node> survivor = group.host("a/h1");
    var operator = new Keeper(group, () -> survivor, Keeper.PATIENCE);
    Keeper.Backup backup = operator.backup();
    SimClient game = group.client("a");
    Holding owner = world.await(game.activate("inventory", "p", Claim.FAIL.orCreate()));
    group.isolate(List.of(game.machine()));
    List.of("a/h2", "a/h3").forEach(name -> group.host(name).powerOff());
    world.runFor(Duration.ofSeconds(5));
    var controller = survivor.get().controller();
    world.await(
        group.persist(
            () ->
                controller
                    .planRecovery()
                    .then(
                        plan ->
                            controller.recover(
                                plan.lost(), plan.rebuild(), SWITCHED_OFF, UNCHANGED))));

    operator.close(backup);

    assertThat(owner.isOwned()).isFalse();
  }

  @Test
  void aClosedGroupTakesNoImport() {
    keeper.close(keeper.backup());
    assertThat(stage.refusal(importInA())).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(stage.records("a")).isEmpty();
  }

  @Test
  void aLateImportCreatesNothing() {
    Keeper.Backup backup = keeper.backup();
    SimNetwork.Fault late = holdRequests(ClusterRequest::hasRestore);
    importInA();
    stage.run(1);

    restore(backup);
    late.heal();
    stage.run(30);

    assertThat(keeper.backup().objects()).isEmpty();
  }

  @Test
  void manyMintedObjectsAreClearedFromSlowStandbys() {
    Keeper.Backup backup = keeper.backup();
    SimClient client = stage.client("a");
    for (int batch = 0; batch < 15; batch++) {
      var mints = new ArrayList<Async<Holding>>();
      for (int i = 0; i < 200; i++) {
        mints.add(client.mint("escrow", ByteString.EMPTY));
      }
      stage.await(Async.all(mints));
    }
    stage.group.hosts().forEach(host -> host.disk().latency(Duration.ofMillis(60)));
    long began = stage.world.nowNanos();

    keeper.restore(backup);

    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofMinutes(1));
    assertThat(stage.records("b")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void statesThatAreDamagedEverywhereAreReplacedOrDeleted(String className) {
    stage.put("a", className, "saved", "sword");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", className, "saved", "damaged 1");
    stage.put("a", className, "since", "damaged 2");
    String minted = mint(className, "damaged 3");
    stage.run(2);
    for (String state : List.of("damaged 1", "damaged 2", "damaged 3")) {
      (className.equals("escrow") ? stage.group.hosts() : stage.group.hosts("a"))
          .forEach(host -> host.disk().corrupt(ByteString.copyFromUtf8(state)));
    }
    for (String id : List.of("saved", "since", minted)) {
      assertThat(claimIn("a", className, id)).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    restore(backup);

    assertThat(stage.get("a", className, "saved")).isEqualTo("sword");
    assertThat(claimIn("a", className, "since")).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(claimIn("a", className, minted)).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void aHeadThatIsKnownToBeDamagedKeepsTheGroupFromClosing() {
    Keeper.Backup backup = keeper.backup();
    stage.put("a", "inventory", "unlucky", "sword");
    ruinHead();
    stage.run(80);

    assertThatThrownBy(() -> keeper.restore(backup)).hasMessageContaining("head is damaged");
    assertThat(stage.group.configurations().latest().hasRestore()).isFalse();
  }

  @Test
  void aHeadThatIsDamagedOnceTheGroupIsClosedDoesNotKeepItSo() {
    stage.put("a", "inventory", "unlucky", "sword");
    Keeper.Backup backup = keeper.backup();
    keeper.close(backup);
    ruinHead();
    stage.run(80);

    assertThatThrownBy(() -> keeper.restore(backup)).hasMessageContaining("config give-up");
    stage.await(stage.group.node("a").giveUps().giveUp(null, "", "test", false));
    stage.awaitHandover("a");
    keeper.restore(backup);

    assertThat(stage.get("b", "inventory", "unlucky")).isEqualTo("sword");
  }

  /** In two bits, which no checksum can mend. */
  private void ruinHead() {
    stage.run(2);
    ByteString key =
        stage.records("a").stream()
            .filter(each -> each.kind() == Key.Kind.HOME && each.id().equals("unlucky"))
            .findAny()
            .orElseThrow()
            .bytes();

    for (Machine<Node> host : stage.group.hosts("a")) {
      host.disk().corrupt(key);
      host.disk().corrupt(ByteString.copyFromUtf8("lucky"));
    }
  }

  private static Settings withSessionsOf(Duration ttl) {
    Settings usual = Settings.DEFAULTS;
    return new Settings(
        usual.gossipInterval(),
        ttl,
        usual.hostLease(),
        usual.standing(),
        usual.isolationLimit(),
        true);
  }

  private String mint(String className, String state) {
    Holding minted = stage.await(stage.client("a").mint(className, ByteString.copyFromUtf8(state)));
    stage.await(stage.client("a").release(minted));
    return minted.id();
  }

  private Async<?> importInA() {
    return Async.attempt(() -> Imports.load(stage.group.node("a"), "inventory", Imports.ids(20)));
  }

  private ErrorCode claimIn(String cluster, String className, String id) {
    return stage.refusal(stage.client(cluster).activate(className, id, Claim.FAIL));
  }

  /** Holds back what is sent before the restore. */
  private SimNetwork.Fault hold(Predicate<SimNetwork.Flight> which) {
    return stage.world.network().hold(flight -> holding && which.test(flight));
  }

  private SimNetwork.Fault holdRequests(Predicate<ClusterRequest> which) {
    return hold(flight -> flight.body() instanceof ClusterRequest request && which.test(request));
  }

  private void restore(Keeper.Backup backup) {
    keeper.close(backup);
    holding = false;
    keeper.restore(backup);
    stage.run(2);
  }

  private String fromStandbys(String id) {
    stage.run(1);
    stage.darken("a");
    stage.retire("b", "a", "b");
    return stage.get("b", "escrow", id);
  }
}
