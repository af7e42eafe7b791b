package io.tenure.host.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Says whether a shard loop should rest to make room, by trying both ways for a moment every few
 * seconds. It should if it is strained without rests, and calls come as fast with them. Players
 * come when they will, but callers who wait for each answer are slowed by any rest, and nothing in
 * their calls tells the two apart.
 *
 * <p>All hosts try the same way at the same time by the wall clock, since one host's rests alone
 * would hardly slow such callers. See journal/resting-to-make-room.md.
 */
final class Trials {
  static final long CYCLE_MILLIS = 5_000;

  /**
   * Calls that were held up come in a burst when the rests end, so a trial's start is not counted.
   */
  private static final long SETTLING_NANOS = MILLISECONDS.toNanos(40);

  private static final long COUNTED_NANOS = MILLISECONDS.toNanos(120);

  /** The least share of its time for which a strained loop runs, or waits for a core. */
  private static final double BUSY = 0.5;

  /**
   * Small turns make any loop busy, so work must be queueing too: its backups take so long to
   * answer. Beside quicker answers a rest would double the waits.
   */
  private static final long QUEUED_NANOS = MILLISECONDS.toNanos(3);

  /** The share of their calls that callers may lose by the rests. */
  private static final double MOST_LOSS = 0.05;

  /** A greater loss is seldom noise. */
  private static final double CLEAR_LOSS = 0.25;

  /** Fewer in a trial prove little, and would share few packets. */
  private static final int LEAST_CALLS = 150;

  /** Trials move a score, so that one which met a pause or a burst changes nothing. */
  private static final int SCORE_TO_REST = 2;

  private static final int MOST_SCORE = 5;

  /** A trial says nothing of a load that has fallen below this share of its calls. */
  private static final double LIKE_LOAD = 2 / 3.0;

  private static final long GLANCE_NANOS = MILLISECONDS.toNanos(200);

  private enum Phase {
    USUAL,
    BEGINNING_RESTS,
    WITH_RESTS,
    ENDING_RESTS,
    WITHOUT_RESTS
  }

  /** Of one phase. Calls are for each nanosecond, and the answers' time is their mean. */
  private record Rates(double calls, double busyShare, long answerNanos) {
    boolean isStrained() {
      return busyShare >= BUSY && answerNanos >= QUEUED_NANOS;
    }

    double callsInATrial() {
      return calls * COUNTED_NANOS;
    }
  }

  private final LongSupplier wallMillis;
  private final LongSupplier busyNanos;
  private Phase phase = Phase.USUAL;
  private Rates withRests = new Rates(0, 0, 0);
  private long beganNanos;
  private long endsNanos;
  private long busyBeforeNanos;
  private long calls;
  private long answers;
  private long answersNanos;
  private int score;

  /** The calls for each nanosecond in the last trial that spoke for rests. */
  private double provenCalls;

  private long glancedNanos;
  private long callsSinceGlance;
  private boolean loadHasFallen;

  /**
   * @param busyNanos all the time for which the thread has run, or waited for a core
   */
  Trials(LongSupplier wallMillis, LongSupplier busyNanos, long nowNanos) {
    this.wallMillis = wallMillis;
    this.busyNanos = busyNanos;
    beganNanos = nowNanos;
    endsNanos = nowNanos;
    glancedNanos = nowNanos;
  }

  void noteCalls(int count) {
    calls += count;
    callsSinceGlance += count;
  }

  void noteAnswer(long tookNanos) {
    answers++;
    answersNanos += tookNanos;
  }

  /** The thread begins a task. Returns whether it should rest for now. */
  boolean wantsRest(long nowNanos) {
    if (nowNanos - endsNanos > 0) {
      phase = after(endPhase(nowNanos));
      endsNanos = nowNanos + lengthNanos();
    }
    if (nowNanos - glancedNanos >= GLANCE_NANOS) {
      glance(nowNanos);
    }
    return switch (phase) {
      case USUAL -> rests() && !loadHasFallen;
      case BEGINNING_RESTS, WITH_RESTS -> true;
      case ENDING_RESTS, WITHOUT_RESTS -> false;
    };
  }

  private void glance(long nowNanos) {
    double asTried = provenCalls * (double) (nowNanos - glancedNanos);
    loadHasFallen = callsSinceGlance < LIKE_LOAD * asTried;
    glancedNanos = nowNanos;
    callsSinceGlance = 0;
  }

  private boolean rests() {
    return score >= SCORE_TO_REST;
  }

  private Rates endPhase(long nowNanos) {
    double length = (double) (nowNanos - beganNanos);
    long busy = busyNanos.getAsLong();
    var rates =
        new Rates(
            calls / length, (busy - busyBeforeNanos) / length, answersNanos / Math.max(1, answers));
    answers = 0;
    answersNanos = 0;
    beganNanos = nowNanos;
    busyBeforeNanos = busy;
    calls = 0;
    return rates;
  }

  private Phase after(Rates ended) {
    return switch (phase) {
      case USUAL -> {
        if (ended.callsInATrial() >= LEAST_CALLS && (rests() || ended.isStrained())) {
          yield Phase.BEGINNING_RESTS;
        }
        score = 0;
        yield Phase.USUAL;
      }
      case BEGINNING_RESTS -> Phase.WITH_RESTS;
      case WITH_RESTS -> {
        withRests = ended;
        yield Phase.ENDING_RESTS;
      }
      case ENDING_RESTS -> Phase.WITHOUT_RESTS;
      case WITHOUT_RESTS -> {
        int points = pointsForRests(withRests, ended);
        provenCalls = points > 0 ? Math.min(withRests.calls(), ended.calls()) : provenCalls;
        score = Math.clamp(score + points, 0, MOST_SCORE);
        yield Phase.USUAL;
      }
    };
  }

  private static int pointsForRests(Rates with, Rates without) {
    if (!without.isStrained() || with.calls() < (1 - CLEAR_LOSS) * without.calls()) {
      return -2;
    }
    double noise = Math.sqrt(2 / Math.max(LEAST_CALLS, without.callsInATrial()));
    return with.calls() >= (1 - MOST_LOSS - noise) * without.calls() ? 1 : -1;
  }

  private long lengthNanos() {
    return switch (phase) {
      case USUAL -> {
        // By the nearest cycle, so that a timer that is early by the wall clock skips none.
        long late = Math.floorMod(wallMillis.getAsLong() + CYCLE_MILLIS / 2, CYCLE_MILLIS);
        yield MILLISECONDS.toNanos(CYCLE_MILLIS * 3 / 2 - late);
      }
      case BEGINNING_RESTS, ENDING_RESTS -> SETTLING_NANOS;
      case WITH_RESTS, WITHOUT_RESTS -> COUNTED_NANOS;
    };
  }
}
