package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.controller.Rig.Host;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load. No two hosts may apply different commands at one position, a confirmed
 * leader has every command applied before it asked, and after healing all hosts have them all.
 */
class ChaosTest {
  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.concat(
        LongStream.range(first, first + Long.getLong("seeds", 40)),
        LongStream.of(151, 361, 395, 926, 1046, 1471)); // Each once left no leader for good.
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void keepsOneHistoryAndRecovers(long seed) {
    Rig rig = new Run(seed).play();

    assertThat(rig.agreed).hasSizeGreaterThan(10);
  }

  @Test
  void replaysExactly() {
    assertThat(new Run(7).play().world.fingerprint())
        .isEqualTo(new Run(7).play().world.fingerprint());
  }

  private static final class Run {
    private final Rig rig;
    private final World world;
    private final RandomGenerator random;
    private final Map<Machine<Host>, SimDisk.Snapshot> backups = new HashMap<>();
    private int written;

    Run(long seed) {
      rig = Rig.formed(seed, 3 + (int) (seed % 5), 3);
      world = rig.world;
      random = world.random();
      world.drift(World.MAX_DRIFT);
    }

    Rig play() {
      for (int round = 0; round < 3; round++) {
        // One disk may forget in a round; the rest of the faults are not limited.
        int forgetAt = random.nextInt(12);
        for (int step = 0; step < 12; step++) {
          if (step == forgetAt) {
            forget(any());
          } else {
            fault(any());
          }
          load(random.nextInt(1, random.nextBoolean() ? 10 : 250));
        }
        heal();
      }
      return rig;
    }

    private Machine<Host> any() {
      List<Machine<Host>> leaders = rig.leaders();
      List<Machine<Host>> from = !leaders.isEmpty() && random.nextInt(3) == 0 ? leaders : rig.hosts;
      return from.get(random.nextInt(from.size()));
    }

    private void load(int ticks) {
      for (int tick = 0; tick < ticks; tick++) {
        Machine<Host> host = any();
        host.submit(() -> host.get().write("line " + written++));
        Machine<Host> reader = any();
        reader.submit(() -> read(reader.get()));
        world.runFor(Duration.ofMillis(random.nextInt(30)));
      }
    }

    private void read(Host host) {
      long known = rig.agreed.isEmpty() ? 0 : rig.agreed.lastKey();
      host.controller()
          .confirmLeadership()
          .whenDone(
              done -> assertThat(host.controller().position()).isGreaterThanOrEqualTo(known),
              refusal -> {});
    }

    private void fault(Machine<Host> host) {
      switch (random.nextInt(14)) {
        case 0 -> host.kill();
        case 1 -> host.powerOff();
        case 2, 3 -> host.restart();
        case 4 -> host.pause();
        case 5 -> rig.hosts.forEach(Machine::resume);
        case 6 -> rig.hosts.forEach(Machine::start);
        case 7 -> {
          var side = List.of(host, any());
          world.network().cut(side, rig.without(side));
        }
        case 8 -> world.network().cutOneWay(List.of(host), List.of(any(), any()));
        case 9 -> world.network().heal();
        case 10 -> {
          world.network().loss(random.nextDouble(0.1));
          world.network().duplication(random.nextDouble(0.1));
          world.network().reordering(random.nextDouble(0.3));
        }
        case 11 -> host.disk().latency(Duration.ofMillis(random.nextInt(1, 300)));
        case 12 -> backups.put(host, host.disk().snapshot());
        default -> {
          rig.hosts.forEach(Machine::powerOff);
          rig.hosts.forEach(Machine::start);
        }
      }
    }

    private void forget(Machine<Host> host) {
      host.kill();
      List<String> files = host.disk().list();
      if (backups.containsKey(host)) {
        host.disk().restore(backups.get(host));
      } else if (files.isEmpty() || random.nextBoolean()) {
        host.disk().wipe();
      } else {
        host.disk().corrupt(files.get(random.nextInt(files.size())));
      }
      host.start();
    }

    private void heal() {
      world.network().heal();
      for (Machine<Host> host : rig.hosts) {
        host.disk().latency(SimDisk.USUAL_LATENCY);
        host.resume();
        host.start();
      }
      rig.settle();
      load(20);
      world.runFor(Duration.ofSeconds(8));
      rig.write(any(), "healed " + written++);
      rig.settle();
      assertThat(rig.voterNames()).hasSize(rig.hosts.size() < 5 ? 3 : 5);
      backups.putIfAbsent(rig.hosts.getFirst(), rig.hosts.getFirst().disk().snapshot());
    }
  }
}
