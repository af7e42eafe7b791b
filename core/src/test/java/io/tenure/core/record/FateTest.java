package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Loss;
import io.tenure.core.wire.Head;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The latest record of an object, and the losses of the seat that it names and of another. */
class FateTest {
  private static final int RECEIVER = 1;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          HELD    | NONE    | false | SHARD          | SHARD          | AS_RECORDED
          DELETED | NONE    | false | SHARD          | SHARD          | AS_RECORDED
          DELETED | NONE    | true  | NOTHING        | NOTHING        | LOST
          MOVED   | NONE    | false | NOTHING        | SHARD          | AS_RECORDED
          MOVED   | HELD    | false | NOTHING        | SHARD          | AS_RECORDED
          MOVED   | DELETED | true  | NOTHING        | NOTHING        | LOST
          MOVED   | NONE    | false | LATEST_CHANGES | NOTHING        | LOST
          MOVED   | HELD    | false | LATEST_CHANGES | NOTHING        | KEPT
          MOVED   | DELETED | false | LATEST_CHANGES | LATEST_CHANGES | KEPT
          MOVED   | HELD    | false | LATEST_CHANGES | RECORD         | LOST
          MOVED   | HELD    | false | RECORD         | NOTHING        | LOST
          MOVED   | HELD    | false | SHARD          | NOTHING        | LOST
          """)
  void isDecidedByThoseAlone(
      Head.Kind kind, Head.Kind carrying, boolean lost, Loss atReceiver, Loss atOther, Fate fate) {
    Head latest =
        Head.newBuilder()
            .setKind(kind)
            .setCarrying(carrying)
            .setLost(lost)
            .setMovedTo(RECEIVER)
            .build();

    assertThat(
            Fate.of(
                latest, seat -> seat == RECEIVER ? atReceiver : atOther, IntStream.of(RECEIVER, 2)))
        .isEqualTo(fate);
  }
}
