package io.tenure.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ServedCallsTest {
  private final ServedCalls calls = new ServedCalls();

  @Test
  void anOvertakenRequestIsServedButOnlyOnce() {
    assertThat(calls.isFirst(7, 2)).isTrue();
    assertThat(calls.isFirst(7, 1)).isTrue();
    assertThat(calls.isFirst(7, 1)).isFalse();
    assertThat(calls.isFirst(8, 1)).isTrue();
  }

  @Test
  void aRepeatIsDroppedHoweverLateItComes() {
    assertThat(LongStream.range(1, 1_000).allMatch(call -> calls.isFirst(7, call))).isTrue();
    assertThat(LongStream.range(1, 1_000).anyMatch(call -> calls.isFirst(7, call))).isFalse();
  }
}
