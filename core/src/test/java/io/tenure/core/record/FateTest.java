package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.change.Loss;
import io.tenure.core.wire.Head;
import java.util.function.IntFunction;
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
          HELD    | NONE    | false | SHARD          | SHARD          | AS_RECORDED | AS_RECORDED
          DELETED | NONE    | false | SHARD          | SHARD          | AS_RECORDED | AS_RECORDED
          DELETED | NONE    | true  | NOTHING        | NOTHING        | LOST        | LOST
          MOVED   | NONE    | false | NOTHING        | SHARD          | AS_RECORDED | AS_RECORDED
          MOVED   | HELD    | false | NOTHING        | SHARD          | AS_RECORDED | AS_RECORDED
          MOVED   | DELETED | true  | NOTHING        | NOTHING        | LOST        | LOST
          MOVED   | NONE    | false | LATEST_CHANGES | NOTHING        | LOST        | LOST
          MOVED   | HELD    | false | LATEST_CHANGES | NOTHING        | KEPT        | KEPT
          MOVED   | DELETED | false | LATEST_CHANGES | LATEST_CHANGES | KEPT        | KEPT
          MOVED   | HELD    | false | LATEST_CHANGES | RECORD         | HELD_BACK   | KEPT
          MOVED   | NONE    | false | LATEST_CHANGES | SHARD          | LOST        | LOST
          MOVED   | HELD    | false | RECORD         | NOTHING        | LOST        | LOST
          MOVED   | HELD    | false | SHARD          | NOTHING        | LOST        | LOST
          """)
  void isDecidedByThoseAlone(
      Head.Kind kind,
      Head.Kind carrying,
      boolean lost,
      Loss atReceiver,
      Loss atOther,
      Fate fate,
      Fate onceAgreed) {
    Head latest =
        Head.newBuilder()
            .setKind(kind)
            .setCarrying(carrying)
            .setLost(lost)
            .setMovedTo(RECEIVER)
            .build();

    IntFunction<Loss> atSeat = seat -> seat == RECEIVER ? atReceiver : atOther;

    assertThat(Fate.of(latest, atSeat, IntStream.of(RECEIVER, 2), () -> false)).isEqualTo(fate);
    assertThat(Fate.of(latest, atSeat, IntStream.of(RECEIVER, 2), () -> true))
        .isEqualTo(onceAgreed);
  }
}
