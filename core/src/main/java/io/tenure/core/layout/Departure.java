package io.tenure.core.layout;

import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.layout.Tables.Table;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Explainer;
import io.tenure.placement.Placer;
import io.tenure.placement.Reshuffle;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What it takes for some hosts to leave the cluster, for good or for a while. */
final class Departure {
  private final Terrain terrain;
  private final HostSelector target;
  private final VoterMargin votes;
  private final Set<String> hosts = new LinkedHashSet<>();
  // Only tables with a replica on those hosts.
  private final Map<Table, List<ShardState>> affected = new LinkedHashMap<>();
  // These have no state and take no writes, but a backup or a handover needs each to answer.
  private final Map<Table, List<ShardState>> vacant = new LinkedHashMap<>();
  private int replicas;

  Departure(Terrain terrain, List<Table> tables, HostSelector target, VoterMargin votes) {
    this.terrain = terrain;
    this.target = target;
    this.votes = votes;
    terrain.sites().stream().filter(target::covers).map(Site::name).forEach(hosts::add);
    for (Table table : tables) {
      for (ShardState shard : terrain.shards(table.number())) {
        int kept = replicasHere(shard);
        replicas += kept;
        if (kept > 0) {
          (Terms.isVacant(shard) ? vacant : affected)
              .computeIfAbsent(table, _ -> new ArrayList<>())
              .add(shard);
        }
      }
    }
  }

  DrainProgress progress(boolean draining, boolean paused) {
    int left = replicas + (draining ? votes.toMove(hosts) : 0);
    String stall = draining && replicas > 0 ? stall(paused) : null;
    if (draining && stall == null) {
      stall = votes.stall(hosts);
    }
    return new DrainProgress(target.toString(), List.copyOf(hosts), draining, left, stall);
  }

  StopCheck stopCheck() {
    var reasons = new ArrayList<String>();
    Terrain afterwards = terrain.copy();
    vacant.forEach((table, shards) -> tooFewCopies(table, shards, 1).ifPresent(reasons::add));
    affected.forEach(
        (table, shards) -> {
          int needed = Math.clamp(table.policy().replicas() - 1, 1, 2);
          tooFewCopies(table, shards, needed).ifPresent(reasons::add);
          String unmet = unmetWithout(this::takesNoWrites, table, afterwards);
          if (unmet == null && leavesOneRack(table)) {
            unmet = Terms.NEEDS_TWO_RACKS;
          }
          if (unmet != null) {
            reasons.add(table.name() + ": writes would be refused, as " + unmet);
          }
        });

    var paths = new BrokenPaths(terrain.survey().getBrokenPathsList());
    Stream.of(votes.shortfall(hosts::contains), votes.rift(hosts::contains, paths), lastWay(paths))
        .filter(Objects::nonNull)
        .forEach(reasons::add);
    return new StopCheck(
        target.toString(), List.copyOf(hosts), reasons.isEmpty(), replicas, reasons);
  }

  /** Null unless two hosts that stay reach each other only through these. */
  private @Nullable String lastWay(BrokenPaths paths) {
    for (BrokenPath path : paths.all()) {
      List<String> ends = List.of(path.getFrom(), path.getTo());
      if (hosts.contains(path.getVia())
          && Collections.disjoint(hosts, ends)
          && terrain.sites().stream()
              .map(Site::name)
              .filter(way -> terrain.lasting(way) && !hosts.contains(way))
              .allMatch(way -> ends.contains(way) || paths.apart(way, ends) > 0)) {
        return BrokenPaths.describe(path)
            + ", and no host that stays could take that over; mend the path first";
      }
    }
    return null;
  }

  private Optional<String> tooFewCopies(Table table, List<ShardState> shards, int needed) {
    long exposed = shards.stream().filter(shard -> completeElsewhere(shard) < needed).count();
    String left = needed == 1 ? "no complete copy" : "fewer than two complete copies";
    return exposed == 0
        ? Optional.empty()
        : Optional.of(
            "%s: %s shards would be left with %s; drain it first, or wait for repair"
                .formatted(table.name(), exposed, left));
  }

