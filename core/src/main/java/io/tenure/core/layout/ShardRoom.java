package io.tenure.core.layout;

import io.tenure.core.controller.Controller;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.HostSurvey;
import io.tenure.core.wire.SurveyedHost;
import io.tenure.core.work.Memory;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether the hosts' heaps can hold one more table. Every host keeps the whole map, and a table is
 * never removed, so one that does not fit must not be opened.
 *
 * @param self this host, which stands in for the others until the leader has heard from them
 */
record ShardRoom(Controller controller, ShardMap map, String self, long ownHeapBytes) {
  /** The tables that are not open yet and do not fit beside those before them, each with why. */
  Map<Integer, String> withheld(HostSurvey survey, List<Table> tables) {
    SurveyedHost smallest =
        survey.getHostsList().stream()
            .filter(host -> host.getHeapBytes() > 0)
            .min(Comparator.comparingLong(SurveyedHost::getHeapBytes))
            .orElse(SurveyedHost.newBuilder().setName(self).setHeapBytes(ownHeapBytes).build());
    long room = Memory.roomyBytes(smallest.getHeapBytes());
    long bytes = tables.stream().filter(this::isOpen).mapToLong(t -> bytes(survey, t)).sum();
    var withheld = new LinkedHashMap<Integer, String>();
    for (Table table : tables) {
      if (!isOpen(table)) {
        bytes += bytes(survey, table);
        if (bytes > room) {
          withheld.put(
              table.number(),
              ("with %s, the cluster's shards would take %d MiB of each host's heap, and %s has room"
                      + " for %d MiB in its %d. Restart the hosts with a larger -Xmx")
                  .formatted(
                      table.name(),
                      Math.ceilDiv(bytes, 1 << 20),
                      smallest.getName(),
                      room >> 20,
                      smallest.getHeapBytes() >> 20));
        }
      }
    }
    return withheld;
  }

  private boolean isOpen(Table table) {
    return map.state(new ShardId(table.number(), 0)) != null;
  }

  private long bytes(HostSurvey survey, Table table) {
    double share = Math.min(1, (double) table.policy().replicas() / survey.getHostsCount());
    return (long)
        (controller.shardCount() * (Memory.MAPPED_SHARD_BYTES + share * Memory.REPLICA_BYTES));
  }
}
