package io.tenure.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LongMapTest {
  @Test
  void itBehavesAsASortedMapAndLeavesItsEarlierSelvesAlone() {
    var random = new Random(1);
    for (long mask : new long[] {0x3f, 0x3c7, 0x3_0000_00c3L, 0x7000_0100_0004_0041L}) {
      LongMap<Object> map = LongMap.empty();
      var model = new TreeMap<Long, Object>();
      for (int round = 0; round < 200; round++) {
        LongMap<Object> earlier = map;
        var earlierModel = new TreeMap<>(model);
        for (int step = random.nextInt(20); step > 0; step--) {
          long key = random.nextLong() & mask;
          if (random.nextInt(200) > round) {
            model.put(key, new Object());
            map = map.with(key, model.get(key));
          } else {
            model.remove(key);
            map = map.without(key);
          }
          assertThat(map.get(key ^ 1)).isSameAs(model.get(key ^ 1));
        }
        assertThat(map.values()).containsExactlyElementsOf(model.values()).hasSize(map.size());
        assertThat(earlier.values()).containsExactlyElementsOf(earlierModel.values());
        assertThat(difference(map, earlier)).isEqualTo(difference(model, earlierModel));
        assertThat(difference(earlier, map)).isEqualTo(difference(earlierModel, model));
      }
    }
  }

  private static Map<Long, Object> difference(LongMap<Object> one, LongMap<Object> other) {
    var found = new TreeMap<Long, Object>();
    one.forEachNotIn(other, found::put);
    return found;
  }

  private static Map<Long, Object> difference(Map<Long, Object> one, Map<Long, Object> other) {
    var left = new HashMap<>(one);
    other.forEach(left::remove);
    return left;
  }
}
