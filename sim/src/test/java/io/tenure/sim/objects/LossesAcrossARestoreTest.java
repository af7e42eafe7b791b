package io.tenure.sim.objects;

import static java.util.stream.Collectors.partitioningBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A trade takes {@code NOT_FOUND} to mean "called off", so a lost escrow must not come to say it.
 */
class LossesAcrossARestoreTest {
  private static final Claim CREATE = Claim.FAIL.orCreate();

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatLeftTheLostClusterInTimeAndWasDeletedStaysDeleted(boolean inPart) {
    List<String> ids =
        List.of(mint("a", "d", "c"), mint("c", "d", "a"), mint("d", "a"), mint("d", "c"));
    abandonD();
    ids.forEach(this::delete);
    Keeper.Backup backup = keeper.backup();

    if (inPart) {
      keeper.restore(backup, ids.stream().map(id -> new Keeper.Name("inventory", id)).toList());
      stage.run(2);
    } else {
      restore(backup);
    }

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.NOT_FOUND);
  }

  @Test
  void oneThatWasMintedSinceAndOutlivedItsFirstHomeIsGone() {
    Keeper.Backup backup = keeper.backup();
    List<String> ids = List.of(mint("d", "a"), mint("a", "d", "c"), mint("c", "d", "a"));
    abandonD();

    restore(backup);

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatWasStartedAgainAfterTheBackupIsLostOnceMore(boolean deletedAgain) {
    List<String> ids = loseOneOfEachKind();
    Keeper.Backup backup = keeper.backup();
    ids.forEach(id -> startAgain(stage, id));
    if (deletedAgain) {
      ids.forEach(this::delete);
    }

    restore(backup);

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.LOST);
  }

  @Test
  void oneThatWasStartedAgainAndDeletedBeforeTheBackupStaysDeleted() {
    List<String> ids = loseOneOfEachKind();
    ids.forEach(id -> startAgain(stage, id));
    ids.forEach(this::delete);

    restore(keeper.backup());

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.NOT_FOUND);
  }

  @Test
  void whatWasLostIsLostInAnotherGroupAndInThatOnesBackups() {
    String alive = mint("d", "a");
    String deleted = mint("d", "a");
    String elsewhere = mint("a");
    List<String> lost = loseOneOfEachKind();
    List.of(deleted, elsewhere).forEach(this::delete);
    Keeper.Backup backup = keeper.backup();

    for (int seed : List.of(2, 3)) {
      Stage other = anotherGroup(seed);
      var its = new Keeper(other.group, () -> other.group.hosts("b").getFirst(), Keeper.PATIENCE);
      its.restore(backup);
      other.run(2);
      backup = its.backup();

      assertThat(other.get("c", "inventory", alive)).isEqualTo("agreed");
      assertThat(List.of(deleted, elsewhere, "new"))
          .map(id -> claim(other, id))
          .containsOnly(ErrorCode.NOT_FOUND);
      for (String id : lost) {
        assertThat(claim(other, id)).as(id).isEqualTo(ErrorCode.LOST);
        assertThat(other.refusal(other.client("a").activate("inventory", id, CREATE)))
            .isEqualTo(ErrorCode.LOST);
        startAgain(other, id);
      }
    }
  }

  @Test
  void onlyTheIdsOfAShardThatWasGivenUpAreLostInAnotherGroup() {
    List<String> ids = Stream.generate(() -> mint("a")).limit(12).toList();
    var inLostShard = ids.stream().collect(partitioningBy(id -> Ids.shard(Ids.hash(id), 2) == 1));
    inLostShard.get(false).forEach(this::delete);
    stage.run(90);
    new Forgetting(stage).giveUp("a", Forgetting.INVENTORY, 1);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    Stage other = anotherGroup(2);

    new Keeper(other.group, () -> other.group.hosts("b").getFirst(), Keeper.PATIENCE)
        .restore(keeper.backup());
    other.run(2);

    assertThat(inLostShard.get(true)).map(id -> claim(other, id)).containsOnly(ErrorCode.LOST);
    assertThat(inLostShard.get(false))
        .map(id -> claim(other, id))
        .containsOnly(ErrorCode.NOT_FOUND);
  }

  @Test
  void aNameThatLeftNoTraceIsLostInAnotherGroup() {
    var lone = Stage.of("a");
    var forgetting = new Forgetting(lone);
    String id = Forgetting.idIn(Forgetting.INVENTORY, 0, "p");
    lone.put("a", "inventory", id, "sword");
    forgetting.giveUp("a", Forgetting.DIRECTORY, 0);
    forgetting.giveUp("a", Forgetting.INVENTORY, 0);
    lone.run(Forgetting.OWNERS_STOP_SECONDS);
    Keeper.Backup backup =
        new Keeper(lone.group, () -> lone.group.hosts("a").getFirst(), Keeper.PATIENCE).backup();
    Stage other = anotherGroup(2);

    new Keeper(other.group, () -> other.group.hosts("b").getFirst(), Keeper.PATIENCE)
        .restore(backup);
    other.run(2);

    assertThat(claim(other, id)).isEqualTo(ErrorCode.LOST);
  }

  @Test
  void undoingARestoreUndoesItsLosses() {
    stage.put("d", "inventory", "p", "sword");
    abandonD();
    Keeper.Backup monday = keeper.backup();
    startAgain(stage, "p");
    delete("p");
    Keeper.Backup tuesday = keeper.backup();

    restore(monday);
    restore(tuesday);

    assertThat(claim("p")).isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void everyNameIsAnsweredInAnotherGroupAsInItsOwnUntilThatIsUndone() {
    var lone = Stage.of("a");
    var forgetting = new Forgetting(lone);
    List<String> ids = IntStream.range(0, 48).mapToObj(i -> "p" + i).toList();
    ids.subList(0, 12).forEach(id -> lone.put("a", "inventory", id, "sword"));
    forgetting.giveUp("a", Forgetting.DIRECTORY, 0);
    forgetting.giveUp("a", Forgetting.INVENTORY, 1);
    lone.run(Forgetting.OWNERS_STOP_SECONDS);
    var client = lone.client("a");
    for (String id : ids.subList(12, 24)) {
      lone.await(
          client.delete(lone.await(client.activate("inventory", id, CREATE.acceptingLoss()))));
    }
    Keeper.Backup backup =
        new Keeper(lone.group, () -> lone.group.hosts("a").getFirst(), Keeper.PATIENCE).backup();
    List<String> absent =
        ids.stream()
            .filter(id -> !backup.objects().containsKey(new Keeper.Name("inventory", id)))
            .toList();
    List<ErrorCode> atHome =
        absent.stream()
            .map(id -> lone.refusal(client.activate("inventory", id, Claim.FAIL)))
            .toList();
    assertThat(atHome).contains(ErrorCode.LOST, ErrorCode.NOT_FOUND);
    Keeper.Backup before = keeper.backup();

    restore(backup);
    restore(keeper.backup());

    assertThat(absent).map(this::claim).isEqualTo(atHome);
    for (int i = 0; i < 12; i++) {
      assertThat(stage.get("c", "inventory", mint("a"))).isEqualTo("agreed");
    }

    restore(before);

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.NOT_FOUND);
  }

  @Test
  void undoingARestoreUndoesItsLossesOfEveryKind() {
    List<String> ids = loseOneOfEachKind();
    Keeper.Backup monday = keeper.backup();
    ids.forEach(id -> startAgain(stage, id));
    ids.forEach(this::delete);
    Keeper.Backup tuesday = keeper.backup();

    restore(monday);
    assertThat(ids).map(this::claim).containsOnly(ErrorCode.LOST);
    restore(tuesday);

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.NOT_FOUND);
  }

  @Test
  void aBackupThatCannotTellLossesLeavesThem() {
    List<String> ids = loseOneOfEachKind();
    Keeper.Backup full = keeper.backup();

    restore(
        new Keeper.Backup(full.name(), full.era(), full.objects(), full.homes(), Map.of(), null));

    assertThat(ids).map(this::claim).containsOnly(ErrorCode.LOST);
  }

  private static Stage anotherGroup(int seed) {
    return new Stage(new World(seed), 3, List.of("a", "b", "c"));
  }

  /** Minted ids and names, of which a pointer, a tombstone or no record at all is left. */
  private List<String> loseOneOfEachKind() {
    stage.put("d", "inventory", "stayed", "sword");
    stage.put("d", "inventory", "asked for", "sword");
    stage.put("a", "inventory", "came", "sword");
    stage.get("d", "inventory", "came");
    List<String> ids = List.of(mint("a", "d"), mint("d"), "stayed", "asked for", "came");
    abandonD();
    assertThat(claim("asked for")).isEqualTo(ErrorCode.LOST);
    return ids;
  }

  private static void startAgain(Stage stage, String id) {
    var client = stage.client("b");
    stage.await(
        client.release(stage.await(client.activate("inventory", id, Claim.FAIL.acceptingLoss()))));
  }

  private void delete(String id) {
    var client = stage.client("c");
    stage.await(client.delete(stage.await(client.activate("inventory", id, Claim.FAIL))));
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
    return claim(stage, id);
  }

  private static ErrorCode claim(Stage stage, String id) {
    return stage.refusal(stage.client("c").activate("inventory", id, Claim.FAIL));
  }
}
