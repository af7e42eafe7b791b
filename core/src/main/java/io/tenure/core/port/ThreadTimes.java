package io.tenure.core.port;

/**
 * What the system has counted of one thread so far. Time that is stolen from the machine, or for
 * which the thread is stopped or blocked, is in neither figure.
 *
 * @param waitedNanos for which it could have run, and had no core
 */
public record ThreadTimes(long ranNanos, long waitedNanos) {
  /** Where the system does not count, a thread seems to have nothing to do. */
  public static final ThreadTimes NONE = new ThreadTimes(0, 0);
}
