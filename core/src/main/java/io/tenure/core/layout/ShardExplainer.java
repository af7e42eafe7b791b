package io.tenure.core.layout;

import io.tenure.core.layout.ShardExplanation.Other;
import io.tenure.core.layout.ShardExplanation.Replica;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Explainer;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.List;

/** Says, host by host, why one shard is where it is. */
final class ShardExplainer {
  private final Terrain terrain;
  private final Table table;
  private final ShardState shard;
  private final List<Site> layout;

  ShardExplainer(Terrain terrain, Table table, ShardState shard) {
    this.terrain = terrain;
    this.table = table;
    this.shard = shard;
    layout = terrain.sites(shard.getPlacement().getHostsList());
  }

  ShardExplanation explain() {
    List<String> involved = Progress.involved(shard);
    var others = new ArrayList<Other>();
    for (Site site : terrain.sites()) {
      if (!involved.contains(site.name())) {
        others.add(new Other(site.name(), whyNot(site)));
      }
    }
    ShardPlacement placement = shard.getPlacement();
    return new ShardExplanation(
        placement.getIndex(),
        placement.getRelaxed(),
        placement.getUnmet().isEmpty() ? null : placement.getUnmet(),
        terrain.sites(involved).stream().map(this::replica).toList(),
        others);
  }

  private Replica replica(Site site) {
    String host = site.name();
    boolean primary = Terms.hosts(shard.getOpen()).indexOf(host) == 0;
    String unusable = terrain.whyUnusable(host);
    if (unusable != null) {
      return new Replica(host, primary, "unreachable", unusable);
    }
    if (!shard.getPlacement().getHostsList().contains(host)) {
      return new Replica(host, primary, "leaving", "kept until the new replicas are complete");
    }
    String state = shard.getCompleteList().contains(host) ? "complete" : "copying";
    return new Replica(host, primary, state, Explainer.why(table.policy(), layout, site));
  }

  private String whyNot(Site site) {
    String unusable = terrain.whyUnusable(site.name());
    if (unusable != null) {
      boolean awaited = Progress.absent(shard).contains(site.name());
      return unusable + (awaited ? "; it gets its replica back if it returns soon" : "");
    }
    String byRules = Explainer.whyNot(table.policy(), layout, site.withShards(site.shards() + 1));
    return switch (terrain.access(site.name(), table.number())) {
      case OPEN -> byRules;
      case FULL -> "it has no room for a copy; by the rules, " + byRules;
      case AVOIDED -> "it is sick, and `tenure status` says how";
      case LEAVING -> terrain.draining(site.name()) ? "it is drained" : "its disk is nearly full";
    };
  }
}
