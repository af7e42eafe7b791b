package io.tenure.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * A large cluster's hosts in small groups, each the {@link Home} of the same shards in every class.
 * A host then replicates with a few others and not with a hundred, so that its messages share
 * packets. Cells only break ties between layouts that the rules like equally.
 */
public record Cells(List<Cell> cells) {
  public static final Cells NONE = new Cells(List.of());

  /** A smaller cluster has few peers anyway, and repairs sooner if all of them help. */
  private static final int LEAST_CLUSTER = 30;

  /** With fewer, one shard more or less would leave the cells uneven in every class at once. */
  private static final int LEAST_SHARDS = 16;

  /** Larger cells would gain too little to be worth moving into. */
  private static final int MOST_HOSTS = 20;

  /**
   * One cell.
   *
   * @param shards their indexes, rising
   */
  public record Cell(List<String> hosts, List<Integer> shards) {}

  /**
   * The cells for these hosts, with as few changes as may be. They follow fixed tags alone, so a
   * host that is down or full stays in its cell. Asking again changes nothing.
   */
  public Cells adjustedTo(List<Site> hosts, List<Domain> domains, int shardCount) {
    if (hosts.isEmpty() || !mayChangeWith(hosts.size())) {
      return NONE;
    }
    var grouper = new Grouper(hosts, domains);
    List<List<String>> groups =
        grouper.regroup(cells.stream().map(Cell::hosts).toList(), shardCount / LEAST_SHARDS);
    if (groups.size() == 1 || (cells.isEmpty() && hosts.size() > MOST_HOSTS * groups.size())) {
      return cells.isEmpty() ? NONE : NONE.adjustedTo(hosts, domains, shardCount);
    }
    double[] capacities = groups.stream().mapToDouble(grouper::capacity).toArray();
    return share(groups, inherited(groups), capacities, shardCount);
  }

  /** False while the cluster has no cells, and is too small to get any. */
  public boolean mayChangeWith(int hosts) {
    return !cells.isEmpty() || hosts >= LEAST_CLUSTER;
  }

  /** By shard. A cell's guests are the hosts of one far down the list, and so of other racks. */
  public List<Home> homes(int shardCount) {
    var homes = new ArrayList<>(Collections.nCopies(shardCount, Home.ANYWHERE));
    for (int at = 0; at < cells.size(); at++) {
      Cell partner = cells.get((at + cells.size() / 2) % cells.size());
      var home = new Home(cells.get(at).hosts(), partner.hosts());
      cells.get(at).shards().forEach(shard -> homes.set(shard, home));
    }
    return homes;
  }

  /** For each group, its shards so far: those of a cell go where its hosts went, in proportion. */
  private List<List<Integer>> inherited(List<List<String>> groups) {
    Map<String, List<Integer>> byHost = new HashMap<>();
    var shards = new ArrayList<List<Integer>>();
    for (List<String> group : groups) {
      shards.add(new ArrayList<>());
      group.forEach(host -> byHost.put(host, shards.getLast()));
    }
    for (Cell cell : cells) {
      List<List<Integer>> heirs =
          cell.hosts().stream().filter(byHost::containsKey).map(byHost::get).toList();
      for (int at = 0; !heirs.isEmpty() && at < cell.shards().size(); at++) {
        heirs.get(at * heirs.size() / cell.shards().size()).add(cell.shards().get(at));
      }
    }
    return shards;
  }

  /** Shards change hands in runs, so that a cell deals with few cells of each other cluster. */
  private static Cells share(
      List<List<String>> groups, List<List<Integer>> held, double[] capacities, int shardCount) {
    int[] quotas = quotas(held.stream().mapToInt(List::size).toArray(), capacities, shardCount);
    var unclaimed = new TreeSet<>(IntStream.range(0, shardCount).boxed().toList());
    for (int at = 0; at < quotas.length; at++) {
      List<Integer> shards = held.get(at);
      shards.subList(Math.min(quotas[at], shards.size()), shards.size()).clear();
      shards.forEach(unclaimed::remove);
    }
    var rest = new ArrayDeque<>(unclaimed);
    var cells = new ArrayList<Cell>();
    for (int at = 0; at < quotas.length; at++) {
      List<Integer> shards = held.get(at);
      while (shards.size() < quotas[at]) {
        shards.add(rest.remove());
      }
      cells.add(new Cell(groups.get(at), shards.stream().sorted().toList()));
    }
    return new Cells(List.copyOf(cells));
  }

  /**
   * Each is its exact share rounded, and of two that could be rounded up, the one that has more.
   */
  private static int[] quotas(int[] held, double[] capacities, int shardCount) {
    double total = Arrays.stream(capacities).sum();
    var quotas = new int[held.length];
    Arrays.setAll(quotas, at -> (int) (capacities[at] / total * shardCount + 1e-9));
    IntStream.range(0, held.length)
        .boxed()
        .sorted(Comparator.comparing(at -> held[at] <= quotas[at]))
        .limit(shardCount - Arrays.stream(quotas).sum())
        .toList()
        .forEach(at -> quotas[at]++);
    return quotas;
  }
}
