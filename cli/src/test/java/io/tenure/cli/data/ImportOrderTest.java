package io.tenure.cli.data;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.directory.Directory;
import io.tenure.protocol.Ids;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImportOrderTest {
  @Test
  void namesOfOneLengthThatShareADirectoryParcelFollowEachOther() {
    List<String> parcels =
        IntStream.range(0, 120_000)
            .mapToObj(number -> "player-" + number)
            .sorted(comparingInt(ImportOrder::of))
            .map(
                id -> {
                  long entry = Ids.hash(Directory.name(1, id));
                  return id.length() + " " + Ids.shard(entry, 1_024) + " " + entry % 16;
                })
            .toList();
    long stretches =
        1
            + IntStream.range(1, parcels.size())
                .filter(i -> !parcels.get(i).equals(parcels.get(i - 1)))
                .count();
    assertThat(stretches).isEqualTo(parcels.stream().distinct().count());
  }
}
