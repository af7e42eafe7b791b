package io.tenure.core.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.CopyNeed;
import io.tenure.core.wire.LayoutOrders;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host whose disks and network could copy 1,000 MiB a second. */
class ThrottleTest implements Scheduler {
  private final List<Runnable> timers = new ArrayList<>();
  private long millis;

  @ParameterizedTest
  @CsvSource({
    "true, true, 0, 64",
    "true, true, 32, 32",
    "true, false, 0, 64",
    "false, true, 0, 64"
  })
  void theRateThatIsShownHoldsHoweverLongCopyingLasts(
      boolean inCells, boolean refill, long orderedMib, int mib) {
    LayoutOrders.Builder orders = LayoutOrders.newBuilder().setBytesPerSecond(orderedMib << 20);
    if (inCells) {
      orders.getCellsBuilder().addCellsBuilder();
    }
    var throttle = new Throttle(this);
    throttle.follow(orders.build());

    assertThat(Orders.bytesPerSecond(orders.build())).isEqualTo((long) mib << 20);
    for (int period = 0; period < 4; period++) {
      assertThat(mibPerSecond(throttle, refill, 9)).isBetween(mib - 2, mib);
    }
  }

  private int mibPerSecond(Throttle throttle, boolean refill, int seconds) {
    int mib = 0;
    Async<?> page = Async.DONE;
    for (long end = millis + 1_000L * seconds; millis < end; millis++) {
      List<Runnable> due = List.copyOf(timers);
      timers.clear();
      due.forEach(Runnable::run);
      if (page.isDone()) {
        page = throttle.spend(1 << 20, refill ? CopyNeed.REFILL : CopyNeed.MOVE);
        mib++;
      }
    }
    return mib / seconds;
  }

  @Override
  public long nowNanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public void soon(Runnable task) {
    timers.add(task);
  }
}
