package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Damage to the last record of a voter's log, which looks like a torn write. */
class LastRecordTest {
  private static final String LAST = "the last command";

  @Test
  void aRecordThatIsDamagedOnEveryVoterIsKept() {
    Rig rig = Rig.formed(1, 3, 3);
    Machine<Host> leader = rig.leader();
    Machine<Host> stale = rig.followers().getFirst();
    List<Machine<Host>> damaged = rig.without(List.of(stale));
    stale.kill();
    rig.write(leader, LAST);
    for (Machine<Host> voter : damaged) {
      voter.kill();
      voter.disk().flip(ByteString.copyFromUtf8(LAST));
    }
    rig.without(List.of()).forEach(Machine::start);

    rig.settle();
    assertThat(stale.get().diary().lines).containsValue(LAST);
  }

  @Test
  void aSoleVoterDoesNotGoOnWithoutIt() {
    Rig rig = Rig.formed(1, 1, 1);
    Machine<Host> only = rig.leader();
    rig.write(only, LAST);
    damage(only);
    only.start();

    assertNoLeader(rig);
  }

  @Test
  void twoVotersOfFiveWaitForTheOneThatStillHasIt() {
    Rig rig = Rig.formed(1, 5, 5);
    Machine<Host> leader = rig.leader();
    List<Machine<Host>> damaged = rig.followers().subList(0, 2);
    List<Machine<Host>> stale = rig.followers().subList(2, 4);
    stale.forEach(Machine::kill);
    rig.write(leader, LAST);
    leader.kill();
    damaged.forEach(LastRecordTest::damage);
    rig.without(List.of(leader)).forEach(Machine::start);
    assertNoLeader(rig);

    leader.start();
    rig.settle();
    assertThat(stale.getFirst().get().diary().lines).containsValue(LAST);
  }

  private static void damage(Machine<Host> host) {
    host.kill();
    host.disk().ruin(ByteString.copyFromUtf8(LAST));
  }

  private static void assertNoLeader(Rig rig) {
    assertThat(rig.world.runWithin(Duration.ofSeconds(20), () -> !rig.leaders().isEmpty()))
        .isFalse();
  }
}
