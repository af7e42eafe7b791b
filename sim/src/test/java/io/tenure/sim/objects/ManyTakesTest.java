package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.sim.group.SimClient;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All the players of one game server log in elsewhere together. */
class ManyTakesTest {
  @Test
  void anOwnerThatHearsOnlyAsItRenewsIsAskedToSaveEachObject() {
    Stage stage = Stage.of("use");
    SimClient owner = stage.group.client("use").likeHttp();
    var told = new AtomicInteger();
    List<String> ids = IntStream.range(0, 1_500).mapToObj(n -> "p" + n).toList();
    ids.stream().map(id -> owner.activate("inventory", id, Claim.FAIL.orCreate())).toList().stream()
        .map(stage::await)
        .forEach(
            held ->
                held.onWanted(
                    () -> {
                      if (held.isOwned()) {
                        told.incrementAndGet();
                      }
                    }));
    SimClient taker = stage.group.client("use");
    ids.forEach(id -> taker.activate("inventory", id, Claim.TAKE));
    stage.run(6);
    assertThat(told).hasValue(ids.size());
  }
}
