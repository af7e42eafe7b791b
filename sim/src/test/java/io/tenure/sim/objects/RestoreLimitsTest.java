package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tenure.client.Claim;
import io.tenure.sim.group.Keeper;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores that cannot make the group whole. */
class RestoreLimitsTest {
  private final Stage stage = Stage.of("a", "b");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Duration.ofSeconds(40));

  @Test
  void oneThatCouldNotSaveLeavesTheGroupOpen() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("b", "inventory", "bob", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("b", "inventory", "bob", "ruined");
    var rack = stage.group.hosts("a").getLast();
    rack.kill();
    stage.run(10);

    assertThatThrownBy(() -> keeper.restore(backup)).hasMessageContaining("waiting to save");

    assertThat(stage.group.configurations().latest().hasRestore()).isFalse();
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("ruined");

    rack.start();
    keeper.restore(backup);
    stage.run(2);
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  @ExpectedToFail(
      value = "rack-lost-in-a-restore: every cluster stays closed until the rack is back",
      withExceptions = AssertionError.class)
  void aRackThatIsLostAfterTheClosingLeavesTheOtherClustersOpen() {
    loseARackAfterTheClosing();

    var claim = stage.group.client("b").activate("inventory", "bob", Claim.FAIL);

    assertThat(catchThrowable(() -> stage.await(claim))).isNull();
  }

  @Test
  void theRestoreEndsOnceThatRackIsBack() {
    Keeper.Backup backup = loseARackAfterTheClosing();

    stage.group.hosts("a").getLast().start();
    keeper.restore(backup);
    stage.run(2);

    assertThat(stage.get("a", "inventory", "ann")).isEqualTo("sword");
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  @ExpectedToFail(
      value = "partial-restore-duplicates: an item that was traded since is with both players",
      withExceptions = AssertionError.class)
  void aPartialOneDuplicatesNoItem() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("a", "inventory", "bob", "nothing");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", "inventory", "ann", "nothing");
    stage.put("a", "inventory", "bob", "sword");

    keeper.restore(backup, List.of(new Keeper.Name("inventory", "ann")));
    stage.run(2);

    assertThat(List.of("ann", "bob"))
        .map(id -> stage.get("a", "inventory", id))
        .containsOnlyOnce("sword");
  }

  /** The operator goes on with the restore for as long as the rack lets it. */
  private Keeper.Backup loseARackAfterTheClosing() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("b", "inventory", "bob", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", "inventory", "ann", "ruined");
    keeper.close(backup);
    stage.group.hosts("a").getLast().kill();
    var _ = catchThrowable(() -> keeper.restore(backup));
    stage.run(60);
    return backup;
  }
}
