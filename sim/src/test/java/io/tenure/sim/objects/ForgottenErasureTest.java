package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.backup.Restores;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An object is erased in b, and disks are then put back to before that, and kept. */
class ForgottenErasureTest {
  private static final String CLASS = "inventory";
  private static final List<String> ALL = List.of("a", "b", "c");

  private final Stage stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, ALL);

  @Test
  void theStateThatItsSenderStillCarriesIsNeitherShownNorBackedUp() {
    stage.put("a", CLASS, "ann", "sword");
    stage.run(2);
    stage.drop(ClusterRequest.KindCase.RECEIVED, (_, _) -> true);
    stage.drop(ClusterRequest.KindCase.COLLECT_FROM, (_, _) -> true);

    PuttingBack.undo(stage, List.of("b"), this::eraseAnn);
    PuttingBack.recover(stage, List.of("b"));
    stage.awaitHandover("b");

    Keeper.Backup backup =
        new Keeper(stage.group, () -> stage.group.hosts("c").getFirst(), Keeper.PATIENCE).backup();
    assertThat(backup.objects()).isEmpty();
    assertThat(backup.absences().get(new Keeper.Name(CLASS, "ann")).getLost()).isTrue();
    assertThat(
            stage.refusal(
                stage.group.node("c").objects().inspector().show(CLASS, "ann", true, false)))
        .isEqualTo(ErrorCode.LOST);
  }

  @Test
  void anArchivesListKeepsItOutThoughEveryKeeperOfItsMarkWasPutBack() {
    long erasedMs = putBackAllAfterTheErasure();
    List<Restores.Erasure> listed = List.of(new Restores.Erasure(CLASS, "ann", 0, erasedMs));

    for (String cluster : ALL) {
      stage.await(
          stage.group.persist(
              () ->
                  stage.group.node(cluster).objects().backupService().restores().remember(listed)));
      PuttingBack.keepOlder(stage, cluster);
    }

    assertThat(stage.shown("c", CLASS, "ann")).isEqualTo("LOST");
    assertThat(stage.shown("c", CLASS, "bob")).isEqualTo("shield");
  }

  @Test
  void oneDarkKeeperOfThreeDoesNotKeepTheDirectoryFromHearingTheList() {
    var listed = List.of(new Restores.Erasure(CLASS, "ann", 0, putBackAllAfterTheErasure()));
    Restores restores = stage.group.node("a").objects().backupService().restores();
    stage.darken("c");

    stage.await(restores.remember(listed));

    assertThat(stage.await(restores.lostMarks(CLASS, List.of("ann"), 0))).containsKey("ann");
  }

  @Test
  @ExpectedToFail(
      value = "erased-returns-with-keep-older: no disk and no archive knows of a game's erasure",
      withExceptions = AssertionError.class)
  void aGamesErasureOutlastsThePutBackOfEveryKeeperOfItsMark() {
    putBackAllAfterTheErasure();

    ALL.forEach(cluster -> PuttingBack.keepOlder(stage, cluster));

    assertThat(stage.shown("c", CLASS, "ann")).isNotEqualTo("sword");
  }

  private long putBackAllAfterTheErasure() {
    stage.put("b", CLASS, "ann", "sword");
    stage.put("b", CLASS, "bob", "shield");
    stage.run(5);
    long nowMs = stage.world.wallMillis();
    PuttingBack.undo(stage, this::eraseAnn);
    ALL.forEach(cluster -> PuttingBack.sayPutBack(stage, cluster));
    return nowMs;
  }

  private void eraseAnn() {
    Hold hold = stage.holdPastTheLibrary("b", CLASS, "ann");
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw("b", erasure).hasFailure()).isFalse();
  }
}
