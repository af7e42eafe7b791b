package io.tenure.core.layout;

import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.core.layout.LayoutStatus.RepairPace;
import io.tenure.core.layout.LayoutStatus.UnavailableShard;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.Outage;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts a cluster's shards by their state, for {@code status}. */
final class ShardTally {
  private static final int MAX_LISTED = 100;

  private final Terrain terrain;
  private final Map<Integer, String> withheld;
  private final Map<ShardId, Outage> outages = new HashMap<>();
  private final List<ClassStatus> classes = new ArrayList<>();
  private final List<UnavailableShard> lost = new ArrayList<>();
  private final List<UnavailableShard> otherwiseUnavailable = new ArrayList<>();
  private int toCopy;
  private int waiting;
  private int atOneCopy;

  ShardTally(
      Terrain terrain, List<Table> tables, List<Outage> outages, Map<Integer, String> withheld) {
    this.withheld = withheld;
    this.terrain = terrain;
    outages.forEach(outage -> this.outages.put(outage.shard(), outage));
    tables.forEach(this::count);
  }

  LayoutStatus status(String cluster, RepairPace pace, List<DrainProgress> drains) {
    return new LayoutStatus(
        cluster,
        classes,
        toCopy,
        waiting,
        atOneCopy,
        outages.size(),
        lost.size(),
        Stream.concat(lost.stream(), otherwiseUnavailable.stream()).limit(MAX_LISTED).toList(),
        pace,
        drains,
        terrain.sick(),
        terrain.survey().getBrokenPathsList().stream().map(LayoutStatus.FaultyPath::of).toList());
  }

  /** A rule by which the class is meant for other clusters; null if it has any business here. */
  private @Nullable Rule keptAwayBy(Table table) {
    List<ShardState> states = terrain.shards(table.number());
    List<@Nullable Exclusion> exclusions =
        terrain.sites().stream()
            .<@Nullable Exclusion>map(site -> Exclusion.of(table, site))
            .toList();
    boolean isIdle =
        !states.isEmpty()
            && states.stream()
                .allMatch(
                    shard ->
                        Terms.isVacant(shard)
                            && !outages.containsKey(ShardId.of(shard.getPlacement())));
    return isIdle && !exclusions.isEmpty() && exclusions.stream().allMatch(Objects::nonNull)
        ? Objects.requireNonNull(exclusions.getFirst()).rule()
        : null;
  }

  private void count(Table table) {
    Rule keptAway = keptAwayBy(table);
    if (keptAway != null) {
      String why = "it is kept in other clusters, as no host here meets '%s'".formatted(keptAway);
      classes.add(new ClassStatus(table.name(), 0, 0, 0, 0, 0, 0, List.of(why)));
      return;
    }
    int conforming = 0;
    int repairing = 0;
    int underReplicated = 0;
    int relaxed = 0;
    int unmet = 0;
    var reasons = new LinkedHashSet<String>();
    if (withheld.containsKey(table.number())) {
      reasons.add("it is not opened: " + withheld.get(table.number()));
    }
    var exposure = new Exposure(terrain, table);
    List<ShardState> states = terrain.shards(table.number());
    for (ShardState shard : states) {
      ShardPlacement placement = shard.getPlacement();
      Outage outage = outages.get(ShardId.of(placement));
      if (outage != null) {
        (outage.lost() ? lost : otherwiseUnavailable)
            .add(new UnavailableShard(table.name(), placement.getIndex(), outage.reason()));
      }
      if (shard.getLost()) {
        underReplicated++;
        continue;
      }
      List<String> complete = terrain.completeInReach(shard);
      int missing = countCopies(table, shard, complete);
      underReplicated += complete.size() < table.policy().replicas() ? 1 : 0;
      boolean toSpread = exposure.count(shard.getCompleteList());
      repairing += missing > 0 || toSpread ? 1 : 0;
      reasons.addAll(terrain.complaints(table, placement));
      String wait = terrain.waitForAllowedCopy(table, shard);
      if (!terrain.unmet(placement).isEmpty()) {
        unmet++;
      } else if (!wait.isEmpty()) {
        unmet++;
        reasons.add(wait);
      } else if (placement.getRelaxed()) {
        relaxed++;
      } else if (missing == 0 && !toSpread && outage == null) {
        conforming++;
      }
    }
    reasons.addAll(exposure.remarks());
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
