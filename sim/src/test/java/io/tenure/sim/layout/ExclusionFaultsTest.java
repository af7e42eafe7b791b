package io.tenure.sim.layout;

import static io.tenure.sim.layout.Rig.BY_RACK;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A rule excludes ever other hosts, while repair starts and stops, hosts fail, and owners save. */
class ExclusionFaultsTest {
  private static final int ROUNDS = 12;
  private static final int OBJECTS = 24;

  private final Set<String> leaks = new TreeSet<>();
  private int saves;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("exclusion.seeds", 5));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noStateReachesAHostWhileItIsExcluded(long seed) {
    Rig rig = Rig.seeded(seed, 8, 4, 6, BY_RACK).populate(OBJECTS, 100);
    var dice = new Random(seed);
    for (int round = 0; round < ROUNDS; round++) {
      boolean paused = dice.nextBoolean();
      rig.ask(layout -> layout.pause(paused));
      String secret = "secret " + round + ".";
      List<String> excluded = excludeSome(rig, dice);
      rig.group.watchDisks(
          (host, bytes) -> {
            if (excluded.contains(host.name())
                && ISO_8859_1.decode(bytes.duplicate()).toString().contains(secret)) {
              leaks.add(secret + " " + host.name());
            }
          });
      saveThroughAFault(rig, dice, secret);
      excluded.clear();
    }
    rig.ask(layout -> layout.pause(false));
    rig.settle();

    assertThat(leaks).isEmpty();
    assertThat(saves).isGreaterThan(ROUNDS * OBJECTS / 2);
    SimClient client = rig.group.client("use");
    for (Holding held : rig.holdAll(client)) {
      rig.world.await(client.write(held, "last"));
    }
    rig.group.check();
  }

  /** At most one of each rack, so that the rules can be met. */
  private static List<String> excludeSome(Rig rig, Random dice) {
    var excluded = new ArrayList<String>();
    for (int rack = dice.nextInt(1, 5); rack > 0; rack--) {
      excluded.add(rig.rack("r" + rack).get(dice.nextInt(2)).name());
    }
    rig.changeRules(BY_RACK, "host not in (" + String.join(", ", excluded) + ")");
    rig.world.runFor(ofMillis(100));
    return excluded;
  }

  private void saveThroughAFault(Rig rig, Random dice, String state) {
    SimClient client = rig.group.client("use", ofSeconds(4));
    Machine<Node> victim = rig.hosts().get(dice.nextInt(rig.hosts().size()));
    int failsAt = dice.nextInt(OBJECTS);
    for (int object = 0; object < OBJECTS; object++) {
      if (object == failsAt) {
        victim.powerOff();
      }
      client
          .activate(Rig.CLASS, rig.id(object), Claim.WAIT)
          .then(held -> client.write(held, state))
          .whenDone(_ -> saves++, refused -> {});
      rig.world.runFor(ofMillis(dice.nextInt(200)));
    }
    victim.start();
    rig.world.runFor(ofSeconds(9));
    rig.world.await(client.close());
  }
}
