package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Something else takes most of the disk, at various points between and within sweeps. */
class ShrinkingDiskTest {
  private static final int RECORDS = 50_000;
  private static final int BODY_BYTES = 200;
  private static final long BOUND_BYTES = 80L << 20;

  private final Rig rig = new Rig(1, 1L << 30);

  @ParameterizedTest
  @ValueSource(ints = {300, 340, 380, 420, 460, 500, 540, 580})
  void aSweepUnderWayEndsBeforeTheBoundIsPassed(int roundsBefore) {
    rig.store().keepFree(reachable -> BOUND_BYTES * 110 / 100);
    for (int round = 0; round < roundsBefore; round++) {
      overwriteSome();
    }
    rig.machine.disk().fillUntilFree(BOUND_BYTES * 115 / 100);
    long leastFree = Long.MAX_VALUE;
    for (int round = 0; round < 200; round++) {
      overwriteSome();
      leastFree = Math.min(leastFree, rig.machine.disk().freeBytes());
    }
    assertThat(leastFree).isGreaterThan(BOUND_BYTES);
  }

  private void overwriteSome() {
    for (int i = 0; i < 500; i++) {
      rig.put(1, rig.random.nextInt(RECORDS), BODY_BYTES);
    }
    rig.sync();
  }
}
