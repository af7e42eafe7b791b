package io.tenure.core.layout;

import io.tenure.core.wire.ShardPlacement;
import java.util.*;

/** Plans the same clusters with cells and without, and prints how they differ. */
public final class CellRace {
  static final String[] RULES = {"at most 1 per rack", "freedisk > 2GiB"};

  public static void main(String[] args) {
    for (String part : args) {
      for (boolean cells : List.of(false, true)) {
        System.out.println("## " + part + (cells ? ", in cells" : ", scattered"));
        switch (part) {
          case "shapes" -> shapes(cells);
          case "faults" -> faults(cells);
          case "changes" -> changes(cells);
          case "risks" -> risks(cells);
          default -> throw new IllegalArgumentException(part);
        }
      }
    }
  }

  static int[] equal(int racks, int size) {
    int[] all = new int[racks];
    Arrays.fill(all, size);
    return all;
  }

  static PlannedCluster form(boolean cells, int[] racks, String... rules) {
    int shards = Math.ceilDiv(10 * Arrays.stream(racks).sum(), 1024) * 1024;
    var cluster = new PlannedCluster(shards, racks).addClass().addClass(rules).addClass(rules);
    return (cells ? cluster.adjustCells() : cluster).settle();
  }

  static void show(String what, PlannedCluster c) {
    System.out.printf("%-34s cells %3d; peers %5.1f, most %3d; replicas %3d to %3d, mean %3.0f; copies %d%n", what, c.cells.cells().size(),
        c.peers().getAverage(), c.peers().getMax(), c.replicas().getMin(), c.replicas().getMax(), c.replicas().getAverage(), c.copies);
    c.copies = 0;
  }

  static void shapes(boolean cells) {
    for (int[] racks : List.of(equal(9, 50), equal(5, 7), equal(4, 50), equal(3, 50), new int[] {17, 17, 16}, new int[] {60, 50, 40, 30, 20},
        new int[] {60, 50, 40, 30}, new int[] {50, 50, 50, 50, 2}, new int[] {100, 100, 10, 10})) {
      show(racks.length > 5 ? "9 racks of 50" : Arrays.toString(racks), form(cells, racks, RULES));
    }
    show("by zone", form(cells, equal(9, 20), "at most 1 per zone"));
    show("one host excluded", form(cells, equal(9, 20), "host != h17"));
    show("one zone only", form(cells, equal(9, 20), "zone = z0"));
    show("two racks", form(cells, equal(2, 50)));
    show("one rack", form(cells, equal(1, 100)));
    var c = form(cells, equal(9, 20), RULES);
    var random = new Random(1);
    c.hosts.keySet().stream().filter(_ -> random.nextInt(5) == 0).forEach(host -> c.freeBytes.put(host, 2L << 30));
    show("a fifth of the disks full", c.settle());
  }

  static void faults(boolean cells) {
    for (int[] racks : List.of(equal(9, 50), equal(5, 90))) {
      var c = form(cells, racks, RULES);
      lose("a host", c, List.of("h7"));
      lose("a rack of " + racks[0], c, c.rack("r2"));
      var random = new Random(1);
      var more = new ArrayList<>(c.rack("r2"));
      c.hosts.keySet().stream().filter(_ -> random.nextInt(100) < 12).forEach(more::add);
      lose("that, and 12% of the rest", c, more);
    }
  }

  static void lose(String what, PlannedCluster c, List<String> lost) {
    c.copies = 0;
    var before = c.replicasByHost();
    c.down.addAll(lost);
    long began = System.nanoTime();
    c.turn(true);
    long took = System.nanoTime() - began;
    var taken = c.replicasByHost().entrySet().stream().mapToInt(e -> e.getValue() - before.get(e.getKey())).filter(n -> n > 0).summaryStatistics();
    System.out.printf("%s: planned in %d ms; %d hosts copy, the busiest %d replicas%n", what, took / 1_000_000, taken.getCount(), taken.getMax());
    show("  rescued", c);
    show("  settled", c.settle());
    c.down.clear();
    show("  all back", c.settle());
  }

  static void changes(boolean cells) {
    var c = form(false, equal(9, 20), RULES);
    c.copies = 0;
    Runnable adjust = () -> { if (cells) c.adjustCells(); };
    adjust.run();
    int turns = 0;
    int most = 0;
    for (; c.turn(false) > 0; turns++) {
      most = Math.max(most, c.replicas().getMax());
    }
    show("moved in: %d turns, fullest %d".formatted(turns, most), c);
    c.addHost(0);
    adjust.run();
    show("one more host", c.settle());
    for (int at = 0; at < 20; at++) {
      c.addHost(9);
    }
    adjust.run();
    show("one more rack", c.settle());
    c.hosts.remove("h7");
    adjust.run();
    show("one host less", c.settle());
    c.rack("r3").forEach(c.hosts::remove);
    adjust.run();
    show("one rack less", c.settle());
    for (int at = 0; at < 200; at++) {
      c.addHost(at % 10);
      adjust.run();
    }
    show("twice as many", c.settle());
  }

  static void risks(boolean cells) {
    var c = form(cells, equal(9, 50), RULES);
    var sets = new HashMap<Set<String>, Integer>();
    c.placements().forEach(p -> sets.merge(Set.copyOf(p.getHostsList()), 1, Integer::sum));
    System.out.printf("%d fatal sets of three, each with %.1f of %d shards%n", sets.size(), (double) c.states.size() / sets.size(), c.states.size());
    var random = new Random(1);
    var names = new ArrayList<>(c.hosts.keySet());
    for (int dead : new int[] {3, 5, 10, 23}) {
      int trials = dead < 10 ? 2_000_000 : 100_000;
      long hits = 0;
      long shards = 0;
      for (int trial = 0; trial < trials; trial++) {
        for (int at = 0; at < dead; at++) {
          Collections.swap(names, at, at + random.nextInt(names.size() - at));
        }
        int lost = 0;
        for (int a = 0; a < dead; a++) for (int b = 0; b < a; b++) for (int d = 0; d < b; d++) {
          lost += sets.getOrDefault(Set.of(names.get(a), names.get(b), names.get(d)), 0);
        }
        hits += lost > 0 ? 1 : 0;
        shards += lost;
      }
      System.out.printf("%d hosts at once: a loss in %.4f%%, of %.1f shards%n", dead, 100.0 * hits / trials, (double) shards / Math.max(1, hits));
    }
    // Zipf's law over a million keys of one class, with the exponent 0.8.
    List<ShardPlacement> table = c.placements().stream().filter(p -> p.getTable() == 2).toList();
    for (int seed = 1; seed <= 3; seed++) {
      var keys = new Random(seed);
      var work = new HashMap<String, Double>();
      for (int key = 1; key <= 1_000_000; key++) {
        double calls = Math.pow(key, -0.8);
        ShardPlacement shard = table.get(keys.nextInt(table.size()));
        shard.getHostsList().forEach(host -> work.merge(host, host.equals(shard.getHosts(0)) ? 2 * calls : calls, Double::sum));
      }
      double[] sorted = work.values().stream().mapToDouble(x -> x).sorted().toArray();
      double mean = Arrays.stream(sorted).average().orElseThrow();
      System.out.printf("hot keys: the busiest host has %.2f averages, the tenth %.2f%n", sorted[sorted.length - 1] / mean, sorted[sorted.length - 10] / mean);
    }
  }
}
