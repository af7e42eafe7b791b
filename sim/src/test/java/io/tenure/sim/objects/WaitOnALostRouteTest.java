package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.rpc.Async;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Claimants wait for another cluster's objects, and one of their hosts is briefly cut from it. */
class WaitOnALostRouteTest {
  private static final List<String> IDS = IntStream.range(0, 16).mapToObj(n -> "p" + n).toList();

  private final Stage stage = Stage.of("a", "b", "c");

  @Test
  void waitsThatBeginAfterTheCutEndSoonAfterTheRelease() {

    assertGrantedSoon(this::cut, () -> {});
  }

  @Test
  @ExpectedToFail(
      value = "wait-sleeps-on-lost-route: a fetch that was lost is awaited for the whole wait",
      withExceptions = AssertionError.class)
  void soDoThoseThatBeganBefore() {
    assertGrantedSoon(() -> {}, this::cut);
  }

  private void cut() {
    var cut =
        stage.world.network().cut(stage.group.hosts("a").subList(0, 1), stage.group.hosts("b"));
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
