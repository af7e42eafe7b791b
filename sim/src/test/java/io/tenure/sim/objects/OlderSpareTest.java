package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.port.Release;
import io.tenure.core.wire.PageRequest;
import io.tenure.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The joined cluster has letters, and a spare one runs a release that knows none. */
final class OlderSpareTest {
  private final Stage stage =
      new Stage(
          new World(1), 3, group -> group.host("b/h1").install(Release.V0_3_1), List.of("a"), "b");

  @Test
  void itIsSentNoEnvelopeUntilItIsUpgraded() {
    stage.put("a", "inventory", "bob", "sword");
    assertThat(list()).hasSize(1);
    assertThat(new Exchanges(stage).post("a", "inventory", "bob", "k", stage.world.wallMillis()))
        .isEqualTo("new");

    assertThatThrownBy(this::list).hasMessageContaining("upgrade it");
    assertThatThrownBy(
            () ->
                stage.await(
                    stage
                        .group
                        .node("b")
                        .objects()
                        .inspector()
                        .show("inventory", "bob", true, false)))
        .hasMessageContaining("upgrade it");

    stage.group.host("b/h1").kill();
    stage.group.host("b/h1").install(Release.CURRENT);
    stage.group.host("b/h1").start();
    stage.run(20);
    assertThat(list()).singleElement().extracting(ObjectInfo::envelope).isNotNull();
  }

  private List<ObjectInfo> list() {
    var all = PageRequest.newBuilder().setStates(true).setEndHash(Pages.HASH_END).build();
    return stage
        .await(stage.group.node("b").objects().pages().read("inventory", 1, false, all))
        .objects();
  }
}
