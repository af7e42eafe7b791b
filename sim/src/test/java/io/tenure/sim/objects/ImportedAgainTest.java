package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.catalog.Importer;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.record.Wrapped;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.RestoreOutcome;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An import meets objects that are there already. */
final class ImportedAgainTest {
  private static final String CLASS = "inventory";

  private final Stage stage = Stage.of("a", "b");
  private final Importer importer = stage.group.node("a").objects().importer();

  @ParameterizedTest
  @CsvSource({
    "0, 0, RESTORE_IDENTICAL",
    "4000000000000, 4000000000000, RESTORE_IDENTICAL",
    "0, 4000000000000, RESTORE_KEPT",
    "4000000000000, 0, RESTORE_KEPT",
    "4000000000000, 4000000000001, RESTORE_KEPT"
  })
  void aLineIsTheSameOnlyWithTheSameDueTime(long stored, long line, RestoreOutcome outcome) {
    assertThat(stage.await(load("ann", stored))).isEqualTo(RestoreOutcome.RESTORE_CREATED);

    assertThat(stage.await(load("ann", line))).isEqualTo(outcome);
  }

  @ParameterizedTest
  @CsvSource({"0", "4000000000000"})
  void aClosedClassKnowsALineThatItHasAndTakesNoOther(long dueMs) {
    stage.await(load("ann", dueMs));
    close();

    assertThat(stage.await(load("ann", dueMs))).isEqualTo(RestoreOutcome.RESTORE_IDENTICAL);
    assertThat(stage.refusal(load("bob", dueMs))).isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void aClosedClassKnowsADeletedNameThatItHasAndTakesNoOther() {
    stage.await(loadDeleted("ann", 1_000));
    close();

    assertThat(stage.await(loadDeleted("ann", 1_000))).isEqualTo(RestoreOutcome.RESTORE_KEPT);
    assertThat(stage.refusal(loadDeleted("ann", 2_000))).isEqualTo(ErrorCode.INVALID);
    assertThat(stage.refusal(loadDeleted("bob", 1_000))).isEqualTo(ErrorCode.INVALID);
  }

  private void close() {
    stage.group.change("a", new ConfigChange.Close(CLASS, true));
    stage.run(2);
  }

  private Async<RestoreOutcome> load(String id, long dueMs) {
    var line = line(id, Envelope.newBuilder().setDueMs(dueMs));
    return Async.attempt(() -> importer.load(CLASS, line, false)).then(List::getFirst);
  }

  private Async<RestoreOutcome> loadDeleted(String id, long postsAfterMs) {
    var line = line(id, Envelope.newBuilder().setPostsAfterMs(postsAfterMs));
    return Async.attempt(() -> importer.loadDeleted(CLASS, line)).then(List::getFirst);
  }

  private static List<Importer.Line> line(String id, Envelope.Builder envelope) {
    var body = new Wrapped(envelope.build(), ByteString.copyFromUtf8("sword"));
    return List.of(new Importer.Line(id, body, 1, null));
  }
}
