package io.tenure.core.shard.health;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.BrokenPaths;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.Verdict;
import io.tenure.protocol.wire.ErrorCode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the controller's leader: keeps a host out until it has proved itself. It has no clients any
 * more, so it is probed, and must do as well as the healthy hosts that are probed beside it.
 */
final class Probation {
  private static final Logger LOG = LoggerFactory.getLogger(Probation.class);

  /** Short enough that a stall cannot hide between two probes. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(50);

  /** Several in a row, since a throttled disk is quick for as long as it is asked little. */
  private static final int SYNCS = 4;

  /** One less than makes a host slow, so that one on the border does not come and go. */
  private static final int SLOW_ANSWERS = 3;

  /** Half of the last sixteen. Noise, and a leader's own work, come in shorter bursts. */
  private static final int MOST_ANSWERS = 8;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /**
   * Each relapse makes this four times as long, since a host that fails only under load passes
   * every probe.
   */
  private static final long FIRST_PROOF_NANOS = SECONDS.toNanos(3);

  /** Each relapse doubles this. */
  private static final long FIRST_EXCLUSION_NANOS = SECONDS.toNanos(1);

  /** A verdict's changes of term take about so long, so a shorter trouble was not worth them. */
  private static final long WORTHWHILE_NANOS = MILLISECONDS.toNanos(500);

  private static final int MOST_DOUBLINGS = 4;

  /** Where verdicts have outrun their budget, most hosts relapse. Each counts as having done so. */
  private static final int RELAPSES_IF_OVERDRAWN = 2;

  /** Among more trials the rests grow, so that the leader's probes do not. */
  private static final int TRIALS_AT_FULL_PACE = 8;

  private static final long FORGIVEN_AFTER_NANOS = MINUTES.toNanos(10);

  /** If so many of the other hosts turn calls away, the cluster cannot spare one that works. */
  private static final double OVERLOADED_SHARE = 0.4;

  /** An early one made room for another host, or was needed. */
  private record Release(int doublings, long atNanos, boolean early) {}

  /** What one probe would have taken with a single sync, and how much of that was the sync. */
  private record Answer(long tookNanos, long syncNanos, boolean sheds) {}

  private final Ports ports;
  private final Controller controller;
  private final Quarantine quarantine;
  private final VerdictMachine verdicts;
  private final VerdictBudget budget;
  private final Prober prober;
  private final Map<Peer, Trial> onTrial = new LinkedHashMap<>();
  private final Map<String, Release> releases = new HashMap<>();
  private final AnswerTimes healthy = new AnswerTimes();
  private long healthyProbedAtNanos;
  private double sheddingShare;

  Probation(
      Ports ports,
      Controller controller,
      Quarantine quarantine,
      VerdictMachine verdicts,
      VerdictBudget budget,
      Prober prober) {
    this.budget = budget;
    this.ports = ports;
    this.controller = controller;
    this.quarantine = quarantine;
    this.verdicts = verdicts;
    this.prober = prober;
    healthyProbedAtNanos = now() - REST_NANOS;
  }

  void listen() {
    quarantine.onChange(this::beginTrials);
    quarantine.whenFull(this::releaseTheBest);
  }

  /**
   * A host that is sick now does more harm than one that may relapse, or seldom has. But one that
   * was itself let back early takes no place in turn, or two hosts that fail only under load would
   * swap for ever.
   */
  private boolean releaseTheBest(String sickNow) {
    Release last = recentRelease(sickNow);
    if (last != null && last.early()) {
      return false;
    }
    Optional<Trial> best =
        onTrial.values().stream()
            .filter(trial -> isDue(trial.process) && trial.wellForNanos() >= FIRST_PROOF_NANOS)
            .max(
                Comparator.<Trial>comparingInt(trial -> -trial.doublings)
                    .thenComparingLong(Trial::wellForNanos));
    best.ifPresent(trial -> trial.release(true));
    return best.isPresent();
  }

  private @Nullable Release recentRelease(String host) {
    Release last = releases.get(host);
    return last == null || now() - last.atNanos() > FORGIVEN_AFTER_NANOS ? null : last;
  }

  private void beginTrials() {
    if (controller.leading()) {
      for (Verdict verdict : verdicts.ofHostsThatAreUp().toList()) {
        Peer process = requireNonNull(quarantine.running(verdict.getHost()));
        if (isDue(process) && !onTrial.containsKey(process)) {
          var trial = new Trial(process);
          onTrial.put(process, trial);
          trial.probeSoon();
        }
      }
    }
  }

  private boolean isDue(Peer process) {
    Verdict verdict = verdicts.of(process.name());
    return controller.leading()
        && verdict != null
        && verdict.getKind() != Verdict.Kind.STOPPING
        && process.equals(quarantine.running(process.name()));
  }

  /** All trials share one stream of these, each to a host drawn at random. */
  private void probeAHealthyHost() {
    if (now() - healthyProbedAtNanos < REST_NANOS) {
      return;
    }
    healthyProbedAtNanos = now();
    Peer well = quarantine.anyWell(_ -> true);
    if (well != null) {
      probe(well).whenDone(this::noteHealthy, _ -> {});
    }
  }

  private void noteHealthy(Answer answer) {
    healthy.add(answer.tookNanos());
    sheddingShare += ((answer.sheds() ? 1 : 0) - sheddingShare) / MOST_ANSWERS;
  }

