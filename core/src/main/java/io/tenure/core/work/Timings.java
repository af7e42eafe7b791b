package io.tenure.core.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** The waits that must fit each other and the leases. */
public final class Timings {
  /** How long a claim waits to start: enough to ride out a pause, and soon gone after a rush. */
  public static final long CLAIM_PATIENCE_NANOS = MILLISECONDS.toNanos(250);

  /** A prefetch that has had to wait is a sign that the host has better things to do. */
  public static final long PREFETCH_PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** A refused write costs nothing, where one that goes unanswered may cost its object. */
  public static final long OWNER_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** Once a write's outcome is unknown, being refused to the end costs as much as no answer. */
  public static final long UNSURE_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** How long a source lets a request for a page wait. The asker waits twice as long. */
  public static final long PAGE_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** When a refused client should ask again. */
  public static final int RETRY_AFTER_MS = 200;

  private Timings() {}
}
