package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.DIRECTORY;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static io.tenure.sim.objects.Forgetting.OWNERS_STOP_SECONDS;
import static io.tenure.sim.objects.Forgetting.idIn;
import static io.tenure.sim.objects.GoneKeepersTest.assertHandedOver;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.tenure.client.Holding;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimClient;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster gives up shards of the directory alone, in which nothing has an owner. */
class DirectoryGiveUpTest {
  private final String id = idIn(INVENTORY, 0, "p");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void itsOwnersKeepTheirObjectsAndGoOnClaiming(int clusters) {
    var stage = new Stage(List.of("a", "b", "c", "d", "e", "f").subList(0, clusters));
    var forgetting = new Forgetting(stage);
    SimClient owner = stage.client("a");
    String atRest = idIn(INVENTORY, 0, "at rest");
    stage.put("a", "inventory", atRest, "bow");
    List<Holding> held =
        List.of(stage.hold("a", "inventory", id), stage.await(owner.mint("escrow")));
    long session = stage.await(owner.session());

    forgetting.giveUp("a", DIRECTORY, 0);
    stage.put("a", "inventory", idIn(INVENTORY, 0, "new"), "axe");
    forgetting.giveUp("a", DIRECTORY, 1);
    assertHandedOver(stage, "a");

    assertThat(held).allMatch(Holding::isOwned);
    held.forEach(each -> stage.await(owner.write(each, "sword")));
    assertThat(Stage.text(stage.hold("a", "inventory", atRest))).isEqualTo("bow");
    stage.await(owner.mint("escrow"));
    assertThat(stage.await(owner.session())).isEqualTo(session);
    assertThat(stage.await(stage.group.node("a").group().operator().status()).clusters())
        .extracting(GroupStatus.Cluster::state)
        .containsOnly("joined");
    stage.group.check();
  }

  @Test
  void noOtherClusterCreatesAnOwnedObjectWhoseEntryIsGone() {
    var stage = Stage.of("a", "b");
    var forgetting = new Forgetting(stage);
    Holding held = stage.hold("a", "inventory", id);
    forgetting.stallSweeps();
    forgetting.giveUp("b", DIRECTORY, 0);
    forgetting.giveUp("a", DIRECTORY, 0);
    forgetting.drop(ClusterRequest::hasScout);
    stage.run(OWNERS_STOP_SECONDS);

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> stage.hold("b", "inventory", id))
        .withMessageContaining("owned");
    assertThat(held.isOwned()).isTrue();
    stage.group.check();
  }

  @Test
  void itsVotesCountAgainAfterLaterChanges() {
    var stage = Stage.of("a", "b", "c");
    new Forgetting(stage).giveUp("a", DIRECTORY, 0);
    stage.awaitHandover("a");
    stage.group.change("b", new ConfigChange.Inject(List.of("a", "b", "c"), false, null));
    stage.awaitHandover("a");
    stage.darken("c");

    stage.put("b", "inventory", id, "sword");
    stage.group.check();
  }

  @Test
  void aLaterLossOfObjectsStillStopsTheirOwners() {
    var stage = Stage.of("a", "b", "c");
    var forgetting = new Forgetting(stage);
    forgetting.giveUp("a", DIRECTORY, 0);
    long session = stage.holdDeaf("a", "inventory", id).getSession();

    forgetting.giveUp("a", INVENTORY, 0);
    assertHandedOver(stage, "a");

    assertThat(stage.group.node("a").sessions().live(session)).isNull();
    assertThat(stage.shown("b", "inventory", id)).isEqualTo("LOST");
  }

  @Test
  void anAbandonmentWaitsFromTheRetirementAndNotFromTheGiveUp() {
    var stage = Stage.of("a", "b", "c");
    new Forgetting(stage).giveUp("a", DIRECTORY, 0);
    stage.run(OWNERS_STOP_SECONDS);
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.run(25);

    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(
            () ->
                stage.await(
                    stage.group.inject(stage.group.host("b/h1"), new ConfigChange.Abandon("a"))))
        .withMessageContaining("can be abandoned in");

    stage.abandon("b", "a");
    assertHandedOver(stage, "b");
  }
}
