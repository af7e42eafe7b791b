package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.ShardId;
import io.tenure.placement.Copy;
import io.tenure.placement.Domain;
import io.tenure.placement.Home;
import io.tenure.placement.Placer;
import io.tenure.placement.Placer.Access;
import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import io.tenure.placement.Safeguard;
import io.tenure.placement.Site;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What becomes of a class's saves when a shard is placed in a single rack. Hosts that are down
 * count as racks that it could have, or an outage would lower the bar that it is measured by.
 *
 * <p>It is a strict rule only where it can be met: a shard that takes no saves still gets all its
 * copies.
 */
final class TwoRacks {
  enum Verdict {
    /** They are in two racks, or never could be. */
    MET,
    /** There is no rack to spare, so refusing would make an outage of one rack's reboot. */
    RELAXED,
    REFUSED
  }

  private static final int WITH_ONE_TO_SPARE = 3;

  private final Terrain terrain;
  private final Table table;
  // The same for every shard, and seldom needed.
  private @Nullable Verdict inOneRack;

  TwoRacks(Terrain terrain, Table table) {
    this.terrain = terrain;
    this.table = table;
  }

  Verdict judge(List<String> hosts) {
    if (table.number() == ShardId.DIRECTORY || Domain.RACK.count(terrain.sites(hosts)) > 1) {
      return Verdict.MET;
    }
    if (inOneRack == null) {
      inOneRack = judgeOneRack();
    }
    return inOneRack;
  }

  boolean refuses(List<String> hosts) {
    return judge(hosts) == Verdict.REFUSED;
  }

  /** The placer's choice, unless that would refuse saves and a host that is leaving can help. */
  @Nullable List<String> place(Placer placer, List<Copy> copies) {
    return place(placer, copies, Home.ANYWHERE);
  }

  @Nullable List<String> place(Placer placer, List<Copy> copies, Home home) {
    List<String> best = placer.place(copies, home);
    if (best == null || !refuses(best)) {
      return best;
    }
    return Objects.requireNonNullElse(
        placer.placeAcrossRacks(copies, host -> !terrain.exhausted(host)), best);
  }

  private Verdict judgeOneRack() {
    Policy policy = table.policy();
    List<Site> able = terrain.sites().stream().filter(this::couldTakeReplica).toList();
    if (Domain.RACK.count(able) >= WITH_ONE_TO_SPARE && canSpread(policy, able)) {
      return Verdict.REFUSED;
    }
    List<Rule> fixed = policy.rules().stream().filter(Rule::strictAndFixed).toList();
    return canSpread(new Policy(policy.replicas(), fixed), terrain.sites())
        ? Verdict.RELAXED
        : Verdict.MET;
  }

  private boolean couldTakeReplica(Site site) {
    Access access = terrain.access(site.name(), table.number());
    return (access == Access.OPEN || access == Access.AVOIDED)
        && table.policy().excluding(site.withShards(site.shards() + 1)) == null;
  }

  private boolean canSpread(Policy policy, List<Site> sites) {
    var placer = new Placer(policy, Safeguard.of(policy, List.of(Domain.RACK), sites), 0);
    sites.forEach(site -> placer.add(site, 0, Access.OPEN));
    List<String> best = placer.place(List.of());
    return best != null && Domain.RACK.count(terrain.sites(best)) > 1;
  }
}
