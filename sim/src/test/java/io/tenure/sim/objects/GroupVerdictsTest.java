package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** "Protected" and "safe to switch off" are said only on evidence. */
class GroupVerdictsTest {
  @Test
  void aClassIsUnprotectedUntilItsRecordsHaveReachedTheNewStandbys() {
    Stage stage = Stage.of("a", "b", "c", "d");
    stage.put("a", "escrow", "deal", "gold");
    String standby = stage.keepers("a", "escrow").getLast();
    stage.darken(standby);
    var held = stage.world.network().drop(flight -> flight.body() instanceof ClusterRequest);
    stage.retire("a", standby, "a");

    GroupStatus midway = await(stage, "a", GroupStatus::settled);
    assertThat(midway.unprotected()).containsExactly("escrow");
    assertThat(midway.stranded())
        .noneMatch(list -> list.from().getFirst().equals("a") && list.className() != null);

    held.heal();
    await(stage, "a", status -> status.protectedClasses().contains("escrow"));
  }

  @Test
  void whatIsStrandedIsReportedAsThatAndTheRestIsProtectedAgain() {
    Stage stage = Stage.of("a", "b", "c", "d", "e");
    List<String> dark = stage.keepers("a", "escrow").subList(0, 2);
    String asked = stage.keepers("a", "escrow").getLast();
    stage.darken(dark.toArray(String[]::new));
    stage.group.change(asked, new ConfigChange.Retire(dark, true, null));

    GroupStatus status = await(stage, asked, now -> now.protectedClasses().contains("escrow"));

    assertThat(status.unfinished())
        .filteredOn(list -> "escrow".equals(list.className()))
        .isNotEmpty()
        .isSubsetOf(status.stranded());
  }

  @Test
  void aClassIsUnprotectedWhileAStandbyCannotHoldIt() {
    Stage stage = Stage.of("a", "b", "c");
    assertThat(status(stage, "a").protectedClasses()).containsExactly("escrow");

    stage.group.host("c/h3").kill();
    stage.run(15);
    assertThat(status(stage, "a").unprotected()).containsExactly("escrow");

    stage.group.host("c/h3").start();
    await(stage, "a", status -> status.protectedClasses().contains("escrow"));
    stage.darken("c");
    assertThat(status(stage, "a").unprotected()).containsExactly("escrow");
  }

  @Test
  void aPowerCutDoesNotTakeBackSafeToSwitchOff() {
    Stage stage = Stage.of("a", "b");
    stage.put("b", "inventory", "alice", "sword");
    stage.retire("a", "b", "a");

    await(stage, "a", status -> status.safeToSwitchOff().contains("b"));
    stage.group.hosts().forEach(Machine::powerOff);
    stage.group.hosts("a").forEach(Machine::start);

    await(stage, "a", status -> status.settled() && status.unfinished().isEmpty());
    stage.group.awaitServing();
    assertThat(stage.get("a", "inventory", "alice")).isEqualTo("sword");
    stage.put("a", "inventory", "bob", "shield");
  }

  @Test
  void aNameIsNotSafeWhileAnEarlierClusterOfThatNameHasTheOnlyCopies() {
    Stage stage = Stage.of("a", "b", "c");
    stage.put("c", "inventory", "alice", "sword");
    for (Machine<Node> host : stage.group.hosts("c")) {
      host.kill();
      host.disk().wipe();
    }
    stage.run(8);
    stage.retire("a", "c", "a");
    stage.group.init(2);
    stage.group.change("a", new ConfigChange.Add(List.of("c")));
    stage.retire("a", "c", "a");

    await(stage, "a", s -> s.settled() && s.unfinished().equals(s.stranded()));
    stage.run(2);

    assertThat(status(stage, "a").safeToSwitchOff()).isEmpty();
  }

  private static GroupStatus status(Stage stage, String cluster) {
    return stage.await(stage.group.node(cluster).group().operator().status());
  }

  private static GroupStatus await(Stage stage, String cluster, Predicate<GroupStatus> wanted) {
    long end = stage.world.nowNanos() + Duration.ofMinutes(2).toNanos();
    GroupStatus status = status(stage, cluster);
    while (!wanted.test(status)) {
      assertThat(stage.world.nowNanos()).as("still " + status).isLessThan(end);
      stage.world.runFor(Duration.ofMillis(10));
      status = status(stage, cluster);
    }
    return status;
  }
}
