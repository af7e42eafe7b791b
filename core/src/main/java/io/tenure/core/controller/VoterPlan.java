package io.tenure.core.controller;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Which one change brings the voters nearer to the right number, alive and spread over racks. */
final class VoterPlan {
  sealed interface Step {}

  /** Any one of these, which are equally good. */
  record Add(List<Roster.Host> candidates) implements Step {}

  record Remove(String name) implements Step {}

  record Stay() implements Step {}

  private VoterPlan() {}

  static int wanted(int hosts) {
    return hosts >= 5 ? 5 : hosts >= 3 ? 3 : 1;
  }

  /**
   * @param failing voters that are not taking part just now
   * @param defunct those of them that are no longer waited for
   */
  static Step next(
      List<Roster.Host> hosts,
      List<String> voters,
      String leader,
      Set<String> failing,
      Set<String> defunct) {
    int wanted = wanted(hosts.size());
    var rackOf = new TreeMap<String, String>();
    var perRack = new TreeMap<String, Integer>();
    for (Roster.Host host : hosts) {
      if (voters.contains(host.peer().name())) {
        rackOf.put(host.peer().name(), rack(host));
        perRack.merge(rack(host), 1, Integer::sum);
      }
    }
    List<Roster.Host> spares =
        hosts.stream().filter(host -> host.up() && !voters.contains(host.peer().name())).toList();

    for (String name : voters) {
      // A host whose log is gone, or too old to resume, can be its own successor.
      boolean returned = hosts.stream().anyMatch(h -> h.up() && h.peer().name().equals(name));
      if (defunct.contains(name)
          && (returned || !spares.isEmpty() || voters.size() > Math.min(wanted, 3))) {
        return new Remove(name);
      }
    }
    if (voters.size() > wanted) {
      Comparator<String> crowding =
          Comparator.comparing(name -> perRack.getOrDefault(rackOf.getOrDefault(name, ""), 0));
      return failing.isEmpty()
          ? new Remove(
              voters.stream().filter(name -> !name.equals(leader)).max(crowding).orElseThrow())
          : new Stay();
    }
    // Two voters fail twice as often as one, so they are only a step on the way to three.
    if (spares.size() < (voters.size() == 1 ? 2 : 1)) {
      return new Stay();
    }
    int fewest = spares.stream().mapToInt(host -> count(perRack, host)).min().orElseThrow();
    int most = perRack.values().stream().max(Integer::compare).orElse(0);
    // The voter that this makes one too many is removed next, from the most crowded rack.
    boolean spreads = failing.isEmpty() && fewest + 1 < most;
    return voters.size() < wanted || spreads
        ? new Add(spares.stream().filter(host -> count(perRack, host) == fewest).toList())
        : new Stay();
  }

  private static int count(Map<String, Integer> perRack, Roster.Host host) {
    return perRack.getOrDefault(rack(host), 0);
  }

  private static String rack(Roster.Host host) {
    return host.tags().getOrDefault("rack", "");
  }
}
