package io.tenure.host.net;

import java.util.concurrent.TimeUnit;

/**
 * How long a busy host lets work gather. A packet, a wake-up or a sync costs the same for one
 * change as for dozens, so a host that is short of processor time finishes sooner with fewer.
 *
 * <p>The measure is a <em>stretch</em>: how long the core's thread works before it runs out of
 * work. With time to spare that is a tenth of a millisecond, and nothing waits. It grows as the
 * thread or its machine fills up, and each step of a call then waits about so long anyway. See
 * journal/gathering.md.
 */
final class Gathering {
  /** The shortest usual stretch after which the core's thread rests. */
  private static final long RESTS_FROM_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A thread that never runs out of work ends a stretch this often. */
  private static final long LONGEST_STRETCH_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A stretch of so few tasks counts as nothing: a pause or a large state has nothing to share. */
  private static final int FEW_TASKS = 4;

  /** One stretch is one part in so many of the usual one. */
  private static final int PARTS = 16;

  private int tasks;
  private long sinceNanos;
  private volatile long usualNanos;

  /** The core's thread begins a task. */
  void task(long nowNanos) {
    if (tasks > FEW_TASKS && nowNanos - sinceNanos >= LONGEST_STRETCH_NANOS) {
      endStretch(nowNanos);
    }
    if (tasks++ == 0) {
      sinceNanos = nowNanos;
    }
  }

  /**
   * The core's thread has run out of work. Returns how long it should rest before it looks again.
   */
  long idle(long nowNanos) {
    if (tasks == 0) {
      return 0;
    }
    endStretch(nowNanos);
    return usualNanos < RESTS_FROM_NANOS ? 0 : Math.min(usualNanos, LONGEST_REST_NANOS);
  }

  /**
   * How far apart the work of the host's other threads should start: zero until resting is not
   * enough, and 3 ms at most. From any thread.
   */
  long spacingNanos() {
    return Math.max(0, usualNanos - LONGEST_REST_NANOS);
  }

  private void endStretch(long nowNanos) {
    long most = tasks > FEW_TASKS ? LONGEST_STRETCH_NANOS : 0;
    long usual = usualNanos;
    usualNanos = usual + (Math.min(nowNanos - sinceNanos, most) - usual) / PARTS;
    tasks = 0;
  }
}
