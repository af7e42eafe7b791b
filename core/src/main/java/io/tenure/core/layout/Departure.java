package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Explainer;
import io.tenure.placement.Placer;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What it takes for some hosts to leave the cluster, for good or for a while. */
final class Departure {
  private final Terrain terrain;
  private final Target target;
  private final Set<String> hosts = new LinkedHashSet<>();
  // Only tables with a replica on those hosts.
  private final Map<Table, List<ShardState>> affected = new LinkedHashMap<>();
  private int replicas;

  Departure(Terrain terrain, List<Table> tables, Target target) {
    this.terrain = terrain;
    this.target = target;
    terrain.sites().stream().filter(target::covers).map(Site::name).forEach(hosts::add);
    for (Table table : tables) {
      for (ShardState shard : terrain.shards(table.number())) {
        List<String> involved = Progress.involved(shard);
        if (involved.stream().anyMatch(hosts::contains)) {
          affected.computeIfAbsent(table, _ -> new ArrayList<>()).add(shard);
        }
        // A host that has left a shard still has its third copy, until a substitute is complete.
        replicas +=
            (int)
                Stream.concat(involved.stream(), shard.getFormerList().stream())
                    .distinct()
                    .filter(hosts::contains)
                    .count();
      }
    }
  }

  DrainProgress progress(boolean draining, boolean paused) {
    String stall = draining && replicas > 0 ? stall(paused) : null;
    return new DrainProgress(target.toString(), List.copyOf(hosts), draining, replicas, stall);
  }

  StopCheck stopCheck(List<String> voters) {
    var reasons = new ArrayList<String>();
    affected.forEach(
        (table, shards) -> {
          int needed = Math.clamp(table.policy().replicas() - 1, 1, 2);
          long exposed = shards.stream().filter(shard -> completeElsewhere(shard) < needed).count();
          if (exposed > 0) {
            reasons.add(
                "%s: %s shards would be left with %s; drain it first, or wait for repair"
                    .formatted(
                        table.name(),
                        exposed,
                        needed == 1 ? "no complete copy" : "fewer than two complete copies"));
          }
          String unmet = unmetWithout(hosts::contains, table, shards);
          if (unmet != null) {
            reasons.add(table.name() + ": writes would be refused, as " + unmet);
          }
        });

    long left = voters.stream().filter(v -> !hosts.contains(v) && terrain.usable(v)).count();
    if (left <= voters.size() / 2) {
      reasons.add(
          "the controller would have only %s of its %s voters".formatted(left, voters.size()));
    }
    return new StopCheck(
        target.toString(), List.copyOf(hosts), reasons.isEmpty(), replicas, reasons);
  }

  private @Nullable String stall(boolean paused) {
    for (var entry : affected.entrySet()) {
      String stall = stall(entry.getKey(), entry.getValue());
      if (stall != null) {
        return entry.getKey().name() + ": " + stall;
      }
    }
    return paused ? "repair is paused; run 'tenure repair resume'" : null;
  }

  private @Nullable String stall(Table table, List<ShardState> shards) {
    String unmet = unmetWithout(terrain::draining, table, shards);
    if (unmet != null) {
      return "without drained hosts, " + unmet + ". Add a host, change the rules, or undrain it";
    }
    if (shards.stream().allMatch(shard -> terrain.completeInReach(shard).isEmpty())) {
      return "no complete copy of " + shards.size() + " shards is in reach; bring their hosts back";
    }
    Placer roomy =
        terrain.placer(
            table, site -> terrain.access(site.name(), table.number()) == Placer.Access.OPEN);
    boolean blocked = shards.stream().allMatch(shard -> waitsForRoom(table, shard, roomy));
    return blocked ? "the hosts that could take its replicas have no room for them" : null;
  }

  private boolean waitsForRoom(Table table, ShardState shard, Placer roomy) {
    return shard.getPlacement().getHostsList().stream()
            .filter(host -> !shard.getCompleteList().contains(host))
            .anyMatch(host -> terrain.access(host, table.number()) == Placer.Access.FULL)
        || (shard.getPlacement().getHostsList().stream().anyMatch(hosts::contains)
            && roomy.place(List.of()) == null);
  }

  /** Why the other hosts cannot carry these shards; null if they can. */
  private @Nullable String unmetWithout(
      Predicate<String> absent, Table table, List<ShardState> shards) {
    Placer placer = terrain.placer(table, site -> !absent.test(site.name()));
    for (ShardState shard : shards) {
      List<String> placed = shard.getPlacement().getHostsList();
      List<String> instead = placer.place(Progress.copies(shard, placed));
      if (instead == null) {
        return Explainer.unmet(table.policy(), placer.open());
      }
      placer.move(placed, instead);
    }
    return null;
  }

  private long completeElsewhere(ShardState shard) {
    return terrain.completeInReach(shard).stream().filter(host -> !hosts.contains(host)).count();
  }
}
