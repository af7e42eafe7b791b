package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Holding;
import io.tenure.core.record.Key;
import io.tenure.core.record.ServedShard;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ShardMark;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.Keeper;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Giving up a damaged record casts no doubt on other ids that have no record, in any group. */
class ForgottenBesideARuinTest {
  private static final ByteString COINS = ByteString.copyFromUtf8("coins");

  private Stage stage = Stage.of("a");

  @Test
  void aDeletedMintedIdIsNotFoundAndTheDamagedOneIsLost() {
    List<String> forgotten = mintAndForget();

    String damaged = mintAndGiveUp();

    assertThatOnlyOneIsLost(stage, damaged, forgotten);
  }

  @Test
  void soTheyAreForAClaimFromAnotherCluster() {
    stage = Stage.of("a", "b", "c", "d");
    List<String> forgotten = mintAndForget();

    String damaged = mintAndGiveUp();

    assertThat(forgotten).map(id -> stage.shown("b", "inventory", id)).containsOnly("NOT_FOUND");
    assertThat(stage.shown("b", "inventory", damaged)).isEqualTo("LOST");
  }

  @Test
  void soTheyAreInAnotherGroupAndInThatOnesBackup() {
    List<String> forgotten = mintAndForget();
    String damaged = mintAndGiveUp();

    Stage second = restoredElsewhere(stage, 2);
    Stage third = restoredElsewhere(second, 3);

    assertThatOnlyOneIsLost(second, damaged, forgotten);
    assertThatOnlyOneIsLost(third, damaged, forgotten);
  }

  @Test
  void aNewNameIsNotFoundThoughTheDirectoryWasLostToo() {
    List<String> names =
        IntStream.range(0, 7)
            .mapToObj(n -> Forgetting.idIn(Forgetting.INVENTORY, 0, "p" + n + "-"))
            .toList();
    String damaged = names.getFirst();
    List<String> unused = names.subList(1, names.size());
    stage.put("a", "inventory", damaged, "sword");
    giveUp(damaged);
    new Forgetting(stage).giveUp("a", Forgetting.DIRECTORY, 0);
    stage.awaitHandover("a");

    assertThatOnlyOneIsLost(restoredElsewhere(stage, 2), damaged, unused);
    assertThatOnlyOneIsLost(stage, damaged, unused);
  }

  @Test
  void norDoesGivingUpTheMarkOfASeatThatHadNoHeir() {
    assertThatNoneIsLostWithTheMark(mintAndForget());
  }

  @Test
  void norThatOfOneThatWasInherited() {
    List<String> forgotten = mintAndForget();
    mintAndGiveUp();
    assertThatNoneIsLostWithTheMark(forgotten);
  }

  @Test
  void ofAProtectedClassItTakesBothARecordAndItsCopy() {
    stage = Stage.of("a", "b", "c");
    List<String> ids =
        Stream.generate(() -> stage.await(stage.client("a").mint("escrow", COINS)))
            .filter(minted -> Ids.shard(Ids.hash(minted.id()), 2) == 0)
            .limit(2)
            .map(Holding::id)
            .toList();
    stage.killClient("a");
    var forgetting = new Forgetting(stage);
    forgetting.ruin("a", ids);
    List.of("b", "c").forEach(each -> forgetting.ruin(each, Key.Kind.COPY, ids.subList(0, 1)));
    var stalled = forgetting.stallSweeps();
    List.of("a", "b", "c").forEach(forgetting::giveUpRuins);
    stalled.heal();
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    stage.await(stage.client("a").delete(stage.hold("a", "escrow", ids.getLast())));
    stage.run(100);

    for (Stage each : List.of(stage, restoredElsewhere(stage, 2))) {
      assertThat(ids).map(id -> each.shown("a", "escrow", id)).containsExactly("LOST", "NOT_FOUND");
    }
  }

  private void assertThatNoneIsLostWithTheMark(List<String> forgotten) {
    ByteString key = ServedShard.seatMark(1).bytes();
    ByteString mark =
        ShardMark.newBuilder().setForgottenRequest(0x123456789abcL).build().toByteString();
    var forgetting = new Forgetting(stage);
    var shard = new ShardId(Forgetting.INVENTORY, 0);
    stage.await(forgetting.primary("a", shard).commit(new Change.Mark(key, mark)));
    stage.run(2);
    stage.group.hosts("a").forEach(host -> host.disk().corrupt(mark));
    stage.run(90);

    forgetting.giveUpRuins("a");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    for (Stage each : List.of(stage, restoredElsewhere(stage, 2))) {
      assertThat(forgotten).map(id -> each.shown("a", "inventory", id)).containsOnly("NOT_FOUND");
    }
  }

  private List<String> mintAndForget() {
    List<Holding> minted = Stream.generate(this::mint).limit(20).toList();
    minted.forEach(each -> stage.await(stage.client("a").delete(each)));
    stage.run(100);
    assertThat(stage.records("a")).as("forgotten").isEmpty();
    assertThat(minted).map(each -> Ids.shard(Ids.hash(each.id()), 2)).contains(0, 1);
    return minted.stream().map(Holding::id).toList();
  }

  private String mintAndGiveUp() {
    Holding minted = mint();
    stage.await(stage.client("a").release(minted));
    giveUp(minted.id());
    return minted.id();
  }

  private Holding mint() {
    return stage.await(stage.client("a").mint("inventory", COINS));
  }

  private void giveUp(String id) {
    var forgetting = new Forgetting(stage);
    forgetting.ruin("a", List.of(id));
    forgetting.giveUpRuins("a");
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
  }

  private static Stage restoredElsewhere(Stage from, int seed) {
    var other = new Stage(new World(seed), 3, List.of("a"));
    keeper(other).restore(keeper(from).backup());
    other.run(2);
    return other;
  }

  private static Keeper keeper(Stage stage) {
    return new Keeper(stage.group, () -> stage.group.hosts("a").getFirst(), Keeper.PATIENCE);
  }

  private static void assertThatOnlyOneIsLost(Stage stage, String damaged, List<String> others) {
    assertThat(others).map(id -> stage.shown("a", "inventory", id)).containsOnly("NOT_FOUND");
    assertThat(stage.shown("a", "inventory", damaged)).isEqualTo("LOST");
  }
}
