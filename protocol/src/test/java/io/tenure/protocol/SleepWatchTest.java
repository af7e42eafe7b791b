package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SleepWatchTest {
  private static final long MINUTE = 60_000_000_000L;

  private long wall = 1_000_000 * MINUTE;
  private long boot = 7 * MINUTE;
  private final SleepWatch watch = new SleepWatch(() -> -5, () -> wall, () -> boot);

  @Test
  void countsASuspension() {
    wall += MINUTE;
    boot += MINUTE;
    assertThat(watch.sleptNanos()).isEqualTo(MINUTE);
  }

  @Test
  void withOnlyAWallClockASuspensionCountsEvenAfterThatWasSetBack() {
    var offLinux = new SleepWatch(() -> -5, () -> wall, () -> wall);
    wall -= 60 * MINUTE;
    assertThat(offLinux.sleptNanos()).isZero();
    wall += MINUTE;
    assertThat(offLinux.sleptNanos()).isEqualTo(MINUTE);
  }

  @Test
  void aWallClockThatIsSetEitherWayCountsForNothing() {
    wall += 60 * MINUTE;
    assertThat(watch.sleptNanos()).isZero();
    wall -= 90 * MINUTE;
    assertThat(watch.sleptNanos()).isZero();
  }
}
