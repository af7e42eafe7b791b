package io.tenure.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RangesTest {
  @Test
  void behavesLikeASetOfPositions() {
    var random = new SplittableRandom(1);
    var model = new BitSet();
    Ranges ranges = Ranges.NONE;
    for (int step = 0; step < 5000; step++) {
      int after = random.nextInt(60);
      int through = after + random.nextInt(8);
      boolean add = random.nextBoolean();
      ranges = add ? ranges.plus(after, through) : ranges.minus(after, through);
      model.set(after + 1, through + 1, add);

      int stretches = 0;
      for (int position = 1; position < 70; position++) {
        assertThat(ranges.contains(position)).isEqualTo(model.get(position));
        stretches += model.get(position) && !model.get(position - 1) ? 1 : 0;
      }
      assertThat(ranges.list()).hasSize(stretches);
    }
  }
}
