package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.wire.Errand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What claims on a dark cluster's objects cost the clusters that are well. */
class DeadEndTest {
  private final Stage stage = Stage.of("a", "b", "c", "d", "e");

  @AfterEach
  void noPromiseIsBroken() {
    stage.group.check();
  }

  @Test
  void aRepeatedClaimTroublesNoOtherCluster() {
    stage.put("a", "inventory", "p", "sword");
    stage.darken("a");
    stage.client("b").activate("inventory", "p", Claim.FAIL);
    stage.run(1);

    List<Errand> errands = watchErrandsBetweenClusters();
    stage.run(3);
    assertThat(errands).isEmpty();
  }

  @Test
  void aRushForStrandedObjectsAsksTheSeatsOnceForEachClaimAtMost() {
    List<String> ids = IntStream.range(0, 600).mapToObj(i -> "p" + i).toList();
    ids.stream()
        .map(id -> stage.client("a").activate("inventory", id, Claim.FAIL.orCreate()))
        .toList()
        .forEach(claim -> stage.await(stage.client("a").release(stage.await(claim))));
    stage.darken("a");
    stage.retire("b", "a", "b");

    List<Errand> errands = watchErrandsBetweenClusters();
    ids.stream()
        .map(id -> stage.client("b").activate("inventory", id, Claim.FAIL))
        .toList()
        .forEach(claim -> assertThat(stage.refusal(claim)).isEqualTo(ErrorCode.STRANDED));
    assertThat(errands.stream().filter(Errand::hasPeek).count()).isBetween(1L, 600L);
  }

  @Test
  void anObjectThatLeftUnknownToTheDirectoryIsNotStranded() {
    stage.put("a", "inventory", "p", "sword");
    stage.run(1);
    var lostHints =
        stage
            .world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof Errand errand
                        && errand.getDirectory().getEntry().getHintSeat() != 0);
    stage.hold("c", "inventory", "p");
    stage.darken("a");
    stage.retire("b", "a", "b");
    lostHints.heal();

    assertThat(stage.refusal(stage.client("d").activate("inventory", "p", Claim.FAIL)))
        .isEqualTo(ErrorCode.OWNED);
    assertThat(stage.world.probe("search_surveyed_seats")).isPositive();
  }

  private List<Errand> watchErrandsBetweenClusters() {
    var errands = new ArrayList<Errand>();
    stage
        .world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof Errand errand
                  && !flight.from().cluster().equals(flight.to().cluster())) {
                errands.add(errand);
              }
            });
    return errands;
  }
}
