package io.tenure.core.config.change;

import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.ShardLoss;
import io.tenure.core.wire.WriteOff;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What a configuration's own change has lost for good, in words for the operator who makes it. */
public final class Casualties {
  private final Configuration next;
  private final Set<String> lost = new LinkedHashSet<>();

  private Casualties(Configuration next) {
    this.next = next;
  }

  public static List<String> of(Configuration next) {
    var casualties = new Casualties(next);
    next.getChainsList().forEach(casualties::addAbandoned);
    next.getLossesList().stream()
        .filter(loss -> loss.getVersion() == next.getVersion())
        .forEach(casualties::addOnlyCopies);
    next.getWriteOffsList().stream()
        .filter(writeOff -> writeOff.getVersion() == next.getVersion())
        .forEach(casualties::addWrittenOff);
    return List.copyOf(casualties.lost);
  }

  /** Names the objects that a list of a class's chain keeps. */
  public static String objectsOf(Configuration configuration, ListChain chain, Seat holder) {
    Seat seat = Seats.byId(configuration, chain.getSubject());
    String whose =
        holder.getId() == seat.getId() ? "of" : "that " + holder.getCluster() + " inherited from";
    return "%s objects %s %s (joined at version %d)"
        .formatted(
            className(configuration, chain.getTable()),
            whose,
            seat.getCluster(),
            seat.getJoinedVersion());
  }

  private void addAbandoned(ListChain chain) {
    var before = new Gone(next, next.getVersion() - 1);
    for (KeeperList list : chain.getListsList()) {
      List<Integer> members = list.getMembersList();
      if (list.getAbandoned() && Gone.in(next).abandons(members) && !before.abandons(members)) {
        lost.add(objectsOf(next, chain, Seats.byId(next, list.getMembers(0))));
      }
    }
  }

  private void addOnlyCopies(ShardLoss loss) {
    for (LostShards shards : loss.getTablesList()) {
      if (shards.getTable() == ChainId.DIRECTORY || shards.getKeptAloneCount() == 0) {
        continue;
      }
      if (shards.getRuinedCount() > 0) {
        lost.add(
            "up to %d of the %s objects, whose records are damaged on every replica"
                .formatted(GivingUp.ruinedRecords(shards), className(next, shards.getTable())));
      }
      if (shards.getIndexesCount() > shards.getRuinedCount()) {
        lost.add(
            "the %s objects in %d of the cluster's %d shards"
                .formatted(
                    className(next, shards.getTable()),
                    shards.getIndexesCount() - shards.getRuinedCount(),
                    loss.getShardCount()));
      }
    }
  }

  private void addWrittenOff(WriteOff writeOff) {
    if (writeOff.getTable() == ChainId.DIRECTORY) {
      lost.add(
          "some directory entries. Their objects are still found, but a new name is LOST if it could be that of a lost object");
    } else {
      lost.add(
          "the %s objects that both %s and one of its standbys have lost"
              .formatted(
                  className(next, writeOff.getTable()),
                  Seats.byId(next, writeOff.getMembers(0)).getCluster()));
    }
  }

  private static String className(Configuration configuration, int table) {
    return configuration.getClasses(table - 1).getName();
  }
}
