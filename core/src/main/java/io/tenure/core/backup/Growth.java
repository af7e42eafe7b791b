package io.tenure.core.backup;

import io.tenure.core.record.ConfigView;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The objects of one class that a restore would add to one cluster.
 *
 * @param names how many of them need a directory entry too
 */
public record Growth(String className, String home, long objects, long names) {
  /** By table, how many records a joined cluster would gain, as a home, standby or keeper. */
  static Map<Integer, Long> recordsIn(Seat seat, List<Growth> all, ConfigView configView) {
    var records = new TreeMap<Integer, Long>();
    List<ListChain> slots = configView.chains(ShardId.DIRECTORY);
    long kept = slots.stream().filter(slot -> isMember(seat, slot)).count();
    for (Growth growth : all) {
      records.merge(ShardId.DIRECTORY, growth.names * kept / slots.size(), Long::sum);
      List<ObjectClass> type =
          configView.group().configuration().getClassesList().stream()
              .filter(each -> each.getName().equals(growth.className))
              .toList();
      if (!type.isEmpty() && growth.reaches(seat, type.getFirst().getTable(), configView)) {
        records.merge(type.getFirst().getTable(), growth.objects, Long::sum);
      } else if (seat.getCluster().equals(growth.home)) {
        // A class that is yet to be added will be spread over the hosts much as the directory is.
        records.merge(ShardId.DIRECTORY, growth.objects, Long::sum);
      }
    }
    return records;
  }

  private boolean reaches(Seat seat, int table, ConfigView configView) {
    return configView.joined().stream()
        .filter(each -> each.getCluster().equals(home))
        .anyMatch(each -> isMember(seat, configView.chain(table, each.getId())));
  }

  private static boolean isMember(Seat seat, ListChain chain) {
    return ConfigView.current(chain).getMembersList().contains(seat.getId());
  }
}
