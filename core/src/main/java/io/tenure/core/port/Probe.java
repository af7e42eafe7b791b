package io.tenure.core.port;

import java.util.function.Predicate;

/**
 * Counts notable events: metrics on a real host, proof in the simulator that a path was reached. It
 * is also shown the shard loop's calls and waits, from which a real host explains a slow call.
 */
public interface Probe {
  /** No shorter wait or call is worth explaining. */
  long LONG_NANOS = 10_000_000;

  enum Awaited {
    DISK,
    VOTERS,
    REPLICA,
    STANDBY,
    CLUSTER
  }

  /**
   * A wait that ends now, or has lasted until now.
   *
   * @param roundTripNanos what distance alone would have made it
   * @param concerns picks the calls that it may have held up. It is kept, so must hold little
   */
  record Wait(
      Awaited what, String whom, long sinceNanos, long roundTripNanos, Predicate<Call> concerns) {}

  /** A call about an object, as it ends. */
  interface Call {
    String className();

    String id();

    String kind();

    String outcome();

    /** Packed; -1 unless this host has served it. */
    long shard();

    /** The primary that it was passed on to; or empty. */
    String passedTo();

    long admittedNanos();

    /** Its age when it started, or the largest long if it never did. */
    long queuedNanos();

    /** The same for when it reached its shard. */
    long untilServedNanos();
  }

  /** The name is a constant in lower snake case, such as {@code shard_sealed}. */
  void count(String event);

  /**
   * Asked of each call that could. The simulator draws the answer, so that both paths are tried.
   */
  default boolean takesQuickPath() {
    return true;
  }

  default void admitted() {}

  /** Once for each that was {@link #admitted}. */
  default void answered(Call call) {}

  /** Every sync and round of signatures, which all calls share, before any of them goes on. */
  default void waited(Awaited what, long sinceNanos) {}

  /** Any other wait of {@link #LONG_NANOS} or more, likewise. */
  default void waitedLong(Wait wait) {}
}
