package io.tenure.core.config.change;

import static io.tenure.core.config.change.NextConfiguration.invalid;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.RuinedRecords;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/**
 * Giving up shards of which no disk has a current copy, and records that are damaged on every
 * replica. The shard of such a record counts as lost too, but a list that has no other member still
 * reads what is left of it.
 *
 * <p>The cluster takes a new seat, which is the heir of its last one. So whatever was lost belongs
 * to seats that will never grant again, and a record that is missing from the new seat really does
 * not exist. Handover then saves all that can be saved, from the cluster's other shards and from
 * other clusters' copies.
 *
 * <p>The directory has no owners. If it alone has lost anything, the cluster keeps its seat and its
 * sessions, and only its places in the directory pass to a new {@linkplain Seats#keeperFor keeper}.
 */
final class GivingUp {
  private GivingUp() {}

  /** Returns the change's summary. The next configuration's chains have been pruned. */
  static String apply(Configuration.Builder next, ConfigChange.GiveUp change) {
    ShardLoss loss = record(next, change);
    // An earlier release would give the places back to the seat that forgot.
    if (Gate.isOpen(next)
        && loss.getTablesList().stream().allMatch(lost -> lost.getTable() == ChainId.DIRECTORY)) {
      replaceKeeper(next, change.clusterId());
    } else {
      replaceSeat(next, change.clusterId());
    }
    return summary(change, loss);
  }

  /** Notes what is lost, and begins an era. */
  static ShardLoss record(Configuration.Builder next, ConfigChange.GiveUp change) {
    if (change.shards().isEmpty() && change.ruined().isEmpty()) {
      throw invalid(
          "%s has no lost shard. A shard is lost only once each of its hosts has come back without"
              + " it, or was declared lost with 'tenure cluster recover'. A damaged record counts only"
              + " while all of its shard's hosts, and former ones, are up or were declared lost",
          change.cluster());
    }
    ShardLoss.Builder loss =
        ShardLoss.newBuilder()
            .setVersion(next.getVersion())
            .setClusterId(change.clusterId())
            .setShardCount(change.shardCount());
    var tables = new TreeSet<>(change.shards().keySet());
    tables.addAll(change.ruined().keySet());
    tables.forEach(table -> loss.addTables(lost(next, change, table)));
    next.addLosses(loss);
    Abandonment.beginEra(next);
    return loss.build();
  }

  static void replaceSeat(Configuration.Builder next, long cluster) {
    Seat last = Seats.of(next, cluster);
    if (last != null) {
      int heir = next.getSeatsCount() + 1;
      next.addSeats(last.toBuilder().setId(heir).setJoinedVersion(next.getVersion()));
      next.getSeatsBuilder(last.getId() - 1).setRemovedVersion(next.getVersion()).setHeir(heir);
    }
  }

  private static void replaceKeeper(Configuration.Builder next, long cluster) {
    Seat seat = Seats.of(next, cluster);
    if (seat != null) {
      next.addSeats(
          seat.toBuilder()
              .setId(next.getSeatsCount() + 1)
              .setJoinedVersion(next.getVersion())
              .setRemovedVersion(next.getVersion())
              .setHeir(seat.getId()));
    }
  }

  private static String summary(ConfigChange.GiveUp change, ShardLoss loss) {
    int count = change.shards().values().stream().mapToInt(List::size).sum();
    int records = loss.getTablesList().stream().mapToInt(GivingUp::ruinedRecords).sum();
    var parts = new ArrayList<String>();
    if (count > 0) {
      parts.add("%d lost shard%s".formatted(count, count == 1 ? "" : "s"));
    }
    if (records > 0) {
      parts.add("%d damaged record%s".formatted(records, records == 1 ? "" : "s"));
    }
    String rest = "";
    if (change.deferred() > 0) {
      rest = "; run this again for at least %d more".formatted(change.deferred());
    } else if (records >= ConfigChange.GiveUp.MOST_RECORDS) {
      // A shard reports no more than that at a time.
      rest = "; run this again, as there may be more";
    }
    return "give up %s of %s%s".formatted(String.join(" and ", parts), change.cluster(), rest);
  }

  static int ruinedRecords(LostShards lost) {
    return lost.getRuinedList().stream().mapToInt(RuinedRecords::getPositionsCount).sum();
  }

  private static LostShards lost(
      Configuration.Builder next, ConfigChange.GiveUp change, int table) {
    LostShards.Builder lost =
        LostShards.newBuilder()
            .setTable(table)
            .addAllIndexes(change.shards().getOrDefault(table, List.of()));
    for (RuinedRecords ruined : change.ruined().getOrDefault(table, List.of())) {
      lost.addIndexes(ruined.getIndex()).addRuined(ruined);
    }
    for (ListChain chain : next.getChainsList()) {
      if (chain.getTable() == table && keepsAlone(next, change.clusterId(), chain)) {
        lost.addKeptAlone(chain.getSubject());
      }
      if (chain.getTable() == table
          && lost.getRuinedCount() > 0
          && holdsWhole(next, change.clusterId(), chain)) {
        lost.addHeldWhole(chain.getSubject());
      }
    }
    return lost.build();
  }

  private static boolean holdsWhole(Configuration.Builder next, long cluster, ListChain chain) {
    return !ChainId.isDirectory(chain)
        && chain.getListsCount() == 1
        && Seats.holder(next, chain).getClusterId() == cluster;
  }

  private static boolean keepsAlone(Configuration.Builder next, long cluster, ListChain chain) {
    return chain.getListsList().stream()
        .filter(list -> list.getMembersCount() == 1)
        .anyMatch(list -> Seats.byId(next, list.getMembers(0)).getClusterId() == cluster);
  }
}