  private Async<Answer> probe(Peer process) {
    long sent = now();
    return prober
        .call(process, SYNCS, TIMEOUT_NANOS)
        .map(
            reply -> {
              if (reply.getIncarnation() != process.incarnation()) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "another process has its address");
              }
              long sync = reply.getSyncNanos();
              return new Answer(
                  Math.max(sync, now() - sent - (SYNCS - 1) * sync), sync, reply.getSheds());
            });
  }

  private long now() {
    return ports.scheduler().nowNanos();
  }

  private final class Trial {
    private final Peer process;
    private final int doublings;
    private final long proofNanos;
    private final long beganNanos = now();
    private final AnswerTimes syncs = new AnswerTimes();
    private final AnswerTimes ownLags = new AnswerTimes();
    private AnswerTimes answers = new AnswerTimes();
    private long wellSinceNanos = now();
    private long answeredNanos = now();

    Trial(Peer process) {
      this.process = process;
      Release last = recentRelease(process.name());
      doublings = last == null ? 0 : Math.min(MOST_DOUBLINGS, last.doublings() + 1);
      int relapses = Math.max(doublings, budget.isOverdrawn() ? RELAPSES_IF_OVERDRAWN : 0);
      proofNanos = FIRST_PROOF_NANOS << (2 * relapses);
    }

    void probeSoon() {
      long rest = REST_NANOS * Math.ceilDiv(onTrial.size(), TRIALS_AT_FULL_PACE);
      long due = now() + rest;
      ports
          .scheduler()
          .after(
              rest,
              () -> {
                if (process.equals(ports.self())) {
                  ownLags.add(now() - due);
                }
                probeNow();
              });
    }

    private void probeNow() {
      if (!isDue(process)) {
        onTrial.remove(process);
        return;
      }
      probeAHealthyHost();
      Async<Answer> answer = probe(process);
      answer.whenDone(this::weigh, _ -> startAgain());
      answer.always(this::probeSoon);
    }

    private void weigh(Answer answer) {
      Verdict verdict = verdicts.of(process.name());
      if (verdict == null || !isDue(process)) {
        return;
      }
      BrokenPath deadEnd = deadEnd();
      if (deadEnd != null) {
        verdicts.put(as(verdict, Verdict.Kind.BAD_LINK, BrokenPaths.describe(deadEnd)));
        quarantine.exclude(process, Verdict.Kind.BAD_LINK, BrokenPaths.describe(deadEnd));
        startAgain();
        return;
      }
      answeredNanos = now();
      answers.add(answer.tookNanos());
      syncs.add(answer.syncNanos());
      long usual = healthy.longest(SLOW_ANSWERS);
      if (answer.tookNanos() > Lateness.quietNanos(usual)
          || answers.longest(SLOW_ANSWERS) > Lateness.slowNanos(usual)
          || mostlyLate()) {
        verdict = diagnose(verdict, answer, usual);
        startAgain();
      } else if (ownLags.longest(MOST_ANSWERS) > Lateness.slowNanos(0)) {
        // From a starved leader every host seems as slow as itself, but its timers tell.
        verdict = as(verdict, Verdict.Kind.STALLS, "it is short of processor time");
        startAgain();
      }
      if (wellForNanos() >= FIRST_PROOF_NANOS && sheddingShare > OVERLOADED_SHARE) {
        quarantine.noteNeeded(process.name());
        release(true);
      } else if (wellForNanos() >= proofNanos) {
        release(false);
      } else if (now() - beganNanos >= FIRST_EXCLUSION_NANOS << doublings) {
        // It answers, so a shard that has nobody else is better off with it.
        verdicts.put(verdict.toBuilder().clearExcluded().build());
      } else {
        verdicts.put(verdict);
      }
    }

    /** It passes the leader's small probes, but its shards with a healthy host would stop again. */
    private @Nullable BrokenPath deadEnd() {
      return controller.peers().brokenPaths().of(process.name()).entrySet().stream()
          .filter(path -> path.getValue().getVia().isEmpty() && quarantine.well(path.getKey()))
          .map(Map.Entry::getValue)
          .findFirst()
          .orElse(null);
    }

    /**
     * On noisy machines only this shows a host that is steadily late. It is idle, so the limit is
     * strict.
     */
    private boolean mostlyLate() {
      return answers.longest(MOST_ANSWERS) > Lateness.slowNanos(0) + healthy.longest(MOST_ANSWERS);
    }

    long wellForNanos() {
      return answeredNanos - wellSinceNanos;
    }

    void release(boolean early) {
      LOG.info("{} has proved itself, and may rejoin its shards", process);
      ports.probe().count("shard_host_proved_well");
      releases.put(process.name(), new Release(doublings, now(), early));
      budget.released(process.name());
      verdicts.lift(process.name());
    }

    /** Its peers saw only that it was late. A probe also shows where the time goes. */
    private Verdict diagnose(Verdict verdict, Answer latest, long usualNanos) {
      long sync = syncs.longest(SLOW_ANSWERS);
      if (verdict.getKind() == Verdict.Kind.SLOW_DISK) {
        return verdict;
      }
      if (sync > usualNanos
          && sync * 2 > latest.tookNanos()
          && sync * 2 > answers.longest(SLOW_ANSWERS)) {
        return as(
            verdict, Verdict.Kind.SLOW_DISK, "its disk takes " + Lateness.text(sync) + " to sync");
      }
      return verdict.getKind() == Verdict.Kind.SILENT && latest.syncNanos() * 2 < latest.tookNanos()
          ? as(verdict, Verdict.Kind.STALLS, "it stands still again and again")
          : verdict;
    }

    private void startAgain() {
      if (now() - beganNanos >= WORTHWHILE_NANOS) {
        budget.borneOut(process.name());
      }
      answers = new AnswerTimes();
      wellSinceNanos = now();
    }
  }

  private static Verdict as(Verdict verdict, Verdict.Kind kind, String reason) {
    return verdict.toBuilder().setKind(kind).setReason(reason).clearMild().build();
  }
}
