package io.tenure.sim.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.wire.SurveyRequest;
import io.tenure.sim.group.SimGroup;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes that are asked for while the cluster's own controller gets another leader. */
class LeaderChangeTest {
  @Test
  void aChangeFollowsTheLeaderThatTakesOverMeanwhile() {
    SimGroup group = SimGroup.serving(1, List.of("a"), "b");
    group.world().runFor(Duration.ofSeconds(15));
    var hosts = group.hosts("a");
    var leader = hosts.stream().filter(h -> h.get().controller().leading()).findAny().orElseThrow();
    var asker = hosts.stream().filter(host -> !host.equals(leader)).findFirst().orElseThrow();
    group
        .world()
        .network()
        .drop(
            flight ->
                flight.body() instanceof SurveyRequest
                    && flight.to().address().equals(leader.address()));

    var change = group.inject(asker, new ConfigChange.Add(List.of("b")));
    leader.submit(() -> leader.get().shards().handOver());
    group.world().await(change);

    assertThat(leader.get().controller().leading()).isFalse();
    assertThat(group.configurations().latest().getVersion()).isEqualTo(2);
  }
}
