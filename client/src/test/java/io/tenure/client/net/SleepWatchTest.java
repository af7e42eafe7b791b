package io.tenure.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SleepWatchTest {
  private long nanos = -5;
  private long millis = 1_800_000_000_000L;
  private final SleepWatch watch = new SleepWatch(() -> nanos, () -> millis);

  @Test
  void countsOnlyTheTimeForWhichTheWallClockRanAheadAlone() {
    nanos += 3_000_000_000L;
    millis += 3_000;
    assertThat(watch.sleptNanos()).isZero();
    millis -= 60_000;
    assertThat(watch.sleptNanos()).isZero();
    millis += 20_000;
    assertThat(watch.sleptNanos()).isEqualTo(20_000_000_000L);
  }
}
