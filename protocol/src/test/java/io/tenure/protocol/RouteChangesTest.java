package io.tenure.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.protocol.wire.Routes;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteChangesTest {
  /** Each shard is led by the first host from its own number on that is not down. */
  private static Routes table(long position, int hosts, Set<Integer> down) {
    List<Integer> up =
        IntStream.range(0, hosts).boxed().filter(host -> !down.contains(host)).toList();
    var table = Routes.newBuilder().setPosition(position);
    up.forEach(host -> table.addHosts("10.0.0." + host + ":7400").addRacks(host % 5));
    var shards = table.addClassesBuilder().setClassName("inventory");
    for (int shard = 0; shard < 1_024; shard++) {
      int at = Collections.binarySearch(up, shard % hosts);
      int next = at < 0 ? -at - 1 : at;
      shards.addPrimaries(next < up.size() ? next : -1);
    }
    return table.build();
  }

  @Test
  void anyHostsThatComeAndGoAreToldAsChanges() {
    var random = new Random(1);
    Routes last = table(1, 20, Set.of());
    for (int position = 2; position < 100; position++) {
      Routes next =
          table(
              position, 20, new HashSet<>(random.ints(random.nextInt(9), 0, 20).boxed().toList()));

      Routes changes = RouteChanges.between(last, next);

      assertThat(changes.hasChanges()).isTrue();
      assertThat(RouteChanges.apply(last, changes)).isEqualTo(next);
      last = next;
    }
  }

  @Test
  void theLossOfOneHostAmongHundredsIsAFewDozenBytes() {
    Routes next = table(2, 214, Set.of(7));

    assertThat(next.getSerializedSize()).isGreaterThan(5_000);
    assertThat(RouteChanges.between(table(1, 214, Set.of()), next).getSerializedSize())
        .isLessThan(50);
  }

  @Test
  void aNewClassComesInAWholeTable() {
    Routes last = table(1, 3, Set.of());
    Routes next =
        last.toBuilder().addClasses(last.getClasses(0).toBuilder().setClassName("escrow")).build();

    assertThat(RouteChanges.between(last, next)).isEqualTo(next);
  }

  @Test
  void changesToAnotherTableAreNotApplied() {
    Routes changes = RouteChanges.between(table(2, 9, Set.of()), table(3, 9, Set.of(8)));

    assertThat(RouteChanges.apply(table(1, 9, Set.of()), changes)).isNull();
    assertThat(RouteChanges.apply(table(2, 3, Set.of()), changes)).isNull();
  }
}
