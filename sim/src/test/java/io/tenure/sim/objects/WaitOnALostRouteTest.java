package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.rpc.Async;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Claimants wait for another cluster's objects, and one of their hosts is cut from it. */
class WaitOnALostRouteTest {
  private static final List<String> IDS = IntStream.range(0, 16).mapToObj(n -> "p" + n).toList();

  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void waitsThatBeginAfterTheCutEndSoonAfterTheRelease() {
    assertGrantedSoon(this::cut, () -> {});
  }

  @Test
  void soDoThoseThatBeganBefore() {
    assertGrantedSoon(() -> {}, this::cut);
  }

  @Test
  void evenIfTheCutLasts() {
    assertGrantedSoon(() -> {}, this::cutForGood);
  }

  @ParameterizedTest
  @CsvSource({"a, 0, 1", "a, 0, 2", "a, 1, 2", "b, 0, 1", "b, 0, 2", "b, 1, 2"})
  void orIsWithinOneCluster(String cluster, int one, int other) {
    var hosts = stage.group.hosts(cluster);
    assertGrantedSoon(
        () -> {},
        () -> stage.world.network().cut(List.of(hosts.get(one)), List.of(hosts.get(other))));
  }

  private SimNetwork.Fault cutForGood() {
    return stage.world.network().cut(stage.group.hosts("a").subList(0, 1), stage.group.hosts("b"));
  }

  private void cut() {
    SimNetwork.Fault cut = cutForGood();
    stage.run(3);
    cut.heal();
  }

  private void assertGrantedSoon(Runnable before, Runnable meanwhile) {
    var held = IDS.stream().map(id -> stage.hold("b", "inventory", id)).toList();
    before.run();
    var waits =
        IDS.stream().map(id -> stage.client("a").activate("inventory", id, Claim.WAIT)).toList();
    stage.run(2);
    meanwhile.run();

    held.forEach(each -> stage.await(stage.client("b").release(each)));
    stage.run(10);

    assertThat(waits).allMatch(Async::isDone);
    waits.forEach(stage::await);
  }
}
