package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An id is minted in cluster a, saved in a backup, and then erased by its owner. */
final class ErasedMintTest {
  private Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("a").getFirst(), Keeper.PATIENCE);
  private Keeper survivor =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @CsvSource({"inventory, a, a", "inventory, b, a", "inventory, a, b", "escrow, b, c"})
  void noRestoreBringsItBack(String className, String savedIn, String erasedIn) {
    Keeper.Backup beforeTheMint = keeper.backup();
    Holding minted = stage.await(stage.client("a").mint(className, ByteString.copyFromUtf8("me")));
    stage.await(stage.client("a").release(minted));
    var name = new Keeper.Name(className, minted.id());
    assertThat(stage.get(savedIn, className, name.id())).isEqualTo("me");
    Keeper.Backup backup = keeper.backup();
    Hold hold = stage.holdPastTheLibrary(erasedIn, className, name.id());
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw(erasedIn, erasure).hasDone()).isTrue();
    stage.run(100);

    if (!savedIn.equals("a")) {
      keeper.restore(beforeTheMint);
    }
    keeper.restore(backup);
    assertThat(keeper.backup().objects()).isEmpty();
    keeper.restore(backup, List.of(name));
    assertThat(keeper.backup().objects()).isEmpty();

    assertThat(stage.refusal(stage.client("c").activate(className, name.id(), Claim.FAIL)))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void norOnceItsClusterIsAbandoned() {
    stage.put("a", "inventory", "ann", "me");
    List<String> ids = List.of(mint(), "ann");
    Keeper.Backup backup = survivor.backup();
    ids.forEach(id -> erase(hold(id)));
    stage.run(100);
    abandon();
    // No keeper of the directory that was told is left either.
    for (String cluster : List.of("b", "c")) {
      for (int shard = 0; shard < 2; shard++) {
        stage.run(40);
        new Forgetting(stage).giveUp(cluster, Forgetting.DIRECTORY, shard);
      }
    }
    stage.run(40);

    survivor.restore(backup);

    assertThat(ids).map(id -> stage.shown("c", "inventory", id)).containsOnly("NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butTheNextObjectOfAnErasedNameIsRestored(boolean madeAfterTheLoss) {
    stage.put("a", "inventory", "ann", "me");
    Keeper.Backup earlier = survivor.backup();
    erase(hold("ann"));
    if (madeAfterTheLoss) {
      abandon();
    }
    SimClient game = stage.client(madeAfterTheLoss ? "b" : "a");
    Holding next =
        stage.await(game.activate("inventory", "ann", Claim.FAIL.orCreate().acceptingLoss()));
    stage.await(game.write(next, "another"));
    stage.await(game.release(next));
    Keeper.Backup backup = survivor.backup();
    if (!madeAfterTheLoss) {
      abandon();
    }

    survivor.restore(backup);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("another");
    survivor.restore(earlier);
    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("NOT_FOUND");
    stage.run(100);
    survivor.restore(backup);
    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("another");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIfItsNameWasUsedAgainBeforeTheDirectoryCouldBeTold(boolean erasedAgain) {
    stage.put("a", "inventory", "ann", "me");
    Keeper.Backup backup = survivor.backup();
    Hold hold = hold("ann");
    SimNetwork.Fault cut =
        stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> !from.equals(to));
    eraseUnheard(hold);
    stage.put("a", "inventory", "ann", "another");
    stage.run(20);
    cut.heal();
    stage.run(100);
    if (erasedAgain) {
      backup = survivor.backup();
      erase(hold("ann"));
    }
    abandon();

    survivor.restore(backup);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("NOT_FOUND");
  }

  @Test
  void norIfItsHostsRestartedBeforeTheDirectoryCouldBeTold() {
    String id = mint();
    Keeper.Backup backup = survivor.backup();
    Hold hold = hold(id);
    SimNetwork.Fault cut =
        stage.drop(ClusterRequest.KindCase.DIRECTORY, (from, to) -> !from.equals(to));
    eraseUnheard(hold);
    for (var host : stage.group.hosts("a")) {
      host.restart();
      stage.run(10);
    }
    stage.run(200);
    cut.heal();
    stage.run(40);
    abandon();

    survivor.restore(backup);

    assertThat(stage.shown("c", "inventory", id)).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20, 40, 60, 80, 120, 200, 400})
  void anErasureThatSucceedsOutlastsItsClusterWheneverThatIsCutOff(int afterMs) {
    String id = mint();
    Keeper.Backup backup = survivor.backup();
    Request.Builder erasure = erasure(hold(id));
    Async<Response> answer = stage.client("a").raw(stage.group.hosts("a").getFirst(), erasure);
    stage.world.runFor(Duration.ofMillis(afterMs));
    abandon();

    survivor.restore(backup);

    if (stage.await(answer).hasDone()) {
      assertThat(afterMs).isPositive();
      assertThat(stage.shown("c", "inventory", id)).isEqualTo("NOT_FOUND");
    } else {
      assertThat(afterMs).isLessThan(400);
      assertThat(answer.now().getFailure().getCode()).isEqualTo(ErrorCode.UNKNOWN);
    }
  }

  @Test
  void norByTheBackupOfAGroupWithAHigherEra() {
    String id = mint();
    Keeper.Backup own = survivor.backup();
    erase(hold(id));
    abandon();

    survivor.foreignThroughMs = stage.world.wallMillis();
    survivor.restore(
        new Keeper.Backup(
            own.name(), 9, own.objects(), own.homes(), own.absences(), own.lostIds()));

    assertThat(stage.shown("c", "inventory", id)).isEqualTo("NOT_FOUND");
  }

  @ParameterizedTest
  @CsvSource({"0, true, another", "9, true, another", "0, false, NOT_FOUND", "9, false, NOT_FOUND"})
  void theOperatorDecidesAboutANamesakeAndNotItsGroupsEra(int era, boolean revive, String shown) {
    stage.put("a", "inventory", "ann", "me");
    erase(hold("ann"));
    abandon();
    SimClient game = stage.client("b");
    Holding next =
        stage.await(game.activate("inventory", "ann", Claim.FAIL.orCreate().acceptingLoss()));
    stage.await(game.write(next, "another"));
    stage.await(game.release(next));
    Keeper.Backup own = survivor.backup();

    survivor.foreignThroughMs = revive ? stage.world.wallMillis() : 0;
    survivor.restore(
        new Keeper.Backup(
            own.name(), era, own.objects(), own.homes(), own.absences(), own.lostIds()));

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo(shown);
  }

  @Test
  void anErasureOfTheLastReleaseOutlastsItsClusterAnHourAfterTheUpgrade() {
    assertStaysErasedAfterAnUpgrade(3_700);
  }

  @Test
  void andSeventySecondsAfterIt() {
    assertStaysErasedAfterAnUpgrade(70);
  }

  private void assertStaysErasedAfterAnUpgrade(int seconds) {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_4)),
            List.of("a", "b", "c"));
    survivor = new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);
    stage.put("a", "inventory", "ann", "me");
    Keeper.Backup backup = survivor.backup();
    // That release told the directory of no erasure.
    SimNetwork.Fault untold = stage.drop(ClusterRequest.KindCase.DIRECTORY, (_, _) -> true);
    eraseUnheard(hold("ann"));
    stage.run(120);
    stage.group.hosts().forEach(Machine::kill);
    untold.heal();
    stage.group.hosts().forEach(host -> host.install(Release.CURRENT));
    stage.group.hosts().forEach(Machine::start);
    stage.run(seconds);
    abandon();

    survivor.restore(backup);

    assertThat(stage.shown("c", "inventory", "ann")).isEqualTo("NOT_FOUND");
  }

  private String mint() {
    Holding minted =
        stage.await(stage.client("a").mint("inventory", ByteString.copyFromUtf8("me")));
    stage.await(stage.client("a").release(minted));
    return minted.id();
  }

  private Hold hold(String id) {
    return stage.holdDeaf("a", "inventory", id);
  }

  private static Request.Builder erasure(Hold hold) {
    return Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
  }

  private void erase(Hold hold) {
    assertThat(stage.raw("a", erasure(hold)).hasDone()).isTrue();
  }

  /** The tombstone is made, and the directory cannot be told. */
  private void eraseUnheard(Hold hold) {
    assertThat(stage.raw("a", erasure(hold)).getFailure().getMessage()).contains("is deleted, but");
  }

  private void abandon() {
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
  }
}
