package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.Arrays;

/**
 * How short of CPU one of a host's threads is, judged by how late its beats run, and so how much
 * longer than usual its exchanges may take. That <em>grace</em> is added to every wait that ends in
 * giving somebody up. It is zero on a host that keeps up, and no lease is ever lengthened by it.
 */
public final class Strain {
  /** A collection or a long turn now and then fits within the usual waits. */
  private static final long USUAL_LAG_NANOS = Duration.ofMillis(30).toNanos();

  /** A renewal waits for a thread about so often, on its way through a host and a quorum. */
  private static final int WAITS_PER_EXCHANGE = 6;

  private static final int BEATS_REMEMBERED = 12;

  private final Scheduler scheduler;
  private final long[] lags = new long[BEATS_REMEMBERED];
  private int oldest;
  private long worstLagNanos;
  private long beatNanos;
  private long clustersNanos;
  private long shardsNanos;
  private Runnable listener = () -> {};

  public Strain(Scheduler scheduler) {
    this.scheduler = scheduler;
    beatNanos = scheduler.nowNanos() - Timings.BEAT_NANOS;
  }

  public void beat() {
    // A beat that comes early follows one that was late.
    lags[oldest] = Math.abs(overdueNanos());
    oldest = (oldest + 1) % BEATS_REMEMBERED;
    worstLagNanos = Arrays.stream(lags).max().orElseThrow();
    beatNanos = scheduler.nowNanos();
    listener.run();
  }

  void onChange(Runnable listener) {
    this.listener = listener;
  }

  void setShardsGrace(long nanos) {
    shardsNanos = nanos;
  }

  /** Counts a stall that has only just ended, before the late beat has had its turn. */
  public long ownGraceNanos() {
    long lag = Math.max(worstLagNanos, overdueNanos()) - USUAL_LAG_NANOS;
    return Math.clamp(lag * WAITS_PER_EXCHANGE, shardsNanos, Timings.MOST_GRACE_NANOS);
  }

  /** What the leader finds that it, its quorum, or much of the cluster needs. */
  void setClustersGrace(long nanos) {
    clustersNanos = nanos;
    listener.run();
  }

  long graceNanos() {
    return Math.max(ownGraceNanos(), clustersNanos);
  }

  private long overdueNanos() {
    return scheduler.nowNanos() - beatNanos - Timings.BEAT_NANOS;
  }
}
