package io.tenure.host.monitor;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/top}, for one host or for a cluster.
 *
 * @param hottest of the last half to whole minute, hottest first
 * @param slowest worst first
 * @param silent the hosts that are missing from it
 */
public record Top(
    String cluster,
    List<Hot> hottest,
    List<Slow> slowest,
    List<Minute> hosts,
    List<String> silent) {
  static final int SHOWN = 20;

  /** An estimate from a sample, which finds any object that has a few calls in a thousand. */
  public record Hot(String object, long calls) {}

  /** Where a call spends its time. docs/monitoring.md explains each. */
  public enum Stage {
    QUEUE,
    ROUTING,
    PRIMARY,
    OWNER,
    DISK,
    REPLICA,
    VOTERS,
    STANDBY,
    CLUSTER,
    PAUSE,
    OBJECT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One call, and where its time went.
   *
   * @param endedMs by its host's wall clock
   * @param excessMs what neither distance nor an owner accounts for, by which calls are ranked
   * @param queuedMs waiting for the host's thread
   * @param routingMs finding the shard's primary, or at another host that it was passed to
   * @param servingMs at the object: behind its owner or other calls, moving it, and committing
   * @param stage the one that took the longest, which was {@code stageMs}
   * @param awaited the host or cluster of that stage; empty if it has none
   * @param cause what that host says of the same minute, if it accounts for the wait
   */
  public record Slow(
      long endedMs,
      String host,
      String object,
      String call,
      String outcome,
      double totalMs,
      double excessMs,
      double queuedMs,
      double routingMs,
      double servingMs,
      Stage stage,
      double stageMs,
      String awaited,
      @Nullable String cause) {
    Slow because(@Nullable String found) {
      return new Slow(
          endedMs, host, object, call, outcome, totalMs, excessMs, queuedMs, routingMs, servingMs,
          stage, stageMs, awaited, found);
    }
  }

  /**
   * How one host fared in one minute of its wall clock.
   *
   * @param syncingMs the sum of its syncs' times
   * @param longestPauseMs for which its thread stood still
   */
  public record Minute(
      String host,
      long beganMs,
      long syncs,
      double syncingMs,
      double longestSyncMs,
      double longestPauseMs) {}
}
