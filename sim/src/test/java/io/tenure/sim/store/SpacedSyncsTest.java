package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpacedSyncsTest {
  private static final int CHANGES = 300;
  private static final int MARK_TAG = 0x4d524b32;

  private final Rig rig = new Rig(1, 1L << 33);
  private int writes;
  private int synced;
  private long longestWaitNanos;

  @Test
  void aHostThatIsBehindSyncsSeldomAndEachChangeInTime() {
    rig.machine.spaceWork(Duration.ofMillis(3));
    changeEveryMillisecond();
    assertThat(writes).isBetween(CHANGES / 4, CHANGES * 2 / 5);
    assertThat(Duration.ofNanos(longestWaitNanos)).isLessThan(Duration.ofMillis(8));
  }

  @Test
  void anyOtherSyncsEachChangeAtOnce() {
    changeEveryMillisecond();
    assertThat(writes).isGreaterThanOrEqualTo(CHANGES);
  }

  private void changeEveryMillisecond() {
    rig.machine.disk().watch(bytes -> writes += bytes.getInt(4) == MARK_TAG ? 0 : 1);
    for (int key = 0; key < CHANGES; key++) {
      rig.put(1, key, 100);
      long began = rig.world.nowNanos();
      rig.store()
          .sync(
              () -> {
                synced++;
                longestWaitNanos = Math.max(longestWaitNanos, rig.world.nowNanos() - began);
              });
      rig.world.runFor(Duration.ofMillis(1));
    }
    rig.world.runFor(Duration.ofMillis(10));
    assertThat(synced).isEqualTo(CHANGES);
  }
}
