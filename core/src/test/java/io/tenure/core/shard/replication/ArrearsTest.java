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

  private void syncSlowly(long work) {
    for (int i = 0; i < 3; i++) {
      arrears.owe(work);
      Arrears.Lot lot = arrears.begin(work);
      clock.nanos += MILLISECONDS.toNanos(150);
      arrears.clear(lot);
    }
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
