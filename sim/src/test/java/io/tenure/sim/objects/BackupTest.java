package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.backup.Backups;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Seats;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ControlFetched;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Muster;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.Keeper.Name;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups of a group that trades, and restores of them. {@code -Dbackup.seeds} runs more. */
class BackupTest {
  private static final List<String> CLUSTERS = List.of("use", "deu", "jpn");

  private final Stage stage = new Stage(CLUSTERS, "aus");
  private final Keeper keeper = keeper(stage, "use");

  static LongStream seeds() {
    long first = Long.getLong("backup.seed", 1);
    return LongStream.range(first, first + Long.getLong("backup.seeds", 4));
  }

  @Test
  void everyCutOfABusyGroupIsCausalAndHasEveryItem() {
    stage.group.hosts("jpn").forEach(host -> host.sendLate(Duration.ofMillis(60)));
    var couriers = new Couriers(stage, CLUSTERS, 1);
    for (int round = 0; round < 25; round++) {
      long began = stage.world.nowNanos();
      Backups.Taken cut = keeper.cut();
      Keeper.Backup backup = keeper.read(cut);
      assertThat(cut.pausedMs()).isBetween(100, 500);
      Couriers.assertAllItems(backup.objects());
      couriers.assertCausal(backup.objects(), began);
    }
  }

  /** With no grant between them, two saves fit in the time that a pause takes to spread. */
  @Test
  void noCutHasASaveWithoutTheOneThatWasAnsweredBeforeItElsewhere() {
    var owners = List.of(stage.client("use"), stage.client("jpn"));
    var held = new ArrayList<Holding>();
    for (var owner : owners) {
      held.add(stage.await(owner.activate("inventory", "p" + held.size(), Claim.FAIL.orCreate())));
      stage.await(owner.write(held.getLast(), "first"));
    }
    saveInTurn(owners, held, 0);
    for (int round = 0; round < 5; round++) {
      var objects = keeper.read(keeper.cut()).objects();
      long far = objects.get(new Name("inventory", "p1")).getVersion();
      assertThat(objects.get(new Name("inventory", "p0")).getVersion()).isBetween(far, far + 1);
    }
  }

