package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All three hosts of a cluster stop, and h3 stays away. */
class AbsentVoterTest {
  private final Stage stage = Stage.of("a");
  private final List<Machine<Node>> hosts = stage.group.hosts();

  @BeforeEach
  void save() {
    stage.put("a", "inventory", "ann", "saved");
    stage.run(5);
    stage.killClient("a");
  }

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  @ExpectedToFail(
      value = "majority-is-not-enough: either of the two disks may have been put back",
      withExceptions = AssertionError.class)
  void theOtherTwoReopen() {
    killAll(0);
    hosts.subList(0, 2).forEach(Machine::start);
    stage.run(60);

    assertThat(shown()).isEqualTo("saved");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void theyDoAtAnOperatorsWordEvenIfTheyFailedInTurn(int secondsApart) {
    killAll(secondsApart);
    resume();

    assertThat(stage.get("a", "inventory", "ann")).isEqualTo("saved");

    hosts.getLast().start();
    stage.run(30);
    stage.put("a", "inventory", "ann", "later");
    assertThat(shown()).isEqualTo("later");
  }

  @Test
  void theWordDoesNotCoverAFolderThatWasCopiedBack() {
    killAll(5);
    hosts.get(1).disk().copyBack(hosts.get(1).disk().snapshot());
    resume();

    assertThat(shown()).isEqualTo("UNAVAILABLE");
  }

  @Test
  void norDoesASecondWordAfterAnotherRestart() {
    killAll(5);
    hosts.get(1).disk().copyBack(hosts.get(1).disk().snapshot());
    resume();
    killAll(0);
    resume();

    assertThat(shown()).isEqualTo("UNAVAILABLE");
  }

  @Test
  void itDoesOnceTheCopyHasCaughtUp() {
    Machine<Node> moved = hosts.get(1);
    moved.kill();
    moved.disk().copyBack(moved.disk().snapshot());
    moved.start();
    stage.run(30);
    killAll(5);
    resume();

    assertThat(shown()).isEqualTo("saved");
  }

  private void killAll(int secondsApart) {
    for (Machine<Node> host : hosts) {
      host.kill();
      stage.run(secondsApart);
    }
  }

  private void resume() {
    hosts.subList(0, 2).forEach(Machine::start);
    stage.run(10);
    stage.await(stage.group.node("a").controller().resumeWithout(List.of("h3")));
    stage.run(30);
  }

  private String shown() {
    return stage.shown("a", "inventory", "ann");
  }
}
