package io.tenure.placement;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A placement to work out offline.
 *
 * @param existing where each shard's replicas are now
 * @param unavailable hosts that can neither keep nor take a replica
 */
public record Problem(
    Policy policy, List<Site> hosts, List<String> existing, List<String> unavailable, int shards) {
  private static final int MAX_EXPLAINED = 20;

  /**
   * The answer.
   *
   * @param placements each shard's hosts, by name; empty unless every shard has a layout
   * @param reasons why there is none, or why the first shard is where it is
   * @param remarks what the rules name and no host has
   */
  public record Solution(
      boolean feasible,
      boolean relaxed,
      List<List<String>> placements,
      List<String> reasons,
      List<String> remarks) {}

  public Solution solve() {
    var placer = new Placer(policy, 0);
    var down = new HashSet<>(unavailable);
    for (Site host : hosts) {
      int held = Math.max(host.shards(), existing.contains(host.name()) ? shards : 0);
      if (!down.contains(host.name())) {
        placer.add(host.withShards(held), held, Placer.Access.OPEN);
      }
    }
    List<List<String>> layouts = new ArrayList<>();
    var reshuffle = new Reshuffle(policy, placer, layouts);
    while (layouts.size() < shards) {
      List<String> layout = placer.place(Copy.complete(existing));
      layouts.add(layout == null ? existing : layout);
      placer.move(existing, layouts.getLast());
      if (layout == null && !reshuffle.mend(layouts.size() - 1)) {
        layouts.removeLast();
        String after = layouts.isEmpty() ? "" : "after " + layouts.size() + " shards, ";
        return new Solution(
            false,
            false,
            List.of(),
            List.of(after + Explainer.unmet(policy, placer.open())),
            remarks());
      }
    }
    if (existing.isEmpty()) {
      layouts = Balancer.settle(placer, layouts);
    }
    return describe(
        placer, layouts.stream().map(hosts -> hosts.stream().sorted().toList()).toList());
  }

  private Solution describe(Placer placer, List<List<String>> layouts) {
    Map<String, Site> sites = new LinkedHashMap<>();
    hosts.forEach(host -> sites.put(host.name(), host.withShards(placer.load(host.name()))));
    List<List<Site>> placed =
        layouts.stream().map(l -> l.stream().map(sites::get).toList()).toList();
    List<Site> first = placed.getFirst();
    var reasons = new ArrayList<String>();
    for (Site site : first) {
      String role = existing.contains(site.name()) ? " keeps its replica: " : " takes a replica: ";
      reasons.add(site.name() + role + Explainer.why(policy, first, site));
    }
    sites.values().stream()
        .filter(site -> !first.contains(site))
        .limit(MAX_EXPLAINED)
        .forEach(site -> reasons.add(site.name() + " has none: " + whyNot(first, site)));
    if (shards > 1) {
      reasons.replaceAll(reason -> "shard 0: " + reason);
      IntSummaryStatistics loads =
          placer.open().stream().mapToInt(site -> placer.load(site.name())).summaryStatistics();
      reasons.add(
          "available hosts hold from %s to %s replicas".formatted(loads.getMin(), loads.getMax()));
    }
    boolean relaxed = placed.stream().anyMatch(layout -> !policy.bent(layout).isEmpty());
    return new Solution(true, relaxed, layouts, reasons, remarks());
  }

  private List<String> remarks() {
    return Stream.concat(
            Stray.among(policy, hosts).stream().map(Stray::toString),
            Stray.unjudged(policy, hosts).stream())
        .toList();
  }

  private String whyNot(List<Site> layout, Site site) {
    return unavailable.contains(site.name())
        ? "it is unavailable"
        : Explainer.whyNot(policy, layout, site.withShards(site.shards() + 1));
  }
}