  private static void saveInTurn(List<SimClient> owners, List<Holding> held, int turn) {
    owners
        .get(turn)
        .write(held.get(turn), "next")
        .whenDone(_ -> saveInTurn(owners, held, 1 - turn), _ -> {});
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void backupsAmidFaultsAndChangesAreWholeOrFailAndRestoreExactly(long seed) {
    var random = new Random(seed);
    var couriers = new Couriers(stage, CLUSTERS, seed);
    var backups = new ArrayList<Keeper.Backup>();
    keeper.meanwhile = () -> sometimesBreakSomething(random, 25);
    for (int round = 0; round < 4 || backups.isEmpty(); round++) {
      assertThat(round).as("tries at a backup").isLessThan(20);
      stage.world.runFor(Duration.ofMillis(random.nextInt(3_000)));
      if (random.nextInt(3) == 0) {
        addOrRetire();
      }
      long began = stage.world.nowNanos();
      Backups.Taken cut;
      try {
        cut = keeper.cut();
      } catch (Refusal failed) {
        assertThat(failed.code()).as(failed.reason()).isEqualTo(ErrorCode.CONFLICT);
        continue;
      }
      if (random.nextInt(3) == 0) {
        addOrRetire();
      }
      // Once the cut is made, none of these faults may fail the backup.
      Keeper.Backup backup = keeper.read(cut);
      Couriers.assertAllItems(backup.objects());
      couriers.assertCausal(backup.objects(), began);
      backups.add(backup);
    }
    // Sometimes long enough for the backup's escrows to be half or wholly forgotten.
    stage.run(random.nextInt(70));
    Keeper.Backup chosen = backups.get(random.nextInt(backups.size()));
    keeper.meanwhile = () -> {};
    long restore = keeper.close(chosen);
    couriers.stop();
    keeper.meanwhile = () -> sometimesBreakSomething(random, 15);
    chosen.objects().keySet().stream().limit(5).forEach(name -> keeper.put(restore, chosen, name));
    if (random.nextBoolean()) {
      addOrRetire();
    }
    // The couriers' last calls give up while the group is closed.
    stage.run(120);
    keeper.restore(chosen);
    keeper.meanwhile = () -> {};
    stage.run(20 + random.nextInt(60));

    assertRestored(chosen, couriers, random);
    assertThat(states(keeper.backup())).isEqualTo(states(chosen));
  }

  @Test
  void aBackupRestoresIntoAnotherGroupWithItsHomesAndVersions() {
    var couriers = new Couriers(stage, CLUSTERS, 1);
    stage.run(3);
    Keeper.Backup backup = keeper.backup();
    var elsewhere = new Stage(List.of("aus", "use", "deu", "jpn"));
    var other = keeper(elsewhere, "aus");

    other.restore(backup);

    Keeper.Backup again = other.backup();
    assertThat(states(again)).isEqualTo(states(backup));
    assertThat(again.homes()).isEqualTo(backup.homes());
    backup
        .objects()
        .forEach(
            (name, saved) -> {
              Holding holding = elsewhere.hold("deu", name.className(), name.id());
              assertThat(holding.contents().getState()).isEqualTo(saved.getState());
              assertThat(holding.contents().getVersion())
                  .isGreaterThanOrEqualTo(saved.getVersion());
              assertThat(holding.epoch()).isGreaterThan(couriers.epochs.getOrDefault(name, 0L));
            });
  }

  @Test
  void aRestoreOfSomeIdsLeavesTheOthersAsTheyAre() {
    stage.put("deu", "inventory", "ann", "sword");
    stage.put("deu", "inventory", "bob", "shield");
    Holding minted = stage.await(stage.client("use").mint("escrow"));
    stage.await(stage.client("use").write(minted, "offer"));
    stage.await(stage.client("use").release(minted));
    Keeper.Backup backup = keeper.backup();
    List.of("ann", "bob", "since", "also")
        .forEach(id -> stage.put("jpn", "inventory", id, "later"));
    stage.put("jpn", "escrow", minted.id(), "later");
    var escrow = new Keeper.Name("escrow", minted.id());
    var ann = new Keeper.Name("inventory", "ann");

    keeper.restore(backup, List.of(ann, escrow, new Keeper.Name("inventory", "since")));

    assertThat(states(keeper.backup()))
        .containsOnly(
            Map.entry(ann, "sword"),
            Map.entry(escrow, "offer"),
            Map.entry(new Keeper.Name("inventory", "bob"), "later"),
            Map.entry(new Keeper.Name("inventory", "also"), "later"));
    assertThat(stage.get("jpn", "escrow", minted.id())).isEqualTo("offer");
    assertThat(stage.get("use", "inventory", "bob")).isEqualTo("later");
  }

  @Test
  void anUnfinishedRestoreIsNotReplacedUnawares() {
    Keeper.Backup first = keeper.backup();
    Keeper.Backup second = keeper.backup();
    keeper.close(first);
    assertThatThrownBy(() -> keeper.close(second)).hasMessageContaining("has begun meanwhile");
  }

  @Test
  void noGameServerIsServedUntilTheRestoreIsWhole() {
    stage.put("deu", "inventory", "ann", "sword");
    stage.put("deu", "inventory", "bob", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("deu", "inventory", "ann", "wiped");
    Hold owner = stage.holdDeaf("deu", "inventory", "bob");

    long restore = keeper.close(backup);
    keeper.put(restore, backup, new Keeper.Name("inventory", "ann"));
    stage.group.hosts("deu").forEach(Machine::restart);
    stage.run(30);

    assertThat(stage.refusal(stage.client("deu").activate("inventory", "ann", Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    keeper.restore(backup);
    assertThat(stage.raw("deu", Stage.write(owner, 2, "late")).getFailure().getCode())
        .isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(stage.get("deu", "inventory", "ann")).isEqualTo("sword");
    assertThat(stage.get("jpn", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  void anObjectCaughtBetweenClustersIsSavedOnceAndRestoredOrDeleted() {
    stage.put("deu", "inventory", "ann", "sword");
    SimNetwork.Fault lost = loseArrivals();
    strand("ann");
    Keeper.Backup backup = keeper.backup();
    assertThat(states(backup).values()).containsExactly("sword");
    stage.put("deu", "inventory", "since", "bow");
    strand("since");

    keeper.restore(backup);
    lost.heal();
    stage.run(90);

    assertThat(states(keeper.backup())).isEqualTo(states(backup));
    assertThat(stage.get("use", "inventory", "ann")).isEqualTo("sword");
    assertThat(stage.refusal(stage.client("jpn").activate("inventory", "since", Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void aRestoreBringsBackWhatWasLostWithAClusterAndFindsWhatHadLeftIt() {
    stage.put("jpn", "inventory", "lost", "sword");
    stage.put("jpn", "inventory", "left", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("deu", "inventory", "left", "wiped");
    stage.darken("jpn");
    stage.retire("use", "jpn", "use");
    stage.abandon("use", "jpn");

    keeper.restore(backup);

    assertThat(stage.get("deu", "inventory", "lost")).isEqualTo("sword");
    assertThat(stage.get("deu", "inventory", "left")).isEqualTo("shield");
    assertThat(states(keeper.backup())).isEqualTo(states(backup));
  }

  @Test
  void aHostThatOpensLateEndsNoNewSession() {
    stage.put("deu", "inventory", "ann", "sword");
    Keeper.Backup backup = keeper.backup();
    Machine<Node> late =
        stage.group.hosts("deu").stream()
            .filter(host -> !host.get().controller().leading())
            .findFirst()
            .orElseThrow();
    keeper.close(backup);
    stage
        .world
        .network()
        .drop(
            flight ->
                flight.to().equals(late)
                    && flight.from().get() instanceof Node
                    && late.get().group().configuration().getRestore().getLoaded());
    keeper.restore(backup);
    stage.run(1);
    assertThat(late.get().group().configuration().hasRestore()).isTrue();

    long session = stage.await(stage.client("deu").session());
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    assertThat(stage.await(stage.client("deu").raw(late, renew)).getFailure().getCode())
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aHostThatHasYetToLearnOfItsShardsMakesNoEmptyBackup() {
    stage.put("use", "inventory", "p", "sword");
    stage.group.addHost("use", Map.of("rack", "r1")).start();
    stage.run(30);
    Machine<Node> late =
        stage.group.hosts("use").stream()
            .filter(host -> !host.get().roster().voters().contains(host.name()))
            .findFirst()
            .orElseThrow();
    SimNetwork.Fault noLog =
        stage.world.network().drop(flight -> flight.to() == late && isCatchingUp(flight.body()));
    late.restart();
    stage.world.after(Duration.ofSeconds(5), noLog::heal);

    assertThat(new Keeper(stage.group, () -> late, Keeper.PATIENCE).backup().objects())
        .containsKey(new Keeper.Name("inventory", "p"));
  }

  private static boolean isCatchingUp(Message body) {
    return body instanceof ControlFetched;
  }

  @Test
  void aClusterThatHasOnlyJustGoneDarkIsNamed() {
    stage.darken("jpn");
    assertThatThrownBy(keeper::cut).hasMessageContaining("cluster jpn");
  }

  @Test
  void aDarkClusterIsNamed() {
    stage.darken("jpn");
    stage.run(30);
    long began = stage.world.nowNanos();
    assertThatThrownBy(keeper::cut).hasMessageContaining("cluster jpn is dark");
    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void aCutThatOutlastsItsPauseFailsAndTheGameGoesOn() {
    Holding holding = stage.hold("use", "inventory", "ann");
    SimNetwork.Fault late =
        stage
            .world
            .network()
            .hold(
                flight ->
                    flight.body() instanceof Muster muster
                        && muster.getStep() == Muster.Step.MARK
                        && flight.to().cluster().equals("jpn"));
    stage.world.after(Duration.ofMillis(700), late::heal);
    assertThatThrownBy(keeper::cut).hasMessageContaining("half second");
    assertThat(stage.await(stage.client("use").write(holding, "sword")).getVersion()).isEqualTo(1);
  }

  @Test
  void aCutThatMeetsAChangeOfPrimaryIsMadeAgain() {
    stage.put("use", "inventory", "ann", "sword");
    Machine<Node> primary = stage.group.hosts("jpn").getLast();
    SimNetwork.Fault[] trap = new SimNetwork.Fault[1];
    trap[0] =
        stage
            .world
            .network()
            .drop(
                flight -> {
                  if (flight.body() instanceof Muster muster
                      && muster.getStep() == Muster.Step.MARK) {
                    stage.world.after(Duration.ZERO, trap[0]::heal);
                    stage.world.after(Duration.ZERO, primary::restart);
                  }
                  return false;
                });

    assertThat(keeper.backup().objects()).hasSize(1);
    assertThat(stage.world.probe("backup_cut_made_again")).isPositive();
  }

  @Test
  void aSlowClusterIsWaitedForWithoutAPause() {
    List<Machine<Node>> slow = stage.group.hosts("jpn");
    slow.forEach(host -> host.sendLate(Duration.ofMillis(200)));
    stage.world.after(
        Duration.ofSeconds(4), () -> slow.forEach(host -> host.sendLate(Duration.ZERO)));
    assertThat(keeper.cut().pausedMs()).isLessThan(500);
  }

  @Test
  void onlyWritesWaitForThePause() {
    stage.put("use", "inventory", "free", "sword");
    SimClient client = stage.client("use");
    Holding held = stage.hold("use", "inventory", "held");
    var written = new Async<Written>();
    var visited = new Async<Boolean>();
    stage.group.hosts("jpn").forEach(host -> host.sendLate(Duration.ofMillis(60)));
    stage
        .world
        .network()
        .drop(
            flight -> {
              if (flight.body() instanceof Muster muster
                  && muster.getStep() == Muster.Step.MARK
                  && !muster.getPassedOn()
                  && flight.to().cluster().equals("jpn")) {
                stage.world.after(
                    Duration.ofMillis(10),
                    () -> {
                      client.write(held, "bow").forwardTo(written);
                      client
                          .activate("inventory", "free", Claim.FAIL)
                          .then(client::release)
                          .map(_ -> !written.isDone())
                          .forwardTo(visited);
                    });
              }
              return false;
            });
    keeper.cut();
    assertThat(stage.await(visited)).as("a visit ended while a write waited").isTrue();
    assertThat(stage.await(written).getVersion()).isEqualTo(1);
  }

  @Test
  void aBackupOutlastsItsPrimariesAndALostHostAndThenLeavesNothingBehind() {
    var couriers = new Couriers(stage, CLUSTERS, 1);
    long began = stage.world.nowNanos();
    Backups.Taken cut = keeper.cut();
    stage.run(3);
    stage.group.hosts("deu").forEach(Machine::restart);
    stage.group.hosts("jpn").getFirst().kill();
    // Long enough for new primaries to sweep, and for deleted escrows to be forgotten.
    stage.run(100);
    Keeper.Backup backup = keeper.read(cut);

    assertThat(stage.world.probe("backup_cut_inherited")).isPositive();
    Couriers.assertAllItems(backup.objects());
    couriers.assertCausal(backup.objects(), began);
    stage.run(60);
    assertThat(stage.records("deu")).noneMatch(key -> key.kind() == Key.Kind.BEFORE_IMAGE);
  }

  @Test
  void aCutInTheMidstOfAHandoverHasEachObjectOnceAndAsItWasLast() {
    List.of("left", "written", "deleted", "moved")
        .forEach(id -> stage.put("jpn", "inventory", id, "old"));
    stage.drop(ClusterRequest.KindCase.ADOPT, (_, _) -> true);
    stage.retire("use", "jpn", "deu");
    stage.put("deu", "inventory", "written", "new");
    stage.await(stage.client("deu").delete(stage.hold("deu", "inventory", "deleted")));
    stage.put("use", "inventory", "moved", "new");

    Backups.Taken cut = keeper.cut();
    stage.put("deu", "inventory", "left", "after the cut");
    Keeper.Backup backup = keeper.read(cut);

    assertThat(backup.homes()).containsEntry(new Keeper.Name("inventory", "left"), "jpn");
    assertThat(states(backup))
        .containsOnly(
            Map.entry(new Keeper.Name("inventory", "left"), "old"),
            Map.entry(new Keeper.Name("inventory", "written"), "new"),
            Map.entry(new Keeper.Name("inventory", "moved"), "new"));
  }

  @Test
  void anObjectThatIsForgottenWhileItsShardIsReadIsStillSaved() {
    SimClient client = stage.client("use");
    var escrows = new ArrayList<Holding>();
    for (int i = 0; i < 40; i++) {
      escrows.add(stage.await(client.mint("escrow")));
      stage.await(client.write(escrows.getLast(), "sword".repeat(20_000)));
    }
    Backups.Taken cut = keeper.cut();
    // A shard has several pages. Its scan begins with the first, and will not meet later images.
    keeper.afterFirstPage =
        (source, className) -> {
          if (source.cluster().equals("use") && className.equals("escrow") && !escrows.isEmpty()) {
            escrows.forEach(escrow -> stage.await(client.delete(escrow)));
            escrows.clear();
            stage.run(100);
          }
        };
    assertThat(keeper.read(cut).objects()).hasSize(40);
  }

  @Test
  void strandedObjectsAreNamedAtOnce() {
    stage.put("jpn", "inventory", "ann", "sword");
    stage.darken("jpn");
    stage.retire("use", "jpn", "use");
    stage.run(30);
    long began = stage.world.nowNanos();
    assertThatThrownBy(keeper::cut).hasMessageContaining("stranded in cluster jpn");
    assertThat(Duration.ofNanos(stage.world.nowNanos() - began)).isLessThan(Duration.ofSeconds(1));
  }

  private static Keeper keeper(Stage stage, String cluster) {
    return new Keeper(
        stage.group,
        () ->
            stage.group.hosts(cluster).stream().filter(Machine::running).findFirst().orElseThrow(),
        Keeper.PATIENCE);
  }

  private SimNetwork.Fault loseArrivals() {
    return stage
        .world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterAnswer answer
                    && answer.getHead().getCarrying() == Head.Kind.HELD
                    && flight.to().cluster().equals("jpn"));
  }

  private void strand(String id) {
    stage.refusal(stage.client("jpn").activate("inventory", id, Claim.FAIL));
  }

  private void assertRestored(Keeper.Backup backup, Couriers couriers, Random random) {
    couriers.epochs.forEach(
        (name, epoch) -> {
          SimClient client = stage.client(CLUSTERS.get(random.nextInt(CLUSTERS.size())));
          Async<Holding> claim = client.activate(name.className(), name.id(), Claim.FAIL);
          SavedObject saved = backup.objects().get(name);
          if (saved == null) {
            assertThatThrownBy(() -> stage.await(claim))
                .as("%s", name)
                .hasMessage("there is no such object");
            return;
          }
          Holding holding = stage.await(claim);
          assertThat(holding.contents().getState()).as("%s", name).isEqualTo(saved.getState());
          assertThat(holding.epoch()).isGreaterThan(epoch);
          assertThat(holding.contents().getVersion()).isGreaterThan(couriers.versions.get(name));
          stage.await(client.release(holding));
        });
  }

  private void addOrRetire() {
    List<String> joined = Seats.names(Seats.joined(stage.group.configurations().latest()));
    stage.group.change(
        "use",
        joined.contains("aus")
            ? new ConfigChange.Retire(List.of("aus"), true, null)
            : new ConfigChange.Add(List.of("aus")));
    if (!joined.contains("aus")) {
      // A visit moves the player there, so that retiring has something to hand over.
      stage.run(5);
      SimClient visitor = stage.client("aus");
      visitor.activate("inventory", "player0", Claim.WAIT).then(visitor::release);
    }
  }

  private void sometimesBreakSomething(Random random, int oneIn) {
    if (random.nextInt(oneIn) != 0) {
      return;
    }
    List<Machine<Node>> hosts = stage.group.hosts();
    Machine<Node> host = hosts.get(random.nextInt(hosts.size()));
    if (random.nextBoolean()) {
      host.restart();
    } else {
      SimNetwork.Fault cut =
          stage.group.isolate(
              random.nextBoolean() ? List.of(host) : stage.group.site(host.cluster()));
      stage.world.after(Duration.ofMillis(random.nextInt(4_000)), cut::heal);
    }
    stage.world.runFor(Duration.ofMillis(random.nextInt(300)));
  }

  private static Map<Keeper.Name, String> states(Keeper.Backup backup) {
    var states = new HashMap<Keeper.Name, String>();
    backup.objects().forEach((name, saved) -> states.put(name, saved.getState().toStringUtf8()));
    return states;
  }
}
