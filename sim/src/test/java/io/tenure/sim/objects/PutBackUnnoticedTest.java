package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.Node;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.record.Epochs;
import io.tenure.core.wire.Rebuild;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void protectedObjectsAreKeptIfTheirStandbysWerePutBackToo(int size) {
    List<String> clusters = List.of("a", "b", "c", "d", "e").subList(0, size);
    Stage stage = withOldState(clusters, "escrow");
    undo(stage, () -> stage.put("a", "escrow", "since", "sword"));

    recover(stage, clusters);

    stage.awaitHandover("a");
    assertThat(clusters).map(id -> stage.shown("b", "escrow", id)).containsOnly("old");
    assertThat(stage.shown("b", "escrow", "since")).isEqualTo("LOST");
  }

  @Test
  void butNotBesideAStandbyThatOnlyAwaitsAWord() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);

    recover(stage, "a");

    Rebuild putBack = stage.group.configurations().latest().getRebuildsList().getLast();
    assertThat(putBack.getTrustedIn()).isPositive();
    assertThat(putBack.getOlderTablesList()).containsExactly(Forgetting.ESCROW);
  }

  @Test
  @ExpectedToFail(
      value = "two-put-back-lose-protected: the third's copies alone are never believed",
      withExceptions = AssertionError.class)
  void theyAreKeptIfOnlyOneStandbyWasPutBack() {
    Stage stage = withOldState(List.of("a", "b", "c"), "escrow");

    recover(stage, List.of("a", "b"));
    for (String cluster : List.of("a", "b")) {
      if (!stage.group.node(cluster).shards().unavailable().isEmpty()) {
        new Forgetting(stage).giveUpRuins(cluster);
      }
      stage.run(90);
    }

    assertThat(stage.shown("c", "escrow", "a")).isEqualTo("old");
  }

  @Test
  @ExpectedToFail(
      value = "keep-older-refuses-itself: it counts as sound while --unchanged could be said",
      withExceptions = AssertionError.class)
  void aStandbyThatCannotSayUnchangedCanKeepItsCopies() {
    Stage stage = withOldState(List.of("a", "b"), "escrow");
    stage.rebuild("b", RecoveryOption.SWITCHED_OFF);
    recover(stage, "a");

    stage.await(stage.group.node("b").aftermath().questions().keepOlder("test"));

    assertThat(stage.group.configurations().latest().getRebuilds(0).getKeptTablesList())
        .contains(Forgetting.ESCROW);
  }

  @Test
  void noEraThatWasBegunSinceIsUsedAgain() {
    assertEpochsRiseAfterUndoing(RecoveryOption.GATHER);
  }

  @Test
  @ExpectedToFail(
      value = "put-back-reuses-era: the same disks skip the same eras",
      withExceptions = AssertionError.class)
  void evenIfTheSnapshotWasPutBackBefore() {
    assertEpochsRiseAfterUndoing(RecoveryOption.PUT_BACK);
  }

  /** Two worlds of one seed stand for the two histories, as no configuration may go back in one. */
  private static void assertEpochsRiseAfterUndoing(RecoveryOption undone) {
    Stage first = withOldState(List.of("a"), "inventory");
    first.await(first.group.node("a").controller().recover(List.of(), false, undone));
    first.run(40);
    first.await(first.group.node("a").aftermath().questions().keepOlder("test"));
    first.run(10);
    Stage second = withOldState(List.of("a"), "inventory");

    recover(second, "a");

    assertThat(Epochs.generationOf(second.hold("a", "inventory", "a").epoch()))
        .isGreaterThan(Epochs.generationOfEra(first.group.configurations().latest().getEra() + 1));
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

    for (String cluster : clusters) {
      recover(stage, cluster);
      if (className.equals("escrow")) {
        new Forgetting(stage).giveUpRuins(cluster);
        stage.run(90);
      }
    }
    stage.run(90);
    return stage;
  }

  /** Puts every disk back to before the work. */
  private static void undo(Stage stage, Runnable work) {
    List<Machine<Node>> hosts = stage.group.hosts();
    List<SimDisk.Snapshot> images = hosts.stream().map(host -> host.disk().snapshot()).toList();
    work.run();
    hosts.forEach(Machine::powerOff);
    hosts.forEach(host -> host.disk().restore(images.get(hosts.indexOf(host))));
    hosts.forEach(Machine::start);
    stage.run(15);
  }

  private static Stage withOldState(List<String> clusters, String className) {
    var stage = new Stage(new World(1), 3, SimGroup::skipComparingMaps, clusters);
    clusters.forEach(each -> stage.put(each, className, each, "old"));
    stage.run(5);
    return stage;
  }

  private static void recover(Stage stage, String cluster) {
    recover(stage, List.of(cluster));
  }

  private static void recover(Stage stage, List<String> clusters) {
    List<Node> asked = clusters.stream().map(stage.group::node).toList();
    for (Node each : asked) {
      stage.await(each.controller().recover(List.of(), false, RecoveryOption.PUT_BACK));
      stage.run(40);
    }
    for (Node each : asked) {
      stage.await(each.aftermath().questions().keepOlder("test"));
      stage.run(10);
    }
  }
}
