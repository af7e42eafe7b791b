package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.gossip.Lineage;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Holds every host to the promise that configuration only moves forward. */
public final class ConfigurationWatch {
  private final List<Machine<Node>> hosts;
  private final BooleanSupplier anyRebuild;
  private final NavigableMap<Long, Configuration> decided =
      new TreeMap<>(Map.of(0L, Configuration.getDefaultInstance()));

  /** The numbers of versions that only destroyed hosts had. */
  private final Set<Long> spent = new HashSet<>();

  private final Map<Machine<Node>, Long> reached = new HashMap<>();
  private final List<Machine<Node>> disowned = new ArrayList<>();

  ConfigurationWatch(List<Machine<Node>> hosts, BooleanSupplier anyRebuild) {
    this.hosts = hosts;
    this.anyRebuild = anyRebuild;
  }

  /** Every version that any host has had, in order, from the empty version 0. */
  public List<Configuration> decided() {
    return List.copyOf(decided.values());
  }

  public Configuration latest() {
    return decided.lastEntry().getValue();
  }

  public static List<String> joined(Configuration configuration) {
    return configuration.getSeatsList().stream()
        .filter(seat -> seat.getRemovedVersion() == 0)
        .map(Seat::getCluster)
        .toList();
  }

  /**
   * Those hosts' disks are destroyed. In a group of one cluster they may take the last versions
   * with them, whose numbers must not be given out again.
   */
  public void forgetWhatOnlyTheyHad(List<Machine<Node>> destroyed) {
    destroyed.forEach(reached::remove);
    long left = reached.values().stream().mapToLong(Long::longValue).max().orElse(0);
    if (joined(decided.floorEntry(left).getValue()).size() == 1) {
      spent.addAll(decided.tailMap(left, false).keySet());
      forgetAfter(left);
    }
  }

  /**
   * An operator says wrongly that those hosts, which alone have later versions, are off for good.
   */
  public void disown(List<Machine<Node>> silent, int lastCommonVersion) {
    disowned.addAll(silent);
    forgetAfter(lastCommonVersion);
  }

  private void forgetAfter(long version) {
    decided.tailMap(version, false).clear();
  }

  void saw(Machine<Node> host, Configuration held) {
    if (disowned.contains(host)) {
      return;
    }
    long version = held.getVersion();
    Long before = reached.put(host, version);
    if (before != null && before > version && !host.disk().tampered()) {
      throw new BrokenInvariant(
          "CONFIGURATION_NEVER_REVERTS", host + " went from version " + before + " to " + version);
    }
    if (spent.contains(version)) {
      throw new BrokenInvariant(
          "CONFIGURATION_NEVER_FORKS",
          host + " has version " + version + ", which lost hosts had given out");
    }
    if (version > decided.lastKey()) {
      checkSuccessor(host, held);
      decided.put(version, held);
    } else if (!held.equals(decided.get(version))) {
      throw new BrokenInvariant(
          "CONFIGURATION_NEVER_FORKS", host + " has another version " + version + ": " + held);
    }
  }

  private void checkSuccessor(Machine<Node> host, Configuration next) {
    long previous = latest().getVersion();
    // Only a rebuild excuses a gap in the numbers.
    if ((anyRebuild.getAsBoolean() ? Lineage.previous(next) : next.getVersion() - 1) != previous) {
      throw new BrokenInvariant(
          "CONFIGURATION_NEVER_FORKS",
          host + " has version " + next.getVersion() + ", and none had more than " + previous);
    }
    List<String> was = joined(latest());
    List<String> is = joined(next);
    if (!was.containsAll(is) && !is.containsAll(was)) {
      throw new BrokenInvariant("CHANGE_ONLY_ADDS_OR_REMOVES", was + " became " + is);
    }
    for (Machine<Node> other : hosts) {
      if (other.running()
          && reached.getOrDefault(other, 0L) < previous
          && other.get().group().active()) {
        throw new BrokenInvariant(
            "NO_CHANGE_PAST_AN_ACTIVE_HOST",
            "version " + next.getVersion() + " was decided while " + other + " lacked the last");
      }
    }
  }
}
