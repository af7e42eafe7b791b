package io.tenure.sim.objects;

import static io.tenure.sim.objects.PuttingBack.undo;
import static io.tenure.sim.objects.PuttingBack.withOldState;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.record.Epochs;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk of a group is put back, so only its operator knows. */
class PutBackUnnoticedTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aNameThatWasSavedSinceIsLostAndNotNew(int size) {
    Stage stage = putBackAndRecover(size, "inventory", List.of("q"));

    assertThat(stage.get("a", "inventory", "p")).isEqualTo("old");
    assertThat(stage.refusal(stage.client("a").activate("inventory", "q", Claim.FAIL)))
        .isEqualTo(ErrorCode.LOST);
  }

  @ParameterizedTest
  @CsvSource({"2, inventory", "3, inventory", "3, escrow"})
  void soIsEveryOtherWhicheverClusterIsAsked(int size, String className) {
    List<String> ids = IntStream.range(0, 8).mapToObj(n -> "new" + n).toList();
    Stage stage = putBackAndRecover(size, className, ids);

    assertThat(
            Stream.of("b", "a")
                .flatMap(asked -> ids.stream().map(id -> stage.shown(asked, className, id))))
        .containsOnly("LOST");
    assertThat(stage.get("b", className, "p")).isEqualTo("old");
  }

  /** Two worlds of one seed stand for the two histories, as no configuration may go back in one. */
  @ParameterizedTest
  @EnumSource(names = {"GATHER", "PUT_BACK"})
  void noEraThatWasBegunSinceIsUsedAgain(RecoveryOption undone) {
    Stage first = withOldState(List.of("a"), "inventory");
    first.await(first.group.node("a").controller().recover(List.of(), false, 20, undone));
    first.run(40);
    int forgotten = first.group.configurations().latest().getEra();
    Stage second = withOldState(List.of("a"), "inventory");
    Node node = second.group.node("a");
    assertThat(second.refusal(node.group().coldStart().requireEraKnown()))
        .isEqualTo(ErrorCode.CONFLICT);

    second.await(node.controller().recover(List.of(), false, forgotten, RecoveryOption.PUT_BACK));
    second.run(40);
    PuttingBack.keepOlder(second, "a");

    assertThat(Epochs.generationOf(second.hold("a", "inventory", "a").epoch()))
        .isGreaterThan(Epochs.generationOfEra(forgotten + 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOperatorIsAskedForTheEraUnlessAClusterThatWasNotPutBackKnowsIt(boolean both) {
    Stage stage = withOldState(List.of("a", "b"), "inventory");
    undo(
        stage,
        both ? List.of("a", "b") : List.of("a"),
        () -> {
          stage.put("a", "inventory", "a", "new");
          stage.run(5);
        });

    var check = stage.group.node("a").group().coldStart().requireEraKnown();
    stage.run(10);

    assertThat(check.succeeded()).isEqualTo(!both);
  }

  @Test
  void theUndoingOfAForgottenMintDeletesNoOther() {
    assertThat(mintsBesideAnUndoing(true)).containsOnly("sword");
  }

  @Test
  void aForgottenMintsIdIsNotMintedAgainAfterAWrongWord() {
    assertThat(mintsBesideAnUndoing(false)).containsOnly("sword");
  }

  /** Not every position in a log is a session's, so only some worlds have the id twice. */
  private static Stream<String> mintsBesideAnUndoing(boolean byTheRunbook) {
    return IntStream.rangeClosed(1, 10).mapToObj(seed -> mintBesideAnUndoing(seed, byTheRunbook));
  }

  /** What becomes of a mint by the first session whose id is no lower than the forgotten one's. */
  private static String mintBesideAnUndoing(int seed, boolean byTheRunbook) {
    var stage = new Stage(new World(seed), 3, SimGroup::skipComparingMaps, List.of("a"));
    var unanswered = new ArrayList<SimClient>();
    var forgotten = new AtomicLong();
    undo(
        stage,
        () -> {
          IntStream.range(0, 100).forEach(_ -> stage.await(stage.group.client("a").session()));
          SimClient game = stage.group.client("a");
          forgotten.set(stage.await(game.session()));
          SimNetwork.Fault deaf =
              stage.world.network().cutOneWay(stage.group.hosts(), List.of(game.machine()));
          var _ = game.mint("inventory");
          stage.run(1);
          game.machine().pause();
          deaf.heal();
          unanswered.add(game);
        });
    stage.run(30);
    if (byTheRunbook) {
      recover(stage, "a");
    } else {
      stage.group.declareCurrentIfAsked("a");
    }
    SimClient other = stage.group.client("a");
    while (stage.await(other.session()) < forgotten.get()) {
      other = stage.group.client("a");
    }
    Holding minted = stage.await(other.mint("inventory", ByteString.copyFromUtf8("sword")));
    stage.await(other.release(minted));

    unanswered.forEach(game -> game.machine().resume());
    stage.run(30);
    return stage.shown("a", "inventory", minted.id());
  }

  @Test
  void soIsOneThatWasSavedOverItsTombstone() {
    Stage stage = putBackAndRecover(1, "inventory", List.of("deleted"));

    assertThat(
            stage.refusal(
                stage.client("a").activate("inventory", "deleted", Claim.FAIL.orCreate())))
        .isEqualTo(ErrorCode.LOST);
  }

  @Test
  void theWordInOneClusterAloneLeavesNewNamesNew() {
    Stage stage = Stage.of("a", "b");

    recover(stage, "a");

    assertThat(stage.shown("b", "inventory", "q")).isEqualTo("NOT_FOUND");
  }

  private static Stage putBackAndRecover(int size, String className, List<String> savedSince) {
    List<String> clusters = List.of("a", "b", "c").subList(0, size);
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, clusters);
    stage.put("a", className, "p", "old");
    savedSince.stream()
        .filter(id -> id.startsWith("deleted"))
        .forEach(id -> stage.await(stage.client("a").delete(stage.hold("a", className, id))));
    stage.run(5);
    undo(stage, () -> savedSince.forEach(id -> stage.put("a", className, id, "sword")));

    PuttingBack.recover(stage, clusters);
    stage.run(90);
    return stage;
  }

  private static void recover(Stage stage, String cluster) {
    PuttingBack.recover(stage, List.of(cluster));
  }
}
