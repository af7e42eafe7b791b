package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Holding;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A look-up gives a final answer only when a claim would get it too. */
class LookUpTest {
  private final Stage stage = new Stage(List.of("a", "b", "c", "d", "e"), "new");

  @Test
  void anObjectThatLeftAnAbandonedClusterIsNotLostWhileItsHomeIsSilent() {
    stage.put("a", "inventory", "p", "sword");
    stage.get("c", "inventory", "p");
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.abandon("b", "a");
    stage.run(30);
    assertThat(stage.await(show("b", "inventory", "p")).home()).isEqualTo("c");

    stage.darken("c");
    assertThat(stage.refusal(show("b", "inventory", "p"))).isEqualTo(ErrorCode.UNAVAILABLE);

    stage.retire("b", "c", "b");
    assertThat(stage.refusal(show("b", "inventory", "p"))).isEqualTo(ErrorCode.STRANDED);
  }

  @Test
  void anObjectOfAClusterThatThisOneHasNotHeardOfIsNotDenied() {
    stage.darken("a");
    stage.group.change("b", new ConfigChange.Add(List.of("new")));
    stage.run(30);
    Holding minted = stage.await(stage.client("new").mint("inventory"));

    assertThat(stage.refusal(show("a", "inventory", minted.id()))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aClusterThatWasCutOffAndRetiredDoesNotShowItsOldState() {
    stage.put("a", "escrow", "e", "old");
    stage.darken("a");
    stage.retire("b", "a", "b");
    stage.put("b", "escrow", "e", "new");

    assertThat(stage.refusal(show("a", "escrow", "e"))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private Async<ObjectInfo> show(String cluster, String className, String id) {
    return stage.group.node(cluster).objects().inspector().show(className, id, true, false);
  }
}
