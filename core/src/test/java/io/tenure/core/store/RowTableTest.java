package io.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.store.KeyHash.Digest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RowTableTest {
  private final RowTable table = new RowTable();
  private final Random random = new Random(1);

  @Test
  void agreesWithAMapAsItGrowsAndShrinks() {
    var model = new HashMap<Digest, Row>();
    for (int wave = 0; wave < 6; wave++) {
      for (int step = 0; step < 20_000; step++) {
        Row row = row(random.nextInt(6000));
        int number = table.find(row.key());
        assertThat(number == RowTable.ABSENT ? null : table.get(number))
            .isEqualTo(model.get(row.key()));
        if (wave % 2 == 1 && table.size() > 0) {
          number = random.nextInt(table.size());
          model.remove(table.get(number).key());
          table.remove(number);
        } else if (model.put(row.key(), row) == null) {
          add(row);
        } else {
          set(number, row);
        }
      }
      assertThat(table.size()).isEqualTo(model.size());
    }
  }

  @Test
  void aPassFromTheTopMeetsEveryRowThatStays() {
    var unmet = new HashSet<Digest>();
    for (int key = 0; key < 3000; key++) {
      add(row(key));
      unmet.add(row(key).key());
    }
    for (int left = table.size(); left > 0; left = Math.min(left, table.size())) {
      unmet.remove(table.get(--left).key());
      int victim = random.nextInt(table.size());
      unmet.remove(table.get(victim).key());
      table.remove(victim);
      if (random.nextBoolean()) {
        add(row(10_000 + left));
      }
    }
    assertThat(unmet).isEmpty();
  }

  private void add(Row row) {
    set(table.add(row.key().high(), row.key().low()), row);
  }

  private void set(int number, Row row) {
    table.set(number, row.position(), row.headAt(), row.bodyAt(), row.headBytes(), row.bodyBytes());
  }

  private Row row(int key) {
    // Pairs of keys share the half that picks the bucket.
    var digest = new Digest(key, new Random(key / 2).nextLong());
    return new Row(digest, random.nextLong(), random.nextLong(), random.nextLong(), key, key + 1);
  }
}
