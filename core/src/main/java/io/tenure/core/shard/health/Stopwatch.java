package io.tenure.core.shard.health;

/**
 * Times one kind of batch to one peer. It times one batch at a time, and one in a tick at most, so
 * that the evidence is the same at any load and costs next to nothing.
 */
final class Stopwatch {
  /** So many bytes under way may double the time that an answer takes. */
  private static final long BYTES_THAT_DOUBLE = 256 << 10;

  /** With the bytes allowed for, so that a peer that is sent large states does not seem slow. */
  final Timings timings = new Timings();

  private boolean running;
  private long batch;
  private long startedNanos;
  private long bytes;
  private long unreadNanos;

  Stopwatch(long nowNanos) {
    startedNanos = nowNanos - Lateness.TICK_NANOS;
  }

  void sent(long id, long bytesUnderWay, long nowNanos) {
    if (!running && nowNanos - startedNanos >= Lateness.TICK_NANOS) {
      running = true;
      batch = id;
      startedNanos = nowNanos;
      bytes = bytesUnderWay;
    }
  }

  /** Returns the plain time that the batch took; 0 unless it is the one being timed. */
  long answered(long id, long nowNanos) {
    if (!running || id != batch) {
      return 0;
    }
    running = false;
    unreadNanos = (nowNanos - startedNanos) / (1 + bytes / BYTES_THAT_DOUBLE);
    timings.add(unreadNanos);
    return nowNanos - startedNanos;
  }

  void dropped(long id) {
    running &= id != batch;
  }

  /** The latest timing, once; 0 if there has been none since the last call. */
  long read() {
    long took = unreadNanos;
    unreadNanos = 0;
    return took;
  }

  /** What four of the last sixteen answers took at least, or half of what three did. */
  long oftenNanos() {
    return Math.max(timings.longest(4), timings.longest(3) / 2);
  }

  /**
   * The same evidence, from four late answers in a row. Noise makes some answers very late, but
   * hardly ever all of them, so these need pass only the usual time and not twice it.
   */
  long steadilyNanos() {
    return 2 * timings.shortestOfLast(4) - Lateness.slowNanos(0);
  }

  long startedNanos() {
    return startedNanos;
  }
}
