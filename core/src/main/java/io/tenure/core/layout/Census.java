package io.tenure.core.layout;

import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.layout.LayoutStatus.RepairPace;
import io.tenure.core.layout.LayoutStatus.UnavailableShard;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.Outage;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** Counts a cluster's shards by their state, for {@code status}. */
final class Census {
  private static final int MAX_LISTED = 100;

  private final Terrain terrain;
  private final List<Outage> outages;
  private final List<ClassStatus> classes = new ArrayList<>();
  private final List<UnavailableShard> listed = new ArrayList<>();
  private int toCopy;
  private int waiting;
  private int atOneCopy;

  Census(Terrain terrain, List<Table> tables, List<Outage> outages) {
    this.terrain = terrain;
    this.outages = outages;
    tables.forEach(this::count);
  }

  LayoutStatus status(String cluster, RepairPace pace, List<DrainProgress> drains) {
    return new LayoutStatus(
        cluster, classes, toCopy, waiting, atOneCopy, outages.size(), listed, pace, drains);
  }

  private void count(Table table) {
    int conforming = 0;
    int repairing = 0;
    int underReplicated = 0;
    int relaxed = 0;
    int unmet = 0;
    var reasons = new LinkedHashSet<String>();
    var exposure = new Exposure(terrain, table);
    List<ShardState> states = terrain.shards(table.number());
    for (ShardState shard : states) {
      ShardPlacement placement = shard.getPlacement();
      List<String> complete = terrain.completeInReach(shard);
      int missing = countCopies(table, shard, complete);
      underReplicated += complete.size() < table.policy().replicas() ? 1 : 0;
      boolean toSpread = exposure.count(shard.getCompleteList());
      repairing += missing > 0 || toSpread ? 1 : 0;
      reasons.addAll(terrain.complaints(table, placement));
      if (!placement.getUnmet().isEmpty()) {
        unmet++;
      } else if (placement.getRelaxed()) {
        relaxed++;
      } else if (missing == 0 && !toSpread) {
        conforming++;
      }
    }
    reasons.addAll(exposure.remarks());
    outages.stream()
        .filter(outage -> outage.shard().table() == table.number())
        .limit(MAX_LISTED - listed.size())
        .forEach(
            o -> listed.add(new UnavailableShard(table.name(), o.shard().index(), o.reason())));
    classes.add(
        new ClassStatus(
            table.name(),
            states.size(),
            conforming,
            repairing,
            underReplicated,
            relaxed,
            unmet,
            List.copyOf(reasons)));
  }

  /** Returns how many of the shard's placed replicas are not complete and in reach. */
  private int countCopies(Table table, ShardState shard, List<String> complete) {
    int missing =
        (int)
            shard.getPlacement().getHostsList().stream().filter(h -> !complete.contains(h)).count();
    toCopy += missing;
    waiting += Progress.waiting(shard) ? missing : 0;
    atOneCopy += complete.size() == 1 && table.policy().replicas() > 1 ? 1 : 0;

    return missing;
  }
}
