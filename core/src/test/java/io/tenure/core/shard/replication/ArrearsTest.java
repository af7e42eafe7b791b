package io.tenure.core.shard.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Scheduler;
import io.tenure.core.work.Timings;
import org.junit.jupiter.api.Test;

class ArrearsTest {
  private static final int SMALL = 2 << 10;
  private static final int LARGE = 300 << 10;

  private final Clock clock = new Clock();
  private final Arrears arrears = new Arrears(clock);

  @Test
  void oneLargeStateAtAHostThatIsMerelyLateIsNoQueue() {
    syncSlowly(SMALL);
    arrears.owe(LARGE);
    arrears.owe(SMALL);

    assertThat(arrears.waitNanos()).isLessThan(Timings.CLAIM_PATIENCE_NANOS);
  }

  @Test
  void largeStatesAtAHostThatIsSlowWithThemAreOne() {
    syncSlowly(LARGE);
    for (int i = 0; i < 4; i++) {
      arrears.owe(LARGE);
    }

    assertThat(arrears.waitNanos()).isGreaterThan(Timings.CLAIM_PATIENCE_NANOS);
  }

  @Test
  void theFirstAnswerAfterAStallDoesNotMultiplyThatStall() {
    syncSlowly(LARGE);
    for (int i = 0; i < 50; i++) {
      sync(100 << 10, 5);
    }
    arrears.owe(SMALL);
    Arrears.Lot stalled = arrears.begin(SMALL);
    for (int i = 0; i < 1_000; i++) {
      arrears.owe(SMALL);
    }
    clock.nanos += MILLISECONDS.toNanos(100);
    arrears.clear(stalled);

    assertThat(arrears.slow()).isTrue();
    assertThat(arrears.waitNanos()).isLessThan(Timings.CLAIM_PATIENCE_NANOS);
  }

  @Test
  void aBurstAtASlowDiskIsForeseenBeforeItsNextAnswer() {
    for (int i = 0; i < 100; i++) {
      sync(LARGE, 2);
    }
    for (int i = 0; i < 10; i++) {
      sync(LARGE, 150);
    }
    for (int i = 0; i < 10; i++) {
      arrears.owe(LARGE);
    }

    assertThat(arrears.waitNanos())
        .isBetween(MILLISECONDS.toNanos(1_400), MILLISECONDS.toNanos(1_600));
  }

  private void syncSlowly(long work) {
    for (int i = 0; i < 3; i++) {
      sync(work, 150);
    }
  }

  private void sync(long work, int millis) {
    arrears.owe(work);
    Arrears.Lot lot = arrears.begin(work);
    clock.nanos += MILLISECONDS.toNanos(millis);
    arrears.clear(lot);
  }

  private static final class Clock implements Scheduler {
    long nanos;

    @Override
    public long nowNanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return 0;
    }

    @Override
    public Timer after(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void soon(Runnable task) {
      throw new UnsupportedOperationException();
    }
  }
}