  private boolean leavesOneRack(Table table) {
    var racks = new TwoRacks(terrain, table);
    List<String> best =
        racks.place(terrain.placer(table, site -> !takesNoWrites(site.name())), List.of());
    return best != null && racks.refuses(best);
  }

  /** Whether these hosts are some shard's second rack, and no host that stays can be. */
  private boolean keptForASecondRack(Table table, List<ShardState> shards) {
    var racks = new TwoRacks(terrain, table);
    Placer placer = terrain.placer(table, site -> !terrain.draining(site.name()));
    for (ShardState shard : shards) {
      List<String> placed = shard.getPlacement().getHostsList();
      if (!racks.refuses(placed)
          && racks.refuses(placed.stream().filter(host -> !hosts.contains(host)).toList())) {
        List<String> instead = racks.place(placer, Progress.copies(shard, placed));
        if (instead != null && racks.refuses(instead)) {
          return true;
        }
      }
    }
    return false;
  }

  /** The planner falls back on a full or stopping host, but no save can count on one. */
  private boolean takesNoWrites(String host) {
    return hosts.contains(host) || terrain.exhausted(host) || !terrain.lasting(host);
  }

  private @Nullable String stall(boolean paused) {
    Terrain afterwards = terrain.copy();
    for (var entry : affected.entrySet()) {
      String stall = stall(entry.getKey(), entry.getValue(), afterwards);
      if (stall != null) {
        return entry.getKey().name() + ": " + stall;
      }
    }
    return paused ? "repair is paused; run 'tenure repair resume'" : null;
  }

  private @Nullable String stall(Table table, List<ShardState> shards, Terrain afterwards) {
    String unmet = unmetWithout(terrain::draining, table, afterwards);
    if (unmet != null) {
      return "without drained hosts, " + unmet + ". Add a host, change the rules, or undrain it";
    }
    if (keptForASecondRack(table, shards)) {
      return "without drained hosts, " + Terms.NEEDS_TWO_RACKS;
    }
    if (shards.stream().allMatch(shard -> shard.getRuinedCount() > 0)) {
      return shards.size()
          + " shards have a record that is damaged on every replica; see 'tenure config give-up --dry-run'";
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

  /**
   * Why the other hosts cannot carry the table's affected shards; null if they can.
   *
   * @param afterwards takes the moves, as all tables count toward a cap on a host's replicas
   */
  private @Nullable String unmetWithout(Predicate<String> absent, Table table, Terrain afterwards) {
    Placer placer = afterwards.placer(table, site -> !absent.test(site.name()));
    List<ShardState> all = terrain.shards(table.number());
    List<List<String>> before =
        all.stream().<List<String>>map(shard -> shard.getPlacement().getHostsList()).toList();
    var layouts = new ArrayList<>(before);
    var reshuffle = new Reshuffle(table.policy(), placer, layouts);
    for (int at = 0; at < all.size(); at++) {
      if (!Terms.isVacant(all.get(at)) && replicasHere(all.get(at)) > 0) {
        List<String> instead = placer.place(Progress.copies(all.get(at), layouts.get(at)));
        if (instead != null) {
          placer.move(layouts.set(at, instead), instead);
        } else if (!reshuffle.mend(at)) {
          return Explainer.unmet(table.policy(), placer.open());
        }
      }
    }
    for (int at = 0; at < all.size(); at++) {
      afterwards.moved(before.get(at), layouts.get(at));
    }
    return null;
  }

  /** After a rebuild the map may be older than the disks, so any of them may be needed. */
  private int replicasHere(ShardState shard) {
    return shard.getRecovering() && !shard.getLost()
        ? hosts.size()
        : (int) Progress.keepers(shard).stream().filter(hosts::contains).count();
  }

  private long completeElsewhere(ShardState shard) {
    return terrain.provenCopies(shard).stream().filter(host -> !hosts.contains(host)).count();
  }
}
