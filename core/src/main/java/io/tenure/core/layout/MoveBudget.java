package io.tenure.core.layout;

import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits the moves that can wait to a few at a time for each host, so that they hardly touch
 * clients, and each is chosen on fresh readings. Repairs count against it but never wait for it.
 */
final class MoveBudget {
  private static final int PER_HOST = 32;

  private final Map<String, Integer> busy = new HashMap<>();
  private final Map<String, Integer> newLeads = new HashMap<>();
  private final boolean open;
  private final boolean mendingWaits;
  private final Terrain terrain;
  private boolean counted;
  private boolean exceeded;

  /** Why a shard would move. */
  enum Purpose {
    /** It bends a rule, would not outlive a rack, or is on a host that is being emptied. */
    MENDING,
    /** Nothing is wrong with it, but loads would be more even, or its copies further apart. */
    BALANCE,
    /**
     * It would be nearer to its cell. A whole cluster may want that, so a host takes one at a time.
     */
    HOMING
  }

  /** Says whether a move may be made now, and counts it if so. */
  interface Grant {
    Grant ALWAYS = (_, _, _) -> true;

    boolean take(Purpose purpose, List<String> from, List<String> to);
  }

  /** Unless it is open, it allows nothing. */
  MoveBudget(Terrain terrain, boolean open, boolean mendingWaits) {
    this.open = open;
    this.mendingWaits = mendingWaits;
    this.terrain = terrain;
  }

  /** Not before a move is asked for, as it reads the whole map and a repair asks for none. */
  private void countUnsettled() {
    counted = true;
    for (ShardState shard : terrain.shards()) {
      if (!Progress.settled(shard) && shard.getOpen().getNumber() != 0) {
        List<String> placed = shard.getPlacement().getHostsList();
        List<String> touched = touched(Terms.hosts(shard.getOpen()), placed);
        placed.stream()
            .filter(host -> !shard.getCompleteList().contains(host) && !touched.contains(host))
            .forEach(this::charge);
        touched.forEach(this::charge);
      }
    }
  }

  /** Charges the hosts that a change of layout touches, if all of them can afford it. */
  boolean take(Purpose purpose, List<String> from, List<String> to) {
    if (open && from.size() == to.size() && from.containsAll(to)) {
      // A change of primary copies nothing, so it does not wait for copies, which may take minutes.
      boolean allowed = newLeads.merge(to.getFirst(), 1, Integer::sum) <= PER_HOST;
      exceeded |= !allowed;
      return allowed;
    }
    if (purpose != Purpose.MENDING && mendingWaits) {
      exceeded = true;
      return false;
    }
    if (!counted) {
      countUnsettled();
    }
    List<String> touched = touched(from, to);
    if (!open
        || touched.stream()
            .anyMatch(host -> busy.getOrDefault(host, 0) >= limit(host, from, purpose))) {
      exceeded = true;
      return false;
    }
    touched.forEach(this::charge);
    return true;
  }

  /** Whether some move was put off. */
  boolean exceeded() {
    return exceeded;
  }

  /**
   * The planner knows no sizes. It would send a host that is short of room more than fits, and take
   * it all back, again and again.
   */
  private int limit(String host, List<String> from, Purpose purpose) {
    return purpose == Purpose.HOMING || (terrain.wary(host) && !from.contains(host)) ? 1 : PER_HOST;
  }

  private void charge(String host) {
    busy.merge(host, 1, Integer::sum);
  }

  /** The hosts that gain or lose a replica; if none do, the one that becomes primary. */
  private static List<String> touched(List<String> from, List<String> to) {
    var touched = new ArrayList<String>();
    from.stream().filter(host -> !to.contains(host)).forEach(touched::add);
    to.stream().filter(host -> !from.contains(host)).forEach(touched::add);
    if (touched.isEmpty() && !from.equals(to)) {
      touched.add(to.getFirst());
    }
    return touched;
  }
}
