package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Claim;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.GossipNews;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.wire.VoteCommand;
import io.tenure.sim.world.SimNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cluster a is retired, and then loses records. Its heir b is slow to hear of that. */
class UnheardLossTest {
  private static final String LOST = idIn(INVENTORY, 0, "lost");
  private static final String KEPT = idIn(INVENTORY, 1, "kept");

  private final Stage stage = Stage.of("a", "b", "c", "d");
  private final Forgetting forgetting = new Forgetting(stage);
  private final SimNetwork.Fault stalled = forgetting.stallSweeps();

  @BeforeEach
  void save() {
    stage.put("a", "inventory", LOST, "sword");
    stage.put("a", "inventory", KEPT, "bow");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHeirDoesNotTakeAShardThatWasGivenUpAtItsWord(boolean create) {
    stage.retire("c", "a", "b");
    stage.run(5);
    SimNetwork.Fault unheard = keepNewsFrom("b");
    forgetting.giveUp("a", INVENTORY, 0);

    assertThat(stage.shown("b", "inventory", KEPT)).isEqualTo("bow");
    assertLostThoughClaimedEarly(create, unheard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAClusterThatWasAbandonedAndHasComeBack(boolean create) {
    SimNetwork.Fault dark = stage.darken("a");
    stage.retire("c", "a", "b");
    stage.run(60);
    SimNetwork.Fault unheard = keepNewsFrom("b");
    stage.group.change("c", new ConfigChange.Abandon("a"));
    dark.heal();
    stage.run(8);

    assertLostThoughClaimedEarly(create, unheard);
  }

  private void assertLostThoughClaimedEarly(boolean create, SimNetwork.Fault unheard) {
    Async<String> early = claim(create ? Claim.FAIL.orCreate() : Claim.FAIL);
    stage.run(1);
    assertThat(version("b")).isLessThan(version("a"));
    unheard.heal();
    stalled.heal();

    assertThat(stage.await(early)).isIn("UNAVAILABLE", "LOST");
    stage.run(OWNERS_STOP_SECONDS);
    assertThat(stage.shown("b", "inventory", LOST)).isEqualTo("LOST");
    stage.group.check();
  }

  private Async<String> claim(Claim claim) {
    return stage
        .client("b")
        .activate("inventory", LOST, claim)
        .handle(
            held -> Async.of("granted '" + Stage.text(held) + "'"),
            refusal -> Async.of(refusal.code().name()));
  }

  private SimNetwork.Fault keepNewsFrom(String cluster) {
    return stage
        .world
        .network()
        .drop(
            flight ->
                flight.to().cluster().equals(cluster)
                    && !flight.from().cluster().equals(cluster)
                    && hasConfiguration(flight.body()));
  }

  private static boolean hasConfiguration(Object message) {
    return switch (message) {
      case GossipNews news -> news.hasConfiguration();
      case GossipReply reply -> reply.getNews().hasConfiguration();
      case VoteCommand _ -> true;
      default -> false;
    };
  }

  private long version(String cluster) {
    return stage.group.node(cluster).group().configuration().getVersion();
  }
}
