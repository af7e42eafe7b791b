package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final long MICROS = 1_000;

  private final Gathering gathering = new Gathering();
  private long now;

  @Test
  void nothingWaitsOnAHostWithTimeToSpare() {
    assertThat(stretches(1_000, 3, 50)).isZero();
    assertThat(gathering.spacingNanos()).isZero();
  }

  @Test
  void aPauseOrALargeStateMakesNothingWait() {
    assertThat(stretches(100, 2, 1_500)).isZero();
    assertThat(stretches(1, 3, 500_000)).isZero();
    assertThat(gathering.spacingNanos()).isZero();
  }

  @Test
  void aBusyThreadRestsForAsLongAsItWorks() {
    assertThat(stretches(100, 7, 100)).isBetween(650 * MICROS, 700 * MICROS);
    assertThat(gathering.spacingNanos()).isZero();
    assertThat(gathering.idle(now)).as("with no work since").isZero();
  }

  @Test
  void aThreadThatIsNeverIdleSpacesTheOthersWorkUntilItIsAgain() {
    work(10_000, 100);
    assertThat(gathering.spacingNanos()).isBetween(2_900 * MICROS, 3_000 * MICROS);
    assertThat(gathering.idle(now)).isEqualTo(1_000 * MICROS);

    assertThat(stretches(50, 2, 50)).isZero();
    assertThat(gathering.spacingNanos()).isZero();
  }

  /** Returns the rest after the last. */
  private long stretches(int count, int tasks, long taskMicros) {
    long rest = 0;
    for (int i = 0; i < count; i++) {
      now += 1_000 * MICROS;
      work(tasks, taskMicros);
      rest = gathering.idle(now);
    }
    return rest;
  }

  private void work(int tasks, long taskMicros) {
    for (int i = 0; i < tasks; i++) {
      gathering.task(now);
      now += taskMicros * MICROS;
    }
  }
}
