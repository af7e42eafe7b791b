package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.record.Key;
import io.tenure.core.record.MissingRecord;
import io.tenure.core.record.ServedShard;
import io.tenure.core.store.Digests;
import io.tenure.core.wire.RuinedRecords;
import io.tenure.protocol.Ids;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the first seat of cluster a may have lost of one id. Its standbys are b and c, and the heir
 * of every cluster that leaves is d.
 */
class MissingRecordTest {
  private static final String ID = "sword";
  private static final int SEAT = 1;
  private static final int SHARD = Ids.shard(Ids.hash(ID), 2);

  private final Globe globe = new Globe("abcd");

  /** An event is a cluster and what it gives up. A star marks one beside a host of 0.3.1. */
  @ParameterizedTest(name = "survive: {0}; {1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rack    | a other-shard                 | NOTHING
          rack    | a other                       | NOTHING
          rack    | a other*                      | NOTHING
          rack    | a copy                        | NOTHING
          rack    | a record                      | RECORD
          rack    | a mark                        | NOTHING
          rack    | a other, a mark               | RECORD
          rack    | a seat, d mark                | RECORD
          rack    | a unknown                     | RECORD
          rack    | a shard                       | SHARD
          rack    | a itself                      | SHARD
          rack    | a record, a other             | RECORD
          rack    | a shard, a other              | SHARD
          rack    | c shard, a other              | NOTHING
          rack    | a other, c shard              | NOTHING
          rack    | c itself, a other             | NOTHING
          rack    | c shard, a other*             | RECORD
          rack    | a seat, d other               | NOTHING
          rack    | a seat, d inherited           | RECORD
          rack    | a seat, d shard               | SHARD
          rack    | d shard, a seat, d other      | NOTHING
          cluster | a record                      | NOTHING
          cluster | a shard                       | NOTHING
          cluster | a itself                      | NOTHING
          cluster | b shard, c itself             | NOTHING
          cluster | a other, b itself             | NOTHING
          cluster | a other*, b itself            | NOTHING
          cluster | a record, b other             | NOTHING
          cluster | b other, a itself             | NOTHING
          cluster | b other*, a itself            | RECORD
          cluster | a record, b copy              | RECORD
          cluster | a record, c itself            | RECORD
          cluster | c copy, a itself              | RECORD
          cluster | a shard, b shard              | SHARD
          cluster | a shard, c itself             | SHARD
          cluster | a other, b shard, a itself    | SHARD
          cluster | a itself, b itself            | SHARD
          """)
  void theSeatHasLostWhatTheWorstOfItsListsHas(String survive, String events, Loss expected) {
    int table = survive.equals("rack") ? Globe.RACK : Globe.CLUSTER;
    for (String event : events.split(", ", -1)) {
      happen(table, event.substring(0, 1), event.substring(2));
    }

    assertThat(missing(table).atSeat()).isEqualTo(expected);
    assertThat(globe.chain(table, SEAT).getListsList())
        .map(missing(table)::atList)
        .allSatisfy(loss -> assertThat(loss).isLessThanOrEqualTo(expected));

    globe.drainEverything();
    globe.touch();
    assertThat(missing(table).atSeat()).as("after the handover").isEqualTo(expected);
  }

  private MissingRecord missing(int table) {
    return MissingRecord.of(globe.now, globe.chain(table, SEAT), ID);
  }

  private void happen(int table, String cluster, String what) {
    switch (what) {
      case "seat" -> globe.apply(new ConfigChange.Retire(List.of(cluster), true, "d"));
      case "itself" -> {
        globe.dark.add(cluster);
        happen(table, cluster, "seat");
        globe.held = Duration.ofHours(2);
        // No cluster is abandoned while its standbys are handing its objects over.
        globe.dark.addAll(List.of("a", "b", "c"));
        globe.apply(new ConfigChange.Abandon(cluster));
        globe.dark.retainAll(List.of(cluster));
      }
      case "shard" -> giveUpShard(table, cluster, SHARD);
      case "other-shard" -> giveUpShard(table, cluster, 1 - SHARD);
      default -> {
        var ruined = new TreeMap<>(Map.of(table, List.of(damaged(what))));
        globe.apply(
            new ConfigChange.GiveUp(
                cluster, globe.identify(cluster), 2, new TreeMap<>(), ruined, 0));
      }
    }
  }

  private void giveUpShard(int table, String cluster, int index) {
    var shards = new TreeMap<>(Map.of(table, List.of(index)));
    globe.apply(new ConfigChange.GiveUp(cluster, globe.identify(cluster), 2, shards));
  }

  private static RuinedRecords damaged(String what) {
    List<Key> known =
        switch (what.replace("*", "")) {
          case "record" -> List.of(new Key(Key.Kind.HOME, SEAT, 0, ID));
          case "inherited" -> List.of(new Key(Key.Kind.HOME, SEAT, 1, ID));
          case "copy" -> List.of(new Key(Key.Kind.COPY, SEAT, 0, ID));
          case "other" -> List.of(new Key(Key.Kind.HOME, SEAT, 0, "shield"));
          case "mark" -> List.of(ServedShard.seatMark(SEAT));
          case "unknown" -> List.of();
          default -> throw new IllegalArgumentException(what);
        };
    return RuinedRecords.newBuilder()
        .setIndex(SHARD)
        .addPositions(1)
        .addAllDigests(known.stream().map(key -> Digests.of(key.bytes(), 1)).toList())
        .setJudgedByName(!what.endsWith("*"))
        .build();
  }
}
