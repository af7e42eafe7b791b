package io.tenure.sim.objects;

import static io.tenure.core.wire.RestoreOutcome.RESTORE_CREATED;
import static io.tenure.core.wire.RestoreOutcome.RESTORE_IDENTICAL;
import static io.tenure.core.wire.RestoreOutcome.RESTORE_KEPT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.catalog.Importer;
import io.tenure.core.gateway.ObjectService;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.RestoreOutcome;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports of a deleted name that had taken posts. */
final class ImportedTombstonesTest {
  private final Stage stage = Stage.of("a", "b", "c");
  private final Exchanges story = new Exchanges(stage);
  private final long issued = stage.world.wallMillis();

  @ParameterizedTest
  @CsvSource({"inventory, a", "inventory, b", "escrow, b"})
  void fenceANameThatWasDeletedHereToo(String className, String lastHome) {
    stage.put("a", className, "ann", "early");
    stage.await(stage.client(lastHome).delete(stage.hold(lastHome, className, "ann")));

    importDeleted(className, "c");

    assertThat(importObject(className, "c")).isEqualTo(RESTORE_KEPT);
    stage.put("c", className, "ann", "next");
    assertFenced(className);
  }

  @Test
  void andAnEarlierCopyWhoseOwnerGoesOn() {
    stage.put("a", "inventory", "ann", "early");
    Holding ann = stage.hold("b", "inventory", "ann");

    importDeleted("inventory", "c");

    stage.await(stage.client("b").write(ann, "later"));
    assertThat(story.look("c", "inventory", "ann")).isEqualTo("later");
    stage.await(stage.client("b").delete(ann));
    stage.put("c", "inventory", "ann", "next");
    assertFenced("inventory");
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory", "escrow"})
  void leaveTheHomeToALaterImport(String className) {
    importDeleted(className, "a");

    assertCreatedIn(className, "b", "b");
  }

  @ParameterizedTest
  @CsvSource({"b, 1, b", "c, 1, b", "c, 11, c", "a, 11, a"})
  void unlessAClaimantIsExpectedElsewhere(String wanted, int secondsLater, String home) {
    importDeleted("inventory", "a");
    stage.await(stage.client("b").prefetch("inventory", "ann", true));
    stage.run(secondsLater);

    assertCreatedIn("inventory", wanted, home);
  }

  @Test
  void keepNoObjectOutOnceTheirClusterIsRetired() {
    importDeleted("inventory", "a");
    stage.retire("b", "a", "b");
    stage.awaitHandover("b");

    assertCreatedIn("inventory", "c", "c");
  }

  @Test
  void doNotLetALaterImportReplaceAGamesObject() {
    importDeleted("inventory", "a");
    Holding ann =
        stage.await(stage.client("b").activate("inventory", "ann", Claim.FAIL.orCreate()));

    assertThat(importObject("inventory", "c")).isEqualTo(RESTORE_KEPT);
    stage.await(stage.client("b").delete(ann));
    assertThat(importObject("inventory", "c")).isEqualTo(RESTORE_KEPT);
  }

  private void assertCreatedIn(String className, String wanted, String home) {
    assertThat(importObject(className, wanted)).isEqualTo(RESTORE_CREATED);
    assertThat(importObject(className, wanted)).isEqualTo(RESTORE_IDENTICAL);
    assertThat(stage.await(objects().inspector().show(className, "ann", false, false)).home())
        .isEqualTo(home);
    assertFenced(className);
    assertThat(stage.get("c", className, "ann")).isEqualTo("imported");
  }

  private void assertFenced(String className) {
    assertThat(story.post("c", className, "ann", "old", issued)).isEqualTo("TOO_OLD");
    assertThat(story.post("c", className, "ann", "new", issued + 1)).isEqualTo("new");
  }

  private void importDeleted(String className, String home) {
    var body = new Wrapped(Envelope.newBuilder().setPostsAfterMs(issued).build(), ByteString.EMPTY);
    var line = new Importer.Line("ann", body, 1, home);
    stage.await(objects().importer().loadDeleted(className, List.of(line)).then(Async::all));
  }

  private RestoreOutcome importObject(String className, String home) {
    var line = new Importer.Line("ann", ByteString.copyFromUtf8("imported"), 1, home);
    return stage
        .await(objects().importer().load(className, List.of(line), false).then(Async::all))
        .getFirst();
  }

  private ObjectService objects() {
    return stage.group.node("c").objects();
  }
}
