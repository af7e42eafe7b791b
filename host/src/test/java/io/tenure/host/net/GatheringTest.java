package io.tenure.host.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatheringTest {
  private static final long MICROS = 1_000;

  private final Gathering gathering = new Gathering(0);
  private long now;

  @Test
  void nothingWaitsOnAHostWithTimeToSpare() {
    assertThat(spacingAfter(1_000, 150, 300)).isZero();
  }

  @Test
  void callersThatComeInWavesAreNotHeldUp() {
    assertThat(spacingAfter(100, 3_000, 1_500)).isZero();
  }

  @Test
  void aPauseMakesNothingWait() {
    spacingAfter(1_000, 150, 300);
    spacingAfter(1, 500_000, 0);
    assertThat(spacingAfter(1, 150, 300)).isZero();
  }

  @Test
  void aThreadThatIsNeverIdleSpacesTheOthersWorkUntilItIsAgain() {
    assertThat(spacingAfter(2_000, 100, 0)).isEqualTo(3_000 * MICROS);
    assertThat(spacingAfter(2_000, 90, 10)).isBetween(1_900 * MICROS, 2_100 * MICROS);
    assertThat(spacingAfter(2, 100, 50_000)).isZero();
  }

  private long spacingAfter(int tasks, long taskMicros, long idleMicros) {
    for (int i = 0; i < tasks; i++) {
      gathering.work(now);
      now += taskMicros * MICROS;
      gathering.idle(now);
      now += idleMicros * MICROS;
    }
    return gathering.spacingNanos();
  }
}
