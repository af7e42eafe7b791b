package io.tenure.placement;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Groups a cluster's hosts into cells, each of which spans the failure domains about as the cluster
 * does. That takes five hosts if there are five equal racks, six with three, and more if the racks
 * are very unequal.
 */
final class Grouper {
  private static final int REPLICAS = 3;

  /** So that a shard has a substitute in its cell. */
  private static final int LEAST_HOSTS = REPLICAS + 1;

  /** A lost host's work then makes a quarter more for the others. */
  private static final int USUAL_HOSTS = 5;

  /** Cells are made smaller only if they keep so much of their {@link #capacity} between them. */
  private static final double KEPT = 0.95;

  /** A cell whose hosts have less capacity than this, of the cluster's average, joins another. */
  private static final double FIT = 0.75;

  /** By host: its domain of each kind, the coarsest first. */
  private final Map<String, String[]> places = new HashMap<>();

  /** By kind of domain: how many of a shard's replicas one domain has at most. */
  private final int[] caps;

  private final int usualHosts;
  private final List<String> all;
  private final double capacityPerHost;

  Grouper(List<Site> hosts, List<Domain> domains) {
    List<Domain> kinds =
        domains.stream().sorted(Comparator.comparingInt(kind -> kind.count(hosts))).toList();
    for (Site host : hosts) {
      places.put(host.name(), kinds.stream().map(kind -> kind.of(host)).toArray(String[]::new));
    }
    caps = kinds.stream().mapToInt(kind -> Math.ceilDiv(REPLICAS, kind.count(hosts))).toArray();
    usualHosts = Domain.RACK.count(hosts) == LEAST_HOSTS ? LEAST_HOSTS : USUAL_HOSTS;
    all = List.copyOf(new TreeSet<>(places.keySet()));
    capacityPerHost = capacity(all) / all.size();
  }

  /**
   * How many shards the hosts can have for each replica on the busiest of them. That is a third of
   * their number, unless some domain has too many of them to use all alike.
   */
  double capacity(List<String> hosts) {
    double least = (double) hosts.size() / REPLICAS;
    for (int kind = 0; kind < caps.length; kind++) {
      var sizes = new HashMap<String, Integer>();
      for (String host : hosts) {
        sizes.merge(placeOf(host)[kind], 1, Integer::sum);
      }
      int others = hosts.size();
      int replicas = REPLICAS;
      for (int size : sizes.values().stream().sorted(Comparator.reverseOrder()).toList()) {
        others -= size;
        replicas -= caps[kind];
        least = replicas > 0 ? Math.min(least, (double) others / replicas) : least;
      }
    }
    return least;
  }

  /** At most so many cells, of all the hosts. Those that were in one stay, as far as they can. */
  List<List<String>> regroup(List<List<String>> before, int mostCells) {
    var cells = new ArrayList<List<String>>();
    before.forEach(cell -> cells.add(cell.stream().filter(places::containsKey).toList()));
    cells.removeIf(List::isEmpty);
    if (cells.isEmpty()) {
      cells.add(all);
    }
    var grouped = new HashSet<String>();
    cells.forEach(grouped::addAll);
    all.stream().filter(host -> !grouped.contains(host)).forEach(h -> join(cells, List.of(h)));
    for (int at = 0; at < cells.size() && cells.size() > 1; at++) {
      if (!isFit(cells.get(at))) {
        join(cells, cells.remove(at));
        at = -1;
      }
    }
    for (int at = 0; at < cells.size(); ) {
      List<List<String>> parts = split(cells.get(at), mostCells - cells.size() + 1);
      cells.remove(at);
      cells.addAll(at, parts);
      at += parts.size() == 1 ? 1 : 0;
    }
    return cells;
  }

  /**
   * Adds the hosts to the smallest cell that is then fit, or else to the one that comes nearest.
   */
  private void join(List<List<String>> cells, List<String> hosts) {
    Comparator<Integer> best =
        Comparator.<Integer>comparingDouble(
                at -> -Math.min(KEPT, fitness(union(cells.get(at), hosts))))
            .thenComparingInt(at -> cells.get(at).size());
    int chosen = IntStream.range(0, cells.size()).boxed().min(best).orElseThrow();
    cells.set(chosen, union(cells.get(chosen), hosts));
  }

  /** Into as many cells as it can make, which may be one. */
  private List<List<String>> split(List<String> hosts, int mostCells) {
    for (int count = Math.min(mostCells, hosts.size() / usualHosts); count > 1; count--) {
      List<List<String>> parts = deal(hosts, count);
      if (parts.stream().allMatch(this::isFit)
          && parts.stream().mapToDouble(this::capacity).sum() >= KEPT * capacity(hosts)) {
        return parts;
      }
    }
    return List.of(hosts);
  }

  /** Like cards, domain by domain, so that each is shared out evenly. */
  private List<List<String>> deal(List<String> hosts, int count) {
    List<String> deck =
        hosts.stream().sorted(Comparator.comparing(this::placeOf, Arrays::compare)).toList();
    return IntStream.range(0, count)
        .mapToObj(
            cell ->
                IntStream.iterate(cell, at -> at < deck.size(), at -> at + count)
                    .mapToObj(deck::get)
                    .sorted()
                    .toList())
        .toList();
  }

  private boolean isFit(List<String> cell) {
    return cell.size() >= LEAST_HOSTS && fitness(cell) >= FIT;
  }

  private double fitness(List<String> cell) {
    return capacity(cell) / cell.size() / capacityPerHost;
  }

  private String[] placeOf(String host) {
    return requireNonNull(places.get(host));
  }

  private static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).sorted().toList();
  }
}
