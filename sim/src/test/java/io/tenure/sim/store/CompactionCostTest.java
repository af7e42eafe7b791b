package io.tenure.sim.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class CompactionCostTest {
  private static final int RECORDS = 4000;
  private static final int BODY_BYTES = 8000;
  private static final int ROUND_RECORDS = 500;

  private final Rig rig = new Rig(1, 1L << 30);
  private long writtenBytes;

  @Test
  void onARoomyDiskSweepsMoveLittleAndSpreadItOut() {
    rig.machine.disk().watch(data -> writtenBytes += data.remaining());
    var rounds = new LongSummaryStatistics();
    for (int round = 0; round < 100; round++) {
      writtenBytes = 0;
      overwriteSome();
      if (round >= 40) {
        rounds.accept(writtenBytes);
      }
    }
    double clientsBytes = ROUND_RECORDS * BODY_BYTES;
    assertThat(rounds.getAverage() / clientsBytes).isLessThan(1.15);
    assertThat(rounds.getMax() / clientsBytes).isLessThan(1.4);
    assertThat(rig.machine.disk().usedBytes()).isLessThan(5L * RECORDS * BODY_BYTES);
  }

  private void overwriteSome() {
    for (int i = 1; i <= ROUND_RECORDS; i++) {
      rig.put(1, rig.random.nextInt(RECORDS), BODY_BYTES);
      if (i % 50 == 0) {
        rig.sync();
      }
    }
  }
}
