package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.PageRequest;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.Keeper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Restores that cannot make the group whole. */
class RestoreLimitsTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Keeper keeper =
      new Keeper(stage.group, () -> stage.group.hosts("b").getFirst(), Duration.ofSeconds(40));

  @Test
  void oneThatCouldNotSaveLeavesTheGroupOpen() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("b", "inventory", "bob", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("b", "inventory", "bob", "ruined");
    var rack = stage.group.hosts("a").getLast();
    rack.kill();
    stage.run(10);

    assertThatThrownBy(() -> keeper.restore(backup)).hasMessageContaining("waiting to save");

    assertThat(stage.group.configurations().latest().hasRestore()).isFalse();
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("ruined");

    rack.start();
    keeper.restore(backup);
    stage.run(2);
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  void makingRoomHalfWayChangesNothingInTheOutcome() {
    for (String className : List.of("inventory", "escrow")) {
      List.of("ann", "bob").forEach(id -> stage.put("a", className, id, "sword"));
    }
    Holding minted = stage.await(stage.client("a").mint("escrow", ByteString.copyFromUtf8("gem")));
    stage.await(stage.client("a").release(minted));
    Keeper.Backup backup = keeper.backup();
    stage.get("c", "escrow", minted.id());
    for (String className : List.of("inventory", "escrow")) {
      List.of("ann", "bob", "junk").forEach(id -> stage.put("c", className, id, "ruined"));
    }
    keeper.put(keeper.close(backup), backup, new Keeper.Name("inventory", "ann"));

    keeper.makeRoom(backup);
    stage.run(30);
    keeper.restore(backup);
    stage.run(2);

    assertThat(stage.get("b", "escrow", minted.id())).isEqualTo("gem");
    for (String className : List.of("inventory", "escrow")) {
      for (String id : List.of("ann", "bob")) {
        Holding held = stage.hold("b", className, id);
        assertThat(Stage.text(held)).isEqualTo("sword");
        assertThat(held.contents().getVersion()).isEqualTo(3);
      }
      assertThat(stage.refusal(stage.client("b").activate(className, "junk", Claim.FAIL)))
          .isEqualTo(ErrorCode.NOT_FOUND);
      assertThat(stage.hold("b", className, "junk").contents().getVersion()).isZero();
    }
  }

  @Test
  void whileOneIsUnfinishedNoListingOrLookUpIsAnswered() {
    stage.put("a", "inventory", "ann", "sword");
    Keeper.Backup backup = keeper.backup();
    keeper.makeRoom(backup);
    ObjectService objects = stage.group.node("b").objects();
    var all = PageRequest.newBuilder().setEndHash(Pages.HASH_END).build();

    assertThat(
            List.<Supplier<Async<?>>>of(
                () -> objects.inspector().show("inventory", "ann", false, false),
                () -> objects.pages().read("inventory", 1, false, all),
                () -> Async.of(objects.pages().sources("inventory"))))
        .allSatisfy(
            call ->
                assertThatThrownBy(() -> stage.await(call.get()))
                    .hasMessageContaining("a backup is being restored"));

    keeper.restore(backup);
    stage.run(2);
    assertThat(stage.await(objects.pages().read("inventory", 1, false, all)).objects()).hasSize(1);
  }

  enum WayOut {
    RACK_RETURNS,
    NEW_HOST,
    LAXER_RULE,
    CLUSTER_ABANDONED
  }

  @ParameterizedTest
  @EnumSource
  void aRackThatIsLostAfterTheClosingNeedNotReturn(WayOut way) {
    Keeper.Backup backup = loseARackAfterTheClosing();
    assertThatThrownBy(() -> keeper.restore(backup)).hasMessageContaining("add hosts");
    assertThat(stage.group.configurations().latest().hasRestore()).isTrue();
    assertThat(stage.refusal(stage.group.client("b").activate("inventory", "bob", Claim.FAIL)))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    var lost = stage.group.hosts("a").getLast();
    switch (way) {
      case RACK_RETURNS -> lost.start();
      case NEW_HOST -> stage.group.addHost("a", Map.of("rack", "new")).start();
      case LAXER_RULE ->
          stage.group.change(
              "b",
              new ConfigChange.ApplyClasses(
                  List.of(
                      new ClassSpec("inventory", 2, false, List.of("at most 1 per rack")),
                      new ClassSpec("escrow", 2, true, List.of("at most 1 per rack")))));
      case CLUSTER_ABANDONED -> {
        stage.darken("a");
        stage.retire("b", "a", "b");
        stage.abandon("b", "a");
      }
    }
    stage.run(90);
    keeper.restore(backup);
    stage.run(2);

    assertThat(stage.get("b", "inventory", "ann")).isEqualTo("sword");
    assertThat(stage.get("b", "inventory", "bob")).isEqualTo("shield");
  }

  @Test
  void aPartialOnePutsBackOnlyWhatWasChosenEvenIfThatUndoesHalfATrade() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("a", "inventory", "bob", "nothing");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", "inventory", "ann", "nothing");
    stage.put("a", "inventory", "bob", "sword");

    keeper.restore(backup, List.of(new Keeper.Name("inventory", "ann")));
    stage.run(2);

    assertThat(List.of("ann", "bob"))
        .map(id -> stage.get("a", "inventory", id))
        .containsExactly("sword", "sword");
  }

  /** The operator goes on with the restore for as long as the rack lets it. */
  private Keeper.Backup loseARackAfterTheClosing() {
    stage.put("a", "inventory", "ann", "sword");
    stage.put("b", "inventory", "bob", "shield");
    Keeper.Backup backup = keeper.backup();
    stage.put("a", "inventory", "ann", "ruined");
    keeper.close(backup);
    stage.group.hosts("a").getLast().kill();
    var _ = catchThrowable(() -> keeper.restore(backup));
    stage.run(60);
    return backup;
  }
}
