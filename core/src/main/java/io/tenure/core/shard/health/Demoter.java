package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.PeerTable;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.shard.ShardMap;
import java.util.Comparator;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader: has hosts lead fewer shards while their {@link Scores} are high. That copies
 * nothing, but its changes of term can make the next host late, so it moves one host at a time.
 */
final class Demoter {
  private static final Logger LOG = LoggerFactory.getLogger(Demoter.class);
  private static final long REVIEW_NANOS = SECONDS.toNanos(1);

  /** The rest after a change, for each primary that it gives every other host. */
  private static final long REST_NANOS = SECONDS.toNanos(5);

  /** A change can have hosts refuse claims for some seconds, which they tell of for two more. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(7);

  private final Ports ports;
  private final Controller controller;
  private final PeerTable peers;
  private final VerdictMachine verdicts;
  private final Scores scores;
  private final VerdictBudget budget;
  private final ShardMap map;
  private final Coalesced reviews;
  private long movedAtNanos;
  private long restsUntilNanos;

  Demoter(
      Ports ports,
      Controller controller,
      VerdictMachine verdicts,
      Scores scores,
      VerdictBudget budget,
      ShardMap map) {
    this.ports = ports;
    this.controller = controller;
    peers = controller.peers();
    this.verdicts = verdicts;
    this.scores = scores;
    this.budget = budget;
    this.map = map;
    reviews = new Coalesced(ports.scheduler(), REVIEW_NANOS, this::review);
    movedAtNanos = ports.scheduler().nowNanos();
    restsUntilNanos = movedAtNanos;
  }

  /** It then goes on for as long as any host has a score. */
  void reviewSoon() {
    reviews.request();
  }

  private void review() {
    var hosts = new TreeSet<>(scores.hosts());
    hosts.addAll(verdicts.demotions().keySet());
    if (!controller.leading() || hosts.isEmpty()) {
      return;
    }
    reviewSoon();
    boolean rests = ports.scheduler().nowNanos() - restsUntilNanos < 0;
    hosts.stream()
        .filter(host -> !rests || (change(host) > 0 && cannotWait(host)))
        .filter(host -> change(host) < 0 || (change(host) > 0 && mayDemote(host)))
        .max(
            Comparator.<String>comparingInt(host -> Math.abs(change(host)))
                .thenComparingDouble(scores::nanos))
        .ifPresent(this::move);
  }

  /** The rest is for the last change's own effects to pass, and this trouble has outlasted them. */
  private boolean cannotWait(String host) {
    return scores.troubledNanos(host, movedAtNanos) >= SETTLING_NANOS;
  }

  private int steps(String host) {
    return verdicts.demotions().getOrDefault(host, 0);
  }

  /**
   * A score tells that the last steps were too few, and not by how many. So they at most double.
   */
  private int change(String host) {
    int steps = steps(host);
    return Math.min(scores.steps(host, steps) - steps, Math.max(1, steps));
  }

  /** The trouble must be more than a spell, and others able to take the work on. */
  private boolean mayDemote(String host) {
    return verdicts.of(host) == null
        && !peers.areOverloaded()
        && (steps(host) > 0
            || (scores.nanos(host) >= budget.passingNanos()
                && verdicts.demotions().size() < Math.max(1, peers.up().size() / 4)));
  }

  private void move(String host) {
    int change = change(host);
    long hosts = Math.max(1, peers.up().size());
    movedAtNanos = ports.scheduler().nowNanos();
    restsUntilNanos =
        movedAtNanos
            + REST_NANOS * Math.abs(change) * map.states().size() / Scores.STEPS / hosts / hosts;
    if (change > 0) {
      LOG.info("Moving primaries off {}: it is often slow, or turns claims away", host);
      ports.probe().count("shard_host_demoted");
      scores.spend(host, steps(host) + change);
    }
    verdicts.demote(host, steps(host) + change);
  }
}
