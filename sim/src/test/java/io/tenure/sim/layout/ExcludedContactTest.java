package io.tenure.sim.layout;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Half of a standby cluster's hosts are in a rack that a class's strict rule excludes. */
class ExcludedContactTest {
  private static final String STATE = "a new state";
  private static final List<String> RULES = List.of("rack != barred");
  private static final ClassSpec VAULT = new ClassSpec("vault", 2, true, RULES);

  private final World world = new World(1);
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final Set<Machine<?>> sentTheState = new LinkedHashSet<>();
  private SimClient game;
  private List<Holding> held;

  @Test
  void aStateThatHasNoStandbyStaysInItsCluster() {
    start(new ClassSpec("vault", 2, false, RULES));

    assertSavesAvoidTheBarredRack();
  }

  @Test
  @ExpectedToFail(
      value = "excluded-host-forwards-states: contacts are dealt whatever the rules say",
      withExceptions = AssertionError.class)
  void noCopyIsSentToAnExcludedHost() {
    start(VAULT);

    assertSavesAvoidTheBarredRack();
  }

  @Test
  @ExpectedToFail(
      value = "excluded-host-forwards-states: all classes share their contacts",
      withExceptions = AssertionError.class)
  void evenIfAnotherClassExcludesAllTheOthers() {
    start(VAULT, new ClassSpec("scratch", 2, false, List.of("rack = barred")));

    assertSavesAvoidTheBarredRack();
  }

  @Test
  @ExpectedToFail(
      value = "excluded-host-forwards-states: any door stands in for a silent contact",
      withExceptions = AssertionError.class)
  void orTheOthersAreOutOfReach() {
    start(VAULT);
    world.network().cut(group.hosts("a"), group.hosts("b").subList(0, 3));

    assertSavesAvoidTheBarredRack();
  }

  private void start(ClassSpec... classes) {
    group.addCluster("a", 6, 3);
    group.addCluster("b", 3, 3);
    IntStream.range(0, 3).forEach(_ -> group.addHost("b", Map.of("rack", "barred")));
    group.init(16);
    group.found(List.of("a", "b"), List.of(classes));
    game = group.client("a");
    held = IntStream.range(0, 32).mapToObj(_ -> world.await(game.mint("vault"))).toList();
    world.runFor(ofSeconds(5));
  }

  private void assertSavesAvoidTheBarredRack() {
    world
        .network()
        .watch(
            flight -> {
              if (new String(flight.body().toByteArray(), ISO_8859_1).contains(STATE)) {
                sentTheState.add(flight.to());
              }
            });
    held.forEach(each -> game.write(each, STATE));
    world.runFor(ofSeconds(15));

    assertThat(sentTheState)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(group.hosts("b").subList(3, 6));
  }
}
