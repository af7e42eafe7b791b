package io.tenure.sim.config;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.rpc.Async;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What surveys cost a leader, whose count of its shards is slow in a large cluster. */
class SurveysTest {
  private final Rig rig = Rig.of("abc", "");
  private final List<Async<List<Integer>>> counts = new ArrayList<>();

  SurveysTest() {
    rig.leader("b")
        .get()
        .group()
        .reportSavingTables(
            _ -> {
              counts.add(new Async<>());
              return counts.getLast();
            });
  }

  @Test
  void aHostThatChecksItsVersionHasNobodyCount() {
    Machine<Rig.Host> host = rig.follower("a");
    host.restart();
    rig.converge();
    assertThat(rig.world.await(host.get().group().operator().current()).getVersion()).isEqualTo(1);
    assertThat(counts).isEmpty();
  }

  @Test
  void allWhoAskDuringACountShareTheNext() {
    var operator = rig.leader("a").get().group().operator();
    var asked = Stream.generate(operator::status).limit(50).toList();
    rig.world.runFor(ofMillis(500));
    assertThat(counts).hasSize(1);
    counts.getFirst().complete(List.of());
    assertThat(counts).hasSize(2);
    counts.getLast().complete(List.of());
    assertThat(rig.world.await(Async.all(asked))).allMatch(status -> status.settled());
  }
}
