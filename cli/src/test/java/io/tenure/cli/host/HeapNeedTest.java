package io.tenure.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapNeedTest {
  private static final long MIB = 1 << 20;

  @Test
  void aShortBurstTakesNoMemory() {
    assertThat(after(2048, 1, 500, 500).freePercentToGrow(20 * MIB, 64 * MIB)).isEmpty();
  }

  @Test
  void aHostThatGoesIdleMayShrinkAgain() {
    assertThat(after(2048, 500, 500, 500).isBusy()).isTrue();
    assertThat(after(2048, 500, 500, 500, 1).isBusy()).isFalse();
  }

  @Test
  void roomFollowsTheGarbageUpToAGibibyte() {
    assertThat(after(8192, 40, 40, 40).freePercentToGrow(40 * MIB, 64 * MIB)).hasValue(80);
    assertThat(after(8192, 900, 900, 900).freePercentToGrow(1024 * MIB, 1200 * MIB)).hasValue(50);
  }

  @Test
  void aHeapThatHasGrownIsNotMarkedAgain() {
    for (long most : new long[] {128, 512, 8192}) {
      HeapNeed need = after(most, 900, 900, 900);
      for (long kept = MIB; kept < 64 * MIB; kept += MIB) {
        long grown = 100 * kept / (100 - need.freePercentToGrow(kept, 64 * MIB).orElseThrow());
        assertThat(grown).isLessThanOrEqualTo(most * MIB);
        assertThat(need.freePercentToGrow(kept, grown)).isEmpty();
      }
    }
  }

  private static HeapNeed after(long maxHeapMib, long... mibEachSecond) {
    var need = new HeapNeed(maxHeapMib * MIB, 1);
    for (long mib : mibEachSecond) {
      need.noteSecond(mib * MIB);
    }
    return need;
  }
}
