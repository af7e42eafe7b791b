package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * An operator who says {@code cluster recover --current} when that is true, and only where the
 * manual says that it takes one: most voters have rebooted, and witnesses do not count or are too
 * few. A cluster that waits for any other reason stays closed, which its test then notices. So does
 * one whose witness wrongly declines, or is away only for a moment.
 */
final class Attendant {
  private static final Duration ROUND = Duration.ofMillis(100);

  /** How long a witness may be without a leader before an operator stops counting on it. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** How often a machine had been booted, wiped and put back when it was last seen to serve. */
  private record Seen(int boots, int wipes, int restores) {
    static Seen now(Machine<?> host) {
      return new Seen(host.boots(), host.disk().wipes(), host.disk().restores());
    }
  }

  private final SimGroup group;
  private final Map<Machine<Node>, Seen> seen = new HashMap<>();
  private final Set<Machine<Node>> watched = new HashSet<>();
  private final HeardReports reports;
  private final Settings.ColdStart setting;

  /** By waiting leader: when it last had enough witnesses, or else when it was first looked at. */
  private final Map<Machine<Node>, Long> hopefulAtNanos = new HashMap<>();

  private boolean dismissed;

  Attendant(SimGroup group, HeardReports reports, Settings.ColdStart setting) {
    this.setting = setting;
    this.group = group;
    this.reports = reports;
  }

  void dismiss() {
    dismissed = true;
  }

  void started(Machine<Node> host) {
    if (!isAsSeen(host) && watched.add(host)) {
      group.world().after(ROUND, () -> look(host));
    }
  }

  private Seen seenOf(Machine<Node> host) {
    return seen.getOrDefault(host, new Seen(0, 0, 0));
  }

  private void look(Machine<Node> host) {
    if (dismissed || !host.running()) {
      watched.remove(host);
    } else if (host.get().group().doubtAboutDisks() == null) {
      seen.put(host, Seen.now(host));
      watched.remove(host);
    } else {
      group.hosts(host.cluster()).stream().filter(this::needsWord).forEach(this::speak);
      group.world().after(ROUND, () -> look(host));
    }
  }

  private void speak(Machine<Node> leader) {
    group.world().count("operator_says_current");
    leader.submit(() -> leader.get().group().coldStart().declareCurrent());
  }

  private boolean needsWord(Machine<Node> leader) {
    if (!leads(leader) || !leader.get().group().coldStart().isAwaited()) {
      hopefulAtNanos.remove(leader);
      return false;
    }
    long now = group.world().nowNanos();
    if (!hopefulAtNanos.containsKey(leader) || hasWitnesses(leader, this::isWitness)) {
      hopefulAtNanos.put(leader, now);
    }
    boolean hopeless =
        setting == Settings.ColdStart.ASK
            || now - hopefulAtNanos.getOrDefault(leader, now) >= PATIENCE.toNanos()
            || !hasWitnesses(leader, this::mayBecomeWitness);
    return hopeless
        && !halfOfVoters(leader, host -> host.disk().restores() != seenOf(host).restores())
        && !enoughRanOn(leader);
  }

  /** Half do only beside a voter whose reboot in place counts for something. */
  private boolean enoughRanOn(Machine<Node> leader) {
    Predicate<Machine<Node>> ranOn = host -> host.running() && isAsSeen(host);
    return setting == Settings.ColdStart.ASK
        ? !halfOfVoters(leader, ranOn.negate())
        : halfOfVoters(leader, ranOn);
  }

  private boolean isAsSeen(Machine<Node> host) {
    return Seen.now(host).equals(seenOf(host));
  }

  private boolean halfOfVoters(Machine<Node> leader, Predicate<Machine<Node>> test) {
    List<Machine<Node>> voters =
        group.hosts(leader.cluster()).stream()
            .filter(host -> leader.get().controller().voters().contains(host.address()))
            .toList();
    return 2 * voters.stream().filter(test).count() >= voters.size();
  }

  /** The product's own word may add a witness, but never takes one away. */
  private boolean isWitness(Machine<Node> host, Machine<Node> waiting) {
    long era = waiting.get().controller().era();
    return leads(host)
        && (host.get().group().coldStart().isWitnessOf(waiting.cluster(), era)
            || (!halfOfVoters(host, voter -> !isAsSeen(voter))
                && reports.wereHeard(waiting.cluster(), era, host)));
  }

  /** A host that has rebooted too is none until it has served again. */
  private boolean mayBecomeWitness(Machine<Node> host, Machine<Node> waiting) {
    return isAsSeen(host) || isWitness(host, waiting);
  }

  private boolean hasWitnesses(
      Machine<Node> leader, BiPredicate<Machine<Node>, Machine<Node>> counts) {
    List<String> joined = ConfigurationWatch.joined(leader.get().group().configuration());
    boolean alone = joined.equals(List.of(leader.cluster()));
    List<String> others =
        (alone ? group.clusters() : joined)
            .stream().filter(name -> !name.equals(leader.cluster())).toList();
    long up =
        others.stream()
            .filter(name -> group.hosts(name).stream().anyMatch(host -> counts.test(host, leader)))
            .count();
    return up >= Math.max(1, Math.min(others.size(), joined.size() / 2 + 1));
  }

  private static boolean leads(Machine<Node> host) {
    return host.running() && !host.paused() && host.get().controller().leading();
  }
}
