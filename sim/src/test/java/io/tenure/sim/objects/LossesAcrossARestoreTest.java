package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A trade takes {@code NOT_FOUND} to mean "called off", so a lost escrow must not come to say it.
 */
class LossesAcrossARestoreTest {
  private final Stage stage = Stage.of("a", "b", "c", "d");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Keeper.PATIENCE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMintedObjectThatWasLostBeforeTheBackupStaysLost(boolean claimedBefore) {
    String wentToD = mint("a", "c", "d");
    String beganInD = mint("d");
    abandonD();
    if (claimedBefore) {
      List.of(wentToD, beganInD).forEach(this::claim);
    }
    Keeper.Backup backup = keeper.backup();
    String since = mint("a", "c");

    restore(backup);

    assertThat(claim(wentToD)).isEqualTo(ErrorCode.LOST);
    assertThat(claim(beganInD)).isEqualTo(ErrorCode.LOST);
    assertThat(claim(since)).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void oneThatWasLostAfterTheBackupComesBackEverywhere() {
    String id = mint("a");
    Keeper.Backup backup = keeper.backup();
    List.of("c", "d").forEach(cluster -> stage.get(cluster, "inventory", id));
    abandonD();
    assertThat(claim(id)).isEqualTo(ErrorCode.LOST);

    restore(backup);

    for (String cluster : List.of("b", "c", "a")) {
      assertThat(stage.get(cluster, "inventory", id)).isEqualTo("agreed");
    }
  }

  @Test
  @ExpectedToFail(
      value = "backup-records-no-losses: a backup cannot tell a lost object from a deleted one",
      withExceptions = AssertionError.class)
  void oneThatWasStartedAgainAfterTheBackupIsLostOnceMore() {
    String id = mint("a", "d");
    abandonD();
    Keeper.Backup backup = keeper.backup();
    var client = stage.client("b");
    stage.await(
        client.release(stage.await(client.activate("inventory", id, Claim.FAIL.acceptingLoss()))));

    restore(backup);

    assertThat(claim(id)).isEqualTo(ErrorCode.LOST);
  }

  /** Mints in the first cluster, and takes the object through the others. */
  private String mint(String first, String... visited) {
    Holding held =
        stage.await(stage.client(first).mint("inventory", ByteString.copyFromUtf8("agreed")));
    stage.await(stage.client(first).release(held));
    List.of(visited).forEach(cluster -> stage.get(cluster, "inventory", held.id()));
    stage.run(2);
    return held.id();
  }

  private void abandonD() {
    stage.darken("d");
    stage.retire("b", "d", "b");
    stage.abandon("b", "d");
    stage.run(30);
  }

  private void restore(Keeper.Backup backup) {
    keeper.restore(backup);
    stage.run(2);
  }

  private ErrorCode claim(String id) {
    return stage.refusal(stage.client("c").activate("inventory", id, Claim.FAIL));
  }
}
