package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Limits;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three hosts each stand still for 1.2 s at a time, out of step, so each round trip costs that. */
class StallingSavesTest {
  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final List<Refusal> failures = new ArrayList<>();
  private final List<Duration> took = new ArrayList<>();
  private Duration stall = ofMillis(300);

  @ParameterizedTest
  @CsvSource({"100, 1500", "400, 1500", "830, 1500", "400, 15000"})
  void everySaveSucceedsAndMostNeedOneAttempt(long hostsApartMillis, long savesApartMillis) {
    group.addCluster("use", 3, 3);
    group.init(6);
    group.found(List.of("use"), List.of(SimGroup.INVENTORY));
    group.awaitServing();
    SimClient game = group.client("use");
    List<Holding> held =
        IntStream.range(0, 6).mapToObj(_ -> world.await(game.mint("inventory"))).toList();
    for (Machine<Node> host : group.hosts()) {
      keepStalling(host);
      world.runFor(ofMillis(hostsApartMillis));
    }
    world.runFor(ofSeconds(3));
    stall = ofMillis(1_200);
    world.runFor(ofSeconds(5));

    held.forEach(holding -> keepSaving(game, holding, ofMillis(savesApartMillis)));
    world.runFor(ofSeconds(90));

    assertThat(failures).isEmpty();
    assertThat(held).allMatch(Holding::isOwned);
    took.sort(null);
    assertThat(took.get(took.size() / 2)).isLessThan(ofMillis(Limits.ATTEMPT_MS));
    group.check("use");
  }

  private void keepSaving(SimClient game, Holding holding, Duration rest) {
    long began = world.nowNanos();
    game.write(holding, "x")
        .whenDone(
            _ -> {
              took.add(ofNanos(world.nowNanos() - began));
              world.after(rest, () -> keepSaving(game, holding, rest));
            },
            failures::add);
  }

  private void keepStalling(Machine<Node> host) {
    host.pause();
    world.after(
        stall,
        () -> {
          host.resume();
          world.after(ofMillis(30), () -> keepStalling(host));
        });
  }
}
