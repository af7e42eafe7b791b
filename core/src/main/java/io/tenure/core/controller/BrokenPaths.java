package io.tenure.core.controller;

import io.tenure.core.wire.BrokenPath;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What a cluster's hosts have found broken, at one moment. One end's word is enough. */
public final class BrokenPaths {
  private final List<BrokenPath> all;

  /** Within the cluster, by each end and then the other. */
  private final Map<String, Map<String, BrokenPath>> byEnds = new HashMap<>();

  public BrokenPaths(List<BrokenPath> reported) {
    for (BrokenPath path : reported) {
      if (!path.getLeavesCluster() && between(path.getFrom(), path.getTo()).isEmpty()) {
        byEnds.computeIfAbsent(path.getFrom(), _ -> new TreeMap<>()).put(path.getTo(), path);
        byEnds.computeIfAbsent(path.getTo(), _ -> new TreeMap<>()).put(path.getFrom(), path);
      }
    }
    all =
        reported.stream()
            .filter(path -> between(path.getFrom(), path.getTo()).orElse(path).equals(path))
            .distinct()
            .toList();
  }

  public static String describe(BrokenPath path) {
    return "the path from %s to %s drops %s packets, and %s"
        .formatted(
            path.getFrom(),
            path.getTo(),
            path.getDropsLarge() ? "large" : "all",
            path.getVia().isEmpty()
                ? "there is no way around it"
                : "traffic goes through " + path.getVia());
  }

  /** Each once, though both its ends report it. */
  public List<BrokenPath> all() {
    return all;
  }

  /** Those within the cluster that have this host at one end, by the other. */
  public Map<String, BrokenPath> of(String host) {
    return byEnds.getOrDefault(host, Map.of());
  }

  public Optional<BrokenPath> between(String one, String other) {
    return Optional.ofNullable(of(one).get(other));
  }

  /** Whether one of these hosts reaches so many of them, itself included, as a leader must. */
  public boolean oneReaches(int count, Collection<String> hosts) {
    return hosts.stream().anyMatch(host -> hosts.size() - apart(host, hosts) >= count);
  }

  /** From how many of the others the host is cut. */
  public long apart(String host, Collection<String> others) {
    return others.stream().filter(of(host)::containsKey).count();
  }
}
