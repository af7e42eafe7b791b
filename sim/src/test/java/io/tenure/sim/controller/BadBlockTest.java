package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk.Spoiling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same block of the controller's log goes bad on every voter, right after its last command. */
class BadBlockTest {
  private static final int BLOCK = 4096;

  @ParameterizedTest
  @CsvSource({"1,ZEROED", "1,GARBLED", "1,CUT_OFF", "3,ZEROED", "3,GARBLED", "3,CUT_OFF"})
  void nobodyLeadsWithoutEveryCommand(int voters, Spoiling how) {
    int led = 0;
    for (String file : List.of("controller.log", "controller.mark-0", "controller.mark-1")) {
      for (int block = 0; block < (file.endsWith("log") ? 5 : 1); block++) {
        led += leadsAfter(voters, how, file, block) ? 1 : 0;
      }
    }
    assertThat(led).isGreaterThan(2).isLessThan(7);
  }

  private static boolean leadsAfter(int voters, Spoiling how, String file, int block) {
    Rig rig = Rig.formed(1, voters, voters);
    var commands = new ArrayList<String>();
    for (int n = 0; n < 4; n++) {
      commands.add(("command " + n).repeat(n % 2 == 1 ? 600 : 100));
      rig.write(rig.leader(), commands.getLast());
    }
    List<Machine<Host>> hosts = rig.without(List.of());
    for (Machine<Host> host : hosts) {
      host.powerOff();
      host.disk().spoil(file, (long) block * BLOCK, BLOCK, how);
    }
    // What a voter knows of the damage must outlast its next checkpoint.
    hosts.forEach(Machine::start);
    rig.world.runFor(Duration.ofMillis(50));
    hosts.forEach(Machine::restart);
    if (!rig.world.runWithin(Duration.ofSeconds(10), () -> !rig.leaders().isEmpty())) {
      return false;
    }
    assertThat(rig.leader().get().diary().lines.values().containsAll(commands))
        .as("every command, with block %d of %s %s", block, file, how)
        .isTrue();
    return true;
  }
}
