package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Settings;
import io.tenure.core.wire.VoterQuestion;
import io.tenure.core.wire.VoterRun;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster that is formed under the name of one whose last messages are still arriving. */
class EarlierClusterTest {
  @ParameterizedTest
  @CsvSource({"h1, 1, 0", "h2, 2, 1"})
  void itsRunsDoNotHideANewVoterOfTheSameSerial(String name, long term, long appointment) {
    var group = new SimGroup(new World(1), Settings.DEFAULTS);
    group.addCluster("a", 3, 3);
    group.hosts().forEach(Machine::start);
    group.world().runFor(Duration.ofSeconds(1));
    var run =
        VoterRun.newBuilder()
            .setName(name)
            .setNumber(3)
            .setSerial(term << 32 | appointment)
            .setAddress("gone:7400");
    var late = VoterQuestion.newBuilder().setEra(1).addRuns(run).build();
    var sender = group.hosts().getLast();
    sender.submit(
        () -> group.hosts().forEach(host -> sender.get().messenger().send(host.address(), late)));
    group.world().runFor(Duration.ofSeconds(1));

    group.init(1);
    group.world().runFor(Duration.ofSeconds(15));

    assertThat(group.hosts()).allMatch(host -> host.get().controller().problem() == null);
  }
}
