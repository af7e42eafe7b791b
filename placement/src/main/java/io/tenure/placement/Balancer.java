package io.tenure.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Evens out the load of one class, to within a few percent. It always takes from the fullest host
 * and gives to the emptiest that the rules allow, so a replica rarely moves twice. Every move
 * lowers the sum of the squares of the loads, or else that of the hosts' replicas of all classes.
 * So moving ends, and a balanced layout never moves.
 */
public final class Balancer {
  /** Told of each move, before it is counted. */
  public interface Mover {
    /** Returns false to decline the move and end the sweep. */
    boolean move(int shard, List<String> to);
  }

  private record Donor(String name, int load, int held, Queue<Integer> untried) {
    static Donor of(Placer placer, String name, Queue<Integer> untried) {
      return new Donor(name, placer.load(name), placer.site(name).shards(), untried);
    }
  }

  private Balancer() {}

  /**
   * Offers moves until none helps, at most one for each shard.
   *
   * @param layouts the shards that may move, which the placer's loads include
   * @param homes of each of those
   * @param effortLimit the {@link Placer#effort} at which to stop looking
   * @return whether anything moved
   */
  public static boolean sweep(
      Placer placer, List<List<String>> layouts, List<Home> homes, long effortLimit, Mover mover) {
    int least = placer.leastLoad();
    int leastHeld =
        placer.willing().stream().findFirst().map(placer::site).map(Site::shards).orElse(0);
    Map<String, Queue<Integer>> shardsOf = new LinkedHashMap<>();
    for (int shard = 0; shard < layouts.size(); shard++) {
      for (String host : layouts.get(shard)) {
        int load = placer.load(host);
        if (placer.has(host)
            && (exceeds(load, least)
                || (load > least && exceeds(placer.site(host).shards(), leastHeld)))) {
          shardsOf.computeIfAbsent(host, _ -> new ArrayDeque<>()).add(shard);
        }
      }
    }
    var donors =
        new PriorityQueue<>(
            Comparator.comparingInt(Donor::load)
                .thenComparingInt(Donor::held)
                .reversed()
                .thenComparing(Donor::name));
    shardsOf.forEach((host, shards) -> donors.add(Donor.of(placer, host, shards)));
    var moved = new boolean[layouts.size()];
    // Donors only get lighter, so what failed for one fails for the rest. With a few uneven racks,
    // that is nearly every replica.
    var hopeless = new HashSet<Object>();
    boolean any = false;
    while (!donors.isEmpty()) {
      Donor donor = donors.remove();
      while (!donor.untried().isEmpty() && placer.effort() < effortLimit) {
        int shard = donor.untried().remove();
        Object predicament = placer.predicament(layouts.get(shard), homes.get(shard), donor.name());
        if (moved[shard] || hopeless.contains(predicament)) {
          continue;
        }
        List<String> to = placer.relieve(layouts.get(shard), homes.get(shard), donor.name());
        if (to == null) {
          hopeless.add(predicament);
        } else {
          if (!mover.move(shard, to)) {
            return any;
          }
          placer.move(layouts.get(shard), to);
          moved[shard] = true;
          any = true;
          donors.add(Donor.of(placer, donor.name(), donor.untried()));
          break;
        }
      }
    }
    return any;
  }

  private static boolean exceeds(int replicas, int least) {
    return replicas > least + Placer.slack(replicas);
  }

  /** The layouts once no move helps. */
  public static List<List<String>> settle(Placer placer, List<List<String>> layouts) {
    var settled = new ArrayList<>(layouts);
    boolean moving = true;
    while (moving) {
      moving =
          sweep(
              placer,
              List.copyOf(settled),
              Collections.nCopies(settled.size(), Home.ANYWHERE),
              Long.MAX_VALUE,
              (shard, to) -> settled.set(shard, to) != null);
    }
    return settled;
  }
}
