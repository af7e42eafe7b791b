package io.tenure.sim.layout;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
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
  void noCopyIsSentToAnExcludedHost() {
    start(VAULT);

    assertSavesAvoidTheBarredRack();
  }

  @Test
  void noCopyIsSentToAnExcludedHostThoughAnotherClassExcludesAllTheOthers() {
    start(VAULT, new ClassSpec("scratch", 2, false, List.of("rack = barred")));

    assertSavesAvoidTheBarredRack();
  }

  @Test
  void noCopyIsSentToAnExcludedHostThoughTheOthersAreOutOfReach() {
    start(VAULT);
    world.network().cut(group.hosts("a"), group.hosts("b").subList(0, 3));

    assertSavesAvoidTheBarredRack();
  }

  @Test
  void savesAndMovesGoOnAroundExcludedHostsWhileEachAllowedOneIsDownInTurn() {
    start(VAULT);
    watchTheState();
    for (var host : group.hosts("b").subList(0, 3)) {
      host.pause();
      world.runFor(ofSeconds(5));
      held.forEach(each -> world.await(game.write(each, STATE)));
      host.resume();
      world.runFor(ofSeconds(20));
    }
    SimClient there = group.client("b");
    held.forEach(each -> world.await(game.release(each)));
    var back =
        held.stream()
            .map(each -> world.await(there.activate("vault", each.id(), Claim.FAIL)))
            .toList();
    back.forEach(each -> world.await(there.release(each)));
    held.forEach(each -> world.await(game.activate("vault", each.id(), Claim.FAIL)));

    assertTheBarredRackGotNothing();
  }

  @Test
  void noUpdateIsSentThroughAnExcludedHost() {
    start(new ClassSpec("vault", 2, false, RULES));
    held.forEach(each -> world.await(game.release(each)));
    SimClient there = group.client("b");
    for (Holding each : held) {
      world.await(there.activate("vault", each.id(), Claim.FAIL).then(there::release));
    }
    watchTheState();
    for (Holding each : held) {
      String tag = world.await(game.look("vault", each.id())).getTag();
      world.await(game.update("vault", each.id(), tag, ByteString.copyFromUtf8(STATE)));
    }

    assertTheBarredRackGotNothing();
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

  private void watchTheState() {
    world
        .network()
        .watch(
            flight -> {
              if (new String(flight.body().toByteArray(), ISO_8859_1).contains(STATE)) {
                sentTheState.add(flight.to());
              }
            });
  }

  private void assertSavesAvoidTheBarredRack() {
    watchTheState();
    held.forEach(each -> game.write(each, STATE));
    world.runFor(ofSeconds(15));

    assertTheBarredRackGotNothing();
  }

  private void assertTheBarredRackGotNothing() {
    assertThat(sentTheState)
        .isNotEmpty()
        .doesNotContainAnyElementsOf(group.hosts("b").subList(3, 6));
  }
}
