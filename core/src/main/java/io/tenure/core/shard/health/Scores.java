package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * On the leader, one number for each host: for how long it has lately been slow, stalling or
 * overloaded. It sets the host's share of primaries, and with the {@link VerdictBudget} whether it
 * is set aside. See journal/one-score.md.
 */
final class Scores {
  /** A host that is demoted by so many steps leads nothing. */
  static final int STEPS = 4;

  private static final long STEP_NANOS = MILLISECONDS.toNanos(1_500);

  /** Several times as long as a rented machine's stolen time takes to drift. */
  private static final double HALF_LIFE_NANOS = SECONDS.toNanos(30);

  private static final long FORGOTTEN_NANOS = MILLISECONDS.toNanos(50);

  private record Score(double nanos, long beganNanos, long foundNanos, long lapsesNanos) {
    double at(long now) {
      return nanos * Math.pow(0.5, (now - foundNanos) / HALF_LIFE_NANOS);
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Score> byHost = new HashMap<>();

  Scores(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Adds the time since the last finding against the host, unless that has lapsed.
   *
   * @param lapseNanos within which the next must come, to be of the same spell
   */
  double note(String host, long lapseNanos) {
    long now = scheduler.nowNanos();
    Score last = byHost.getOrDefault(host, new Score(0, now, now, now));
    long left = last.lapsesNanos - now;
    double nanos = last.at(now) + (left > 0 ? now - last.foundNanos : 0);
    long began = left > 0 ? last.beganNanos : now;
    byHost.put(host, new Score(nanos, began, now, now + Math.max(left, lapseNanos)));
    return nanos;
  }

  double nanos(String host) {
    Score score = byHost.get(host);
    return score == null ? 0 : score.at(scheduler.nowNanos());
  }

  /** From the first finding of the host's latest spell to the last. */
  long spellNanos(String host) {
    Score score = byHost.get(host);
    return score == null ? 0 : score.foundNanos - score.beganNanos;
  }

  /** How much of its spell has come since then. Zero once the spell is over. */
  long troubledNanos(String host, long sinceNanos) {
    Score score = byHost.get(host);
    return score == null || scheduler.nowNanos() - score.lapsesNanos > 0
        ? 0
        : Math.min(score.foundNanos - score.beganNanos, score.foundNanos - sinceNanos);
  }

  /** How far the host should be demoted. One on a border stays where it is. */
  int steps(String host, int present) {
    double steps = nanos(host) / STEP_NANOS;
    return Math.min(STEPS, (int) (steps < present ? steps + 0.5 : steps));
  }

  /** The host is demoted so far. Only trouble that comes after this can earn it more. */
  void spend(String host, int steps) {
    byHost.computeIfPresent(
        host,
        (_, score) ->
            new Score(
                Math.min(score.nanos, (steps + 0.5) * STEP_NANOS),
                score.beganNanos,
                score.foundNanos,
                score.lapsesNanos));
  }

  /** Those that have a score. */
  Set<String> hosts() {
    long now = scheduler.nowNanos();
    byHost
        .values()
        .removeIf(score -> score.at(now) < FORGOTTEN_NANOS && now - score.lapsesNanos > 0);
    return byHost.keySet();
  }

  void forget(String host) {
    byHost.remove(host);
  }

  /** A new leader starts from its predecessor's demotions. */
  void inherit(Map<String, Integer> demotions) {
    long now = scheduler.nowNanos();
    byHost.clear();
    demotions.forEach(
        (host, steps) -> byHost.put(host, new Score(steps * STEP_NANOS, now, now, now)));
  }
}
