package io.tenure.sim.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Rebuilds;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ControlFetch;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.ShardBatch;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster a is rebuilt beside one that has no hosts for a class. */
class UnopenedShardTest {
  private final Stage stage = Stage.of("a", "b", "c");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aShardThatNeverOpenedHoldsNothingUp() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.rebuild("a");

    assertThat(stage.get("a", "mail", "p")).isEqualTo("letter");
    stage.put("a", "mail", "fresh", "card");
    stage.awaitHandover("a");
  }

  @Test
  void norDoesOneWhoseClusterHasInheritedASeat() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.retire("a", "c", "b");
    stage.run(30);
    stage.rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @Test
  void norOneWhoseClusterWasRebuiltItself() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.rebuild("b");
    stage.rebuild("a");

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @Test
  void itStopsNoBackupAndNoRetirement() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    assertThat(backup()).containsExactly("p");

    stage.retire("a", "b", "a");
    stage.awaitHandover("a");
    assertThat(backup()).containsExactly("p");
  }

  @Test
  void norDoesAClusterOfOneHost() {
    var small = new Stage(List.of("a", "b"));
    small.put("a", "inventory", "p", "sword");
    Machine<Node> lone = small.group.addHost("d", Map.of("rack", "r1"));
    lone.start();
    small.run(1);
    small.await(small.group.persist(() -> lone.get().controller().init(2)));
    small.run(10);
    small.group.change("a", new ConfigChange.Add(List.of("d")));
    small.awaitHandover("a");
    assertThat(backup(small)).containsExactly("p");

    small.retire("a", "d", "b");
    small.awaitHandover("a");
    assertThat(backup(small)).containsExactly("p");
    small.group.check();
  }

  @Test
  void itTakesNoObjectUntilItsRulesAreMet() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    assertThat(stage.shown("b", "mail", "p")).isEqualTo("RULES_UNMET");

    for (String rack : List.of("r1", "r2", "r3")) {
      stage.group.addHost("b", Map.of("rack", rack, "disk", "ssd")).start();
    }
    stage.run(60);

    assertThat(stage.get("b", "mail", "p")).isEqualTo("letter");
    assertThat(stage.group.node("b").shards().map().states())
        .filteredOn(state -> state.getPlacement().getTable() == 3)
        .isNotEmpty()
        .allSatisfy(
            state -> assertThat(Terms.hosts(state.getOpen())).containsOnly("h4", "h5", "h6"));
  }

  @Test
  void noStateReachesAHostThatItsRulesExclude() {
    addClassThatOnlyACanPlace();
    assertThat(backup()).isEmpty();
    stage.await(stage.group.node("b").layout().pause(true));
    List<Machine<Node>> excluded = List.copyOf(stage.group.hosts("b"));
    var reached = new ArrayList<String>();
    stage.group.watchDisks(
        (host, bytes) -> {
          if (excluded.contains(host)
              && ISO_8859_1.decode(bytes.duplicate()).toString().contains("a secret")) {
            reached.add(host.name());
          }
        });
    for (String rack : List.of("r1", "r2", "r3")) {
      stage.group.addHost("b", Map.of("rack", rack, "disk", "ssd")).start();
    }
    stage.run(60);

    stage.put("b", "mail", "p", "a secret");
    stage.run(2);

    assertThat(reached).isEmpty();
  }

  @Test
  void itsClusterAsAnHeirKeepsNoObjectFromTheOthers() {
    List.of("a", "c").forEach(this::giveSsds);
    addClass(false);
    stage.put("c", "mail", "p", "letter");
    stage.retire("a", "c", "b");
    stage.run(120);

    assertThat(stage.shown("a", "mail", "p")).isEqualTo("letter");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norFromTheOnlyClusterThatCanPlaceThemOnceThatIsBack(boolean survivesCluster) {
    giveSsds("a");
    addClass(false);
    stage.put("a", "mail", "p", "letter");
    addClass(survivesCluster);
    stage.retire("b", "a", "b");
    stage.run(90);
    if (survivesCluster) {
      giveSsds("c");
    }

    assertThat(stage.group.change("b", new ConfigChange.Add(List.of("a"))).summary())
        .startsWith("add a; the mail objects of a go to ");

    assertThat(stage.get("a", "mail", "p")).isEqualTo("letter");
    stage.awaitHandover("b");
  }

  @Test
  void anyChangeGivesThemToAClusterThatHasBecomeAble() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    stage.retire("b", "a", "b");
    giveSsds("c");

    var same = new ConfigChange.Inject(List.of("b", "c"), false, null);
    assertThat(stage.group.change("b", same).summary()).isEqualTo("the mail objects of a go to c");
    assertThat(stage.get("c", "mail", "p")).isEqualTo("letter");
  }

  /** The rebuild forgets that the object left, and is not one of the seat's line of heirs. */
  @Test
  void aClusterThatGotThemInsteadIsVerifiedAfterItsRebuild() {
    List.of("a", "c").forEach(this::giveSsds);
    addClass(false);
    stage.put("c", "mail", "p", "old");
    stage.retire("a", "c", "b");
    stage.awaitHandover("a");
    stage.run(25);
    stage.group.change("b", new ConfigChange.Add(List.of("c")));
    stage.run(10);
    stage.group.host("a/h3").powerOff();
    stage.run(4);
    stage.put("c", "mail", "p", "new");
    stage.rebuild("a");

    var configuration = stage.group.configurations().latest();
    ListChain ofC = new ChainIndex(configuration).ofTable(3).get(2);
    assertThat(Rebuilds.along(configuration, ofC)).hasSize(1);
    assertThat(stage.shown("a", "mail", "p")).isEqualTo("new");
  }

  @Test
  void itIsNoFaultOfAClusterThatTheClassIsKeptFrom() {
    addClassThatOnlyACanPlace();

    assertThat(stage.await(stage.group.node("b").layout().status()).classes())
        .allMatch(each -> each.unmet() == 0 && each.conforming() == each.shards())
        .anyMatch(each -> each.reasons().toString().contains("no host here meets 'disk = ssd'"));
    assertThat(notes()).isEmpty();
  }

  @Test
  void butItIsToldIfTheClassIsKeptFromAll() {
    addClass(false);

    assertThat(notes()).singleElement().asString().contains("no cluster that can save class mail");
  }

  private List<String> notes() {
    return stage.await(stage.group.node("b").group().operator().status()).clusters().stream()
        .flatMap(cluster -> cluster.notes().stream())
        .toList();
  }

  @Test
  void itKeepsNoHostFromStopping() {
    stage.group.addHost("b", Map.of("rack", "spare")).start();
    addClassThatOnlyACanPlace();
    stage.run(60);

    for (Machine<Node> host : stage.group.hosts("b")) {
      assertThat(stage.await(host.get().layout().safeToStop(host.name())).reasons()).isEmpty();
    }
  }

  @Test
  void aHostThatIsCalledSafeToStopIsNotNeededForABackup() {
    stage.group.addHost("b", Map.of("rack", "spare")).start();
    giveSsds("a");
    var mail = new ClassSpec("mail", 1, false, List.of("disk = ssd"));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(mail)));
    stage.run(60);
    stage.put("a", "mail", "p", "letter");
    assertThat(backup()).containsExactly("p");
    Node inB = stage.group.node("b");
    String only = Terms.hosts(inB.shards().map().state(new ShardId(3, 0)).getOpen()).getFirst();

    assertThat(stage.await(inB.layout().safeToStop(only)).reasons())
        .singleElement()
        .asString()
        .contains("mail", "no complete copy", "drain it first");

    stage.await(inB.layout().drain(only));
    stage.run(30);
    assertThat(stage.await(inB.layout().safeToStop(only)).reasons()).isEmpty();
    stage.group.host("b/" + only).kill();
    stage.run(60);

    assertThat(catchThrowable(this::backup)).isNull();
  }

  @Test
  void norFromBeingDrainedAfterABackup() {
    addClassThatOnlyACanPlace();
    assertThat(backup()).isEmpty();

    assertH3CanBeDrained();
  }

  @Test
  void norAfterARebuild() {
    addClassThatOnlyACanPlace();
    stage.rebuild("b");

    assertH3CanBeDrained();
  }

  @Test
  void aRebuildThatForgetsThatItSavedDoesNotTakeItForEmpty() {
    addClassThatOnlyACanPlace();
    ShardId shard = new ShardId(3, Ids.shard(Ids.hash("p"), 2));
    Machine<Node> survivor = stage.group.host("b/h3");
    SimNetwork.Fault deaf =
        stage
            .world
            .network()
            .drop(
                f ->
                    f.to().equals(survivor)
                        ? f.body() instanceof RaftEnvelope || f.body() instanceof ControlPush
                        : f.from().equals(survivor) && f.body() instanceof ControlFetch);
    var relaxed = new ClassSpec("mail", 3, false, List.of("at most 1 per rack"));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(relaxed)));
    stage.run(1);
    stage.put("b", "mail", "p", "letter");
    addClass(false);
    assertThat(survivor.get().loop().shards().isVacant(shard)).isTrue();
    deaf.heal();

    stage.rebuild("b");
    stage.group.change(
        "b", new ConfigChange.KeepOlder("b", survivor.get().controller().clusterId()));
    stage.run(10);

    assertThat(survivor.get().loop().shards().primaryAddress(shard)).isNotNull();
    assertThat(survivor.get().loop().shards().isVacant(shard)).isFalse();
  }

  private void assertH3CanBeDrained() {
    stage.group.addHost("b", Map.of("rack", "r3")).start();
    stage.run(60);
    var layout = stage.group.node("b").layout();

    stage.await(layout.drain("h3"));
    stage.run(120);

    assertThat(stage.group.node("b").shards().map().states())
        .noneMatch(state -> Terms.involves(state, Set.of("h3")));
  }

  @Test
  void itHoldsNoRestoreUp() {
    addClassThatOnlyACanPlace();

    assertARestoreGoesThrough();
  }

  @Test
  void norOnceItHasBeenRebuilt() {
    addClassThatOnlyACanPlace();
    stage.rebuild("b");
    stage.awaitHandover("a");

    assertARestoreGoesThrough();
  }

  @Test
  void norIfTheBackupHasLosses() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", Forgetting.idIn(3, 0, "lost"), "parcel");
    new Forgetting(stage).giveUp("a", 3, 0);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.awaitHandover("a");

    assertARestoreGoesThrough();
  }

  private void assertARestoreGoesThrough() {
    stage.put("a", "mail", "p", "letter");
    Keeper.Backup backup = keeper(stage).backup();
    stage.put("a", "mail", "p", "torn");
    stage.put("a", "mail", "since", "card");
    Keeper keeper = keeper(stage);
    keeper.findHomesOfLosses(backup);

    assertThat(catchThrowable(() -> keeper.restore(backup))).isNull();

    stage.run(2);
    assertThat(keeper(stage).backup().objects().values())
        .map(object -> object.getState().toStringUtf8())
        .containsExactly("letter");
  }

  @Test
  void butOneThatHasObjectsForItIsRefusedWithTheGroupOpen() {
    addClassThatOnlyACanPlace();
    stage.put("a", "mail", "p", "letter");
    Keeper.Backup backup = keeper(stage).backup();
    backup.homes().replaceAll((_, _) -> "b");

    assertRefusedWithTheGroupOpen(backup);
  }

  @Test
  void asIsOneThatMayNeedItAsAnHeir() {
    addClass(false);
    stage.retire("a", "c", "b");
    stage.awaitHandover("a");

    assertRefusedWithTheGroupOpen(keeper(stage).backup());
  }

  @Test
  void norDoesItAsOneOfTwoStandbys() {
    List.of("a", "b").forEach(this::giveSsds);
    addClass(true);
    stage.put("a", "mail", "p", "letter");
    Keeper.Backup backup = keeper(stage).backup();

    assertThat(catchThrowable(() -> keeper(stage).restore(backup))).isNull();
  }

  @Test
  void butTwoSuchStandbysDo() {
    giveSsds("a");
    addClass(true);
    Keeper.Backup backup = keeper(stage).backup();

    assertThatThrownBy(() -> keeper(stage).restore(backup))
        .hasMessageContaining("waiting to save mail objects");
    assertThat(stage.group.configurations().latest().hasRestore()).isFalse();
  }

  private void assertRefusedWithTheGroupOpen(Keeper.Backup backup) {
    assertThatThrownBy(() -> keeper(stage).restore(backup))
        .hasMessageContaining("cluster b: waiting to save mail objects");
    assertThat(stage.group.configurations().latest().hasRestore()).isFalse();
  }

  private static Keeper keeper(Stage of) {
    return new Keeper(of.group, () -> of.group.hosts("a").getFirst(), Keeper.PATIENCE);
  }

  private List<String> backup() {
    return backup(stage);
  }

  private static List<String> backup(Stage of) {
    return keeper(of).backup().objects().keySet().stream().map(Keeper.Name::id).toList();
  }

  @Test
  void oneThatHasBeenOpenIsAwaited() {
    stage.put("a", "inventory", "p", "old");
    stage.group.host("a/h3").powerOff();
    stage.put("b", "inventory", "p", "new");
    stage.world.network().drop(f -> f.body() instanceof ShardBatch && f.to().cluster().equals("b"));
    stage.group.hosts("b").forEach(Machine::powerOff);
    stage.group.hosts("b").forEach(Machine::start);
    stage.run(10);
    stage.rebuild("a");

    assertThat(stage.refusal(stage.client("a").activate("inventory", "p", Claim.FAIL)))
        .isIn(ErrorCode.UNAVAILABLE, ErrorCode.UNKNOWN);
  }

  private void addClassThatOnlyACanPlace() {
    giveSsds("a");
    addClass(false);
  }

  private void giveSsds(String cluster) {
    for (Machine<Node> host : stage.group.hosts(cluster)) {
      host.kill();
      stage.group.tags(host).put("disk", "ssd");
      host.start();
      stage.run(10);
    }
  }

  private void addClass(boolean survivesCluster) {
    var mail =
        new ClassSpec("mail", 3, survivesCluster, List.of("at most 1 per rack", "disk = ssd"));
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(mail)));
    stage.run(10);
  }
}
