package io.tenure.sim.config;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Change;
import io.tenure.core.port.Address;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters that lead to one another through their seeds never come to be in two groups. */
class FoundingTest {
  /** Each cluster names the first as its seed. So b and c lead to each other only through a. */
  @ParameterizedTest
  @ValueSource(strings = {"ab", "ba", "bc", "abc"})
  void ofFoundingsWithNoClusterInCommonOneWins(String racers) {
    var rig = new Rig(new World(1));
    Rig.names("abc").forEach(name -> rig.build(name, 3));
    rig.world.runFor(ofSeconds(5));
    var outcomes = new ArrayList<String>();
    for (String name : Rig.names(racers)) {
      Rig.submit(rig.group(name), found(name))
          .whenDone(won -> outcomes.add("accepted"), why -> outcomes.add(why.code().name()));
    }
    rig.world.runUntil(() -> outcomes.size() == racers.length());

    assertThat(outcomes).containsOnlyOnce("accepted").containsOnly("accepted", "CONFLICT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mn", "n"})
  void aSeedThatIsSilentStopsAFoundingThatOnlyLeadsToIt(String listed) {
    Rig rig = Rig.of("a", "");
    rig.hosts("a").forEach(Machine::pause);
    rig.build("m", 3);
    rig.build("n", 3, List.of(seed(rig, "m")));
    rig.world.runFor(ofSeconds(5));

    rig.assertRefused("n", found(listed), ErrorCode.UNAVAILABLE, "[a-h1:7400] do not answer");
  }

  @Test
  void soDoesAHostThatIsDownAndMayHaveNamedOne() {
    Rig rig = Rig.of("a", "");
    rig.hosts("a").forEach(Machine::pause);
    rig.build("m", 3);
    rig.hosts("m").getLast().kill();
    rig.world.runFor(ofSeconds(5));

    rig.assertRefused("m", found("m"), ErrorCode.UNAVAILABLE, "the hosts [h3] do not answer");
  }

  private static Change found(String clusters) {
    return new Change.Found(Rig.names(clusters), List.of());
  }

  private static Address seed(Rig rig, String cluster) {
    return rig.hosts(cluster).getFirst().address();
  }
}
