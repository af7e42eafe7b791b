package io.tenure.bench;

import io.tenure.placement.Balancer;
import io.tenure.placement.Copy;
import io.tenure.placement.Placer;
import io.tenure.placement.Policy;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Speed, balance and movement on 3,000 hosts in 60 uneven racks. Every layout is checked. */
public final class PlacerBench {
  private static final int SHARDS = 100_000;
  private static final Policy USUAL =
      Policy.parse(3, List.of("at most 1 per rack", "host != h17", "freedisk > 200GiB"));
  // Rules that pull against each other, so that the search has to branch.
  private static final Policy TANGLED =
      Policy.parse(
          5,
          List.of(
              "at most 1 per rack",
              "at most 1 per power",
              "prefer at most 1 per zone",
              "at least 2 where disk = nvme"));

  private PlacerBench() {}

  public static void main(String[] args) {
    List<Site> hosts = racks(0, 60);
    var figures = new LinkedHashMap<String, Double>();
    figures.put("placementsPerSecond", rate(USUAL, hosts, SHARDS));
    figures.put("tangledPlacementsPerSecond", rate(TANGLED, hosts, 1_000));

    List<List<String>> layouts = fill(USUAL, hosts, SHARDS);
    figures.put("maxOverMeanLoad", maxOverMean(hosts, layouts));

    List<Site> fewer = racks(3, 60);
    List<List<String>> repaired = replan(fewer, layouts);
    double lost = 3.0 * SHARDS - loadOf(fewer, layouts).stream().mapToInt(load -> load).sum();
    figures.put("movedOverMinimumLosingThreeRacks", moved(layouts, repaired) / lost);
    figures.put("maxOverMeanLoadAfterLoss", maxOverMean(fewer, repaired));

    List<Site> more = racks(0, 63);
    List<List<String>> grown = replan(more, layouts);
    double share =
        3.0 * SHARDS * (eligible(more).size() - eligible(hosts).size()) / eligible(more).size();
    figures.put("movedOverMinimumAddingThreeRacks", moved(layouts, grown) / share);
    figures.put("maxOverMeanLoadAfterAdding", maxOverMean(more, grown));
    figures.put("movedWhenIdle", moved(grown, replan(more, grown)));

    System.out.println(
        figures.entrySet().stream()
            .map(f -> String.format(Locale.ROOT, "\"%s\": %.3f", f.getKey(), f.getValue()))
            .collect(Collectors.joining(",\n  ", "{\n  ", "\n}")));
  }

  /** The median of seven runs, each from a new placer. */
  private static double rate(Policy policy, List<Site> hosts, int shards) {
    var rates = new double[7];
    for (int run = 0; run < rates.length; run++) {
      long start = System.nanoTime();
      List<List<String>> layouts = fill(policy, hosts, shards);
      rates[run] = shards * 1e9 / (System.nanoTime() - start);
      check(policy, hosts, layouts);
    }
    Arrays.sort(rates);
    return rates[rates.length / 2];
  }

  private static List<List<String>> fill(Policy policy, List<Site> hosts, int shards) {
    Placer placer = Placer.over(policy, hosts);
    var layouts = new ArrayList<List<String>>();
    for (int shard = 0; shard < shards; shard++) {
      layouts.add(placer.place(List.of()));
      placer.move(List.of(), layouts.getLast());
    }
    return layouts;
  }

  /** What the planner does when the hosts change: repair, then balance. */
  private static List<List<String>> replan(List<Site> hosts, List<List<String>> before) {
    Placer placer = Placer.over(USUAL, hosts);
    before.forEach(layout -> placer.move(List.of(), layout));
    var after = new ArrayList<List<String>>();
    for (List<String> layout : before) {
      after.add(placer.place(Copy.complete(layout)));
      placer.move(layout, after.getLast());
    }
    List<List<String>> settled = Balancer.settle(placer, after);
    check(USUAL, hosts, settled);
    return settled;
  }

  private static void check(Policy policy, List<Site> hosts, List<List<String>> layouts) {
    Map<String, Site> byName = hosts.stream().collect(Collectors.toMap(Site::name, site -> site));
    for (List<String> layout : layouts) {
      List<Site> sites = layout.stream().distinct().map(byName::get).toList();
      if (sites.size() != policy.replicas() || policy.broken(sites) != null) {
        throw new AssertionError("a wrong layout: " + layout);
      }
    }
  }

  private static double moved(List<List<String>> before, List<List<String>> after) {
    int moved = 0;
    for (int shard = 0; shard < before.size(); shard++) {
      for (String host : after.get(shard)) {
        moved += before.get(shard).contains(host) ? 0 : 1;
      }
    }
    return moved;
  }

  private static double maxOverMean(List<Site> hosts, List<List<String>> layouts) {
    var loads = loadOf(hosts, layouts).stream().mapToInt(load -> load).summaryStatistics();
    return loads.getMax() / loads.getAverage();
  }

  private static List<Integer> loadOf(List<Site> hosts, List<List<String>> layouts) {
    var loads = new HashMap<String, Integer>();
    layouts.forEach(layout -> layout.forEach(host -> loads.merge(host, 1, Integer::sum)));
    return eligible(hosts).stream().map(site -> loads.getOrDefault(site.name(), 0)).toList();
  }

  private static List<Site> eligible(List<Site> hosts) {
    return hosts.stream().filter(site -> USUAL.excluding(site) == null).toList();
  }

  /** Racks of 30, 50 and 70 hosts in turn. One host in fifty is short of disk. */
  private static List<Site> racks(int from, int to) {
    var hosts = new ArrayList<Site>();
    for (int rack = from; rack < to; rack++) {
      var random = new SplittableRandom(rack);
      for (int slot = 0; slot < 30 + 20 * (rack % 3); slot++) {
        Map<String, String> tags =
            Map.of(
                "rack", "r" + rack,
                "zone", "z" + rack % 4,
                "power", "p" + random.nextInt(12),
                "disk", random.nextInt(10) == 0 ? "nvme" : "ssd");
        long free = random.nextLong(184, 1000) << 30;
        hosts.add(Site.of("h" + (rack * 100 + slot), tags).withDisk(free, 1000L << 30));
      }
    }
    return hosts;
  }
}
