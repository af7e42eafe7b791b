package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import java.util.List;

/**
 * Giving up shards of which no disk has a current copy.
 *
 * <p>The cluster takes a new seat, which is the heir of its last one. So whatever was lost belongs
 * to seats that will never grant again, and a record that is missing from the new seat really does
 * not exist. Handover then saves all that can be saved, from the cluster's other shards and from
 * other clusters' copies.
 */
final class GivingUp {
  private GivingUp() {}

  /** Returns the change's summary. The next configuration's chains have been pruned. */
  static String apply(Configuration.Builder next, Change.GiveUp change) {
    if (change.shards().isEmpty()) {
      throw invalid(
          "%s has no lost shard. A shard is lost only once each of its hosts has come back without"
              + " it, or was declared lost with 'tenure cluster recover'",
          change.cluster());
    }
    long cluster = change.clusterId();
    ShardLoss.Builder loss =
        ShardLoss.newBuilder()
            .setVersion(next.getVersion())
            .setClusterId(cluster)
            .setShardCount(change.shardCount());
    change
        .shards()
        .forEach((table, indexes) -> loss.addTables(lost(next, cluster, table, indexes)));
    next.addLosses(loss);
    Abandonment.beginEra(next);
    Seat last = Seats.of(next, cluster);
    if (last != null) {
      int heir = next.getSeatsCount() + 1;
      next.addSeats(last.toBuilder().setId(heir).setJoinedVersion(next.getVersion()));
      next.getSeatsBuilder(last.getId() - 1).setRemovedVersion(next.getVersion()).setHeir(heir);
    }
    int count = change.shards().values().stream().mapToInt(List::size).sum();
    return "give up %d lost shard%s of %s"
        .formatted(count, count == 1 ? "" : "s", change.cluster());
  }

  private static LostShards lost(
      Configuration.Builder next, long cluster, int table, List<Integer> indexes) {
    LostShards.Builder lost = LostShards.newBuilder().setTable(table).addAllIndexes(indexes);
    for (ListChain chain : next.getChainsList()) {
      if (chain.getTable() == table && keepsAlone(next, cluster, chain)) {
        lost.addKeptAlone(chain.getSubject());
      }
    }
    return lost.build();
  }

  private static boolean keepsAlone(Configuration.Builder next, long cluster, ListChain chain) {
    return chain.getListsList().stream()
        .filter(list -> list.getMembersCount() == 1)
        .anyMatch(list -> Seats.byId(next, list.getMembers(0)).getClusterId() == cluster);
  }
}
