package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cluster a is put back long after d was abandoned, and no other cluster can show that. */
class PutBackUnservedTest {
  private static final List<String> A = List.of("a");

  private Stage stage = Stage.asking(SimGroup::skipComparingMaps, List.of("a", "b", "c", "d"), "e");
  private final List<String> unused = IntStream.range(0, 8).mapToObj(n -> "new" + n).toList();

  @Test
  void disksThatWereNeverServedLeaveUnusedNamesNew() {
    putBackAfterAnAbandonment();

    PuttingBack.sayPutBack(stage, "a");

    assertThat(PuttingBack.keepOlder(stage, "a").lost()).noneMatch(this::namesUnusedNames);
    assertThat(unused).map(id -> stage.shown("b", "inventory", id)).containsOnly("NOT_FOUND");
    assertThat(stage.get("b", "inventory", "p")).isEqualTo("old");
  }

  @Test
  void disksThatWereServedMakeUnusedNamesLostAndTheCommandSaysSo() {
    putBackAfterAnAbandonment();
    stage.await(stage.group.node("a").group().coldStart().declareCurrent());

    PuttingBack.sayPutBack(stage, "a");

    assertThat(PuttingBack.keepOlder(stage, "a").lost()).anyMatch(this::namesUnusedNames);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);
    assertThat(unused).map(id -> stage.shown("b", "inventory", id)).containsOnly("LOST");
  }

  @ParameterizedTest
  @CsvSource({"2, inventory", "3, inventory", "3, escrow"})
  void aNameThatWasSavedSinceIsLostIfEveryClusterWasPutBackUnserved(int size, String className) {
    List<String> clusters = List.of("a", "b", "c").subList(0, size);
    stage = Stage.asking(SimGroup::skipComparingMaps, clusters);
    stage.put("a", className, "p", "old");
    stage.run(5);
    stage.group.dismissAttendant();
    PuttingBack.undo(stage, () -> unused.forEach(id -> stage.put("a", className, id, "sword")));

    PuttingBack.recover(stage, clusters);
    stage.run(Forgetting.OWNERS_STOP_SECONDS);

    assertThat(stage.group.configurations().latest().getRebuildsList())
        .allMatch(rebuild -> rebuild.getSpreadTablesCount() == 0);
    assertThat(unused).map(id -> stage.shown("b", className, id)).containsOnly("LOST");
    assertThat(stage.get("b", className, "p")).isEqualTo("old");
  }

  @Test
  void aRebuildDoesNotCountOnVersionsThatWereLearnedWithTheDisksInDoubt() {
    stage.group.dismissAttendant();
    long served = stage.group.configurations().latest().getVersion();
    stage.group.hosts("a").forEach(Machine::powerOff);
    stage.run(10);
    stage.group.change("b", new ConfigChange.Add(List.of("e")));
    stage.group.hosts("a").forEach(Machine::start);
    stage.run(20);
    assertThat(stage.group.node("a").group().configuration().getVersion()).isGreaterThan(served);

    stage.rebuild("a");

    assertThat(stage.group.configurations().latest().getRebuilds(0).getKnownVersion())
        .isLessThan(served);
  }

  private boolean namesUnusedNames(String line) {
    return line.startsWith("every unused name");
  }

  private void putBackAfterAnAbandonment() {
    stage.put("a", "inventory", "p", "old");
    new Forgetting(stage).lose("d", "b");
    stage.killClient("a");
    stage.run(60);
    stage.group.dismissAttendant();
    PuttingBack.undo(stage, A, () -> {});
  }
}
