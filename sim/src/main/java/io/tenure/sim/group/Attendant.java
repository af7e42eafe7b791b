package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An operator who says {@code cluster recover --current} when that is true, and only where the
 * manual says that it takes one: most voters have rebooted, and too few witnesses are up. A cluster
 * that waits for any other reason stays closed, which its test then notices.
 */
final class Attendant {
  private static final Duration ROUND = Duration.ofMillis(100);

  /** How often a machine had been booted and put back when it was last seen to serve. */
  private record Seen(int boots, int restores) {
    static Seen now(Machine<?> host) {
      return new Seen(host.boots(), host.disk().restores());
    }
  }

  private final SimGroup group;
  private final Map<Machine<Node>, Seen> seen = new HashMap<>();
  private final Set<Machine<Node>> watched = new HashSet<>();
  private boolean dismissed;

  Attendant(SimGroup group) {
    this.group = group;
  }

  void dismiss() {
    dismissed = true;
  }

  void started(Machine<Node> host) {
    if (!Seen.now(host).equals(seenOf(host)) && watched.add(host)) {
      group.world().after(ROUND, () -> look(host));
    }
  }

  private Seen seenOf(Machine<Node> host) {
    return seen.getOrDefault(host, new Seen(0, 0));
  }

  private void look(Machine<Node> host) {
    if (dismissed || !host.running()) {
      watched.remove(host);
    } else if (host.get().group().doubtAboutDisks() == null) {
      seen.put(host, Seen.now(host));
      watched.remove(host);
    } else {
      group.hosts(host.cluster()).stream().filter(this::needsWord).forEach(Attendant::speak);
      group.world().after(ROUND, () -> look(host));
    }
  }

  private static void speak(Machine<Node> leader) {
    leader.submit(() -> leader.get().group().coldStart().declareCurrent());
  }

  private boolean needsWord(Machine<Node> leader) {
    if (!leads(leader) || !leader.get().group().coldStart().isAwaited()) {
      return false;
    }
    List<Machine<Node>> voters =
        group.hosts(leader.cluster()).stream()
            .filter(host -> leader.get().controller().voters().contains(host.address()))
            .toList();
    long putBack =
        voters.stream().filter(host -> host.disk().restores() != seenOf(host).restores()).count();
    long ranOn =
        voters.stream()
            .filter(host -> host.running() && Seen.now(host).equals(seenOf(host)))
            .count();
    return 2 * putBack < voters.size() && 2 * ranOn < voters.size() && !hasWitnesses(leader);
  }

  private boolean hasWitnesses(Machine<Node> leader) {
    List<String> joined = ConfigurationWatch.joined(leader.get().group().configuration());
    boolean alone = joined.equals(List.of(leader.cluster()));
    List<String> others =
        (alone ? group.clusters() : joined)
            .stream().filter(name -> !name.equals(leader.cluster())).toList();
    long up =
        others.stream()
            .filter(
                name ->
                    group.hosts(name).stream()
                        .anyMatch(
                            host ->
                                leads(host)
                                    && host.get()
                                        .group()
                                        .coldStart()
                                        .isWitnessOf(
                                            leader.cluster(), leader.get().controller().era())))
            .count();
    return up >= Math.max(1, Math.min(others.size(), joined.size() / 2 + 1));
  }

  private static boolean leads(Machine<Node> host) {
    return host.running() && !host.paused() && host.get().controller().leading();
  }
}
