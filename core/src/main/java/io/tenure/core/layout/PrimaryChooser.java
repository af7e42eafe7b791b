package io.tenure.core.layout;

import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses which host leads each shard of a table: in proportion to the hosts' shares, and with as
 * few changes as may be.
 */
final class PrimaryChooser {
  private final Terrain terrain;
  private final Map<String, Integer> led = new HashMap<>();
  private final Comparator<String> fittest;
  private final Ramp.Ages ages;

  PrimaryChooser(Terrain terrain, List<ShardState> shards, Ramp.Ages ages) {
    this.ages = ages;
    this.terrain = terrain;
    fittest = Comparator.comparingInt(this::unfitness).thenComparingDouble(this::priceOfOneMore);
    shards.forEach(shard -> moved(List.of(), shard.getPlacement().getHostsList()));
  }

  /**
   * A shard's new hosts, led by whoever leads it now unless that host is sick or stopping, or else
   * by one that can start at once.
   */
  List<String> order(ShardState shard, List<String> hosts) {
    List<String> placed = shard.getPlacement().getHostsList();
    List<String> members = Terms.hosts(shard.getOpen());
    boolean relief =
        hosts.stream().anyMatch(h -> terrain.well(h) && shard.getCompleteList().contains(h));
    for (List<String> earlier : List.of(placed, members)) {
      if (!earlier.isEmpty()
          && hosts.contains(earlier.getFirst())
          && (terrain.well(earlier.getFirst()) || !relief)) {
        return ledBy(earlier.getFirst(), hosts);
      }
    }
    Comparator<String> complete = Comparator.comparing(h -> !shard.getCompleteList().contains(h));
    Comparator<String> warm = Comparator.comparing(h -> shard.hasOpen() && ages.warming(h));
    return hosts.stream()
        .min(
            complete
                .thenComparing(h -> !terrain.well(h))
                .thenComparing(this::isDemoted)
                .thenComparing(warm)
                .thenComparing(fittest))
        .map(h -> ledBy(h, hosts))
        .orElse(hosts);
  }

  /** The same hosts, under another primary if that evens things out. */
  List<String> evened(List<String> hosts) {
    String now = hosts.getFirst();
    String best = hosts.stream().min(fittest).orElse(now);
    return isBetter(best, now) ? ledBy(best, hosts) : hosts;
  }

  /** Whether the first host leads far fewer shards than the second, for their shares. */
  boolean lagsFarBehind(String host, String other) {
    return 4 * count(host) * terrain.leadShare(other) < 3 * count(other) * terrain.leadShare(host);
  }

  /**
   * The same hosts, under another complete member if the first leads more than its lesser share.
   */
  List<String> relieved(ShardState shard, List<String> hosts) {
    if (hosts.isEmpty() || terrain.leadShare(hosts.getFirst()) >= 1) {
      return hosts;
    }
    return hosts.stream()
        .filter(h -> terrain.well(h) && !isDemoted(h) && shard.getCompleteList().contains(h))
        .min(fittest)
        .filter(h -> isBetter(h, hosts.getFirst()))
        .map(h -> ledBy(h, hosts))
        .orElse(hosts);
  }

  void moved(List<String> from, List<String> to) {
    if (!from.isEmpty()) {
      led.merge(from.getFirst(), -1, Integer::sum);
    }
    if (!to.isEmpty()) {
      led.merge(to.getFirst(), 1, Integer::sum);
    }
  }

  /** Sick is worse than drained, or evening out would undo what {@link #order} does. */
  private int unfitness(String host) {
    return (terrain.well(host) ? 0 : 4)
        + (isDemoted(host) ? 2 : 0)
        + (terrain.draining(host) ? 1 : 0);
  }

  private boolean isBetter(String host, String now) {
    return unfitness(host) != unfitness(now)
        ? unfitness(host) < unfitness(now)
        : priceOfOneMore(host) < price(now, count(now));
  }

  private double priceOfOneMore(String host) {
    return price(host, count(host) + 1);
  }

  /** What the last of so many shards adds to the square of the host's load, over its share. */
  private double price(String host, int shards) {
    return (2 * shards - 1) / (isDemoted(host) ? 1 : terrain.leadShare(host));
  }

  private boolean isDemoted(String host) {
    return terrain.leadShare(host) == 0;
  }

  int count(String host) {
    return led.getOrDefault(host, 0);
  }

  private static List<String> ledBy(String primary, List<String> hosts) {
    var ordered = new ArrayList<>(hosts);
    ordered.remove(primary);
    ordered.addFirst(primary);
    return ordered;
  }
}
