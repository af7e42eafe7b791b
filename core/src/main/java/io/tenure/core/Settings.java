package io.tenure.core;

import java.time.Duration;

/**
 * What an operator may tune. Every host of a group runs with the same leases.
 *
 * @param gossipInterval how often a host compares notes with a peer, and a controller renews its
 *     standing
 * @param sessionTtl how long a silent game server keeps its objects
 * @param hostLease how long a host that cannot reach its controller goes on granting
 * @param standing how long a cluster that is cut off goes on granting; longer buys autonomy and
 *     slows failover
 * @param isolationLimit how long after its standing ends a cluster still saves {@code survive:
 *     rack} objects, and so how long abandoning it must wait
 * @param forwardOnReceipt whether news is passed on at once, or only at each gossip interval
 * @param coldStart what lets a cluster reopen once most of its voters have rebooted
 */
public record Settings(
    Duration gossipInterval,
    Duration sessionTtl,
    Duration hostLease,
    Duration standing,
    Duration isolationLimit,
    boolean forwardOnReceipt,
    ColdStart coldStart) {

  public enum ColdStart {
    /**
     * Other clusters that kept running, or an operator. A region's power cut then needs no person.
     * It is not the default, as it serves disks that were put back before anybody had heard of
     * later work, and copies with the original's hardware ids. Use it only where no machine is ever
     * rolled back or cloned: see journal/asking-after-a-reboot.md.
     */
    WITNESSES,
    /** Only an operator. */
    ASK
  }

  public static final Settings DEFAULTS =
      new Settings(
          Duration.ofSeconds(2),
          Duration.ofSeconds(10),
          Duration.ofSeconds(5),
          Duration.ofSeconds(20),
          Duration.ofHours(1),
          true);

  public Settings {
    requireBetween("gossip-interval", gossipInterval, Duration.ofMillis(10), Duration.ofHours(1));
    requireBetween("session-ttl", sessionTtl, Duration.ofMillis(100), Duration.ofHours(1));
    requireBetween("host-lease", hostLease, Duration.ofMillis(100), Duration.ofHours(1));
    requireBetween("standing", standing, Duration.ofMillis(100), Duration.ofDays(1));
    requireBetween("isolation-limit", isolationLimit, Duration.ofMillis(100), Duration.ofDays(30));
  }

  public Settings(
      Duration gossipInterval,
      Duration sessionTtl,
      Duration hostLease,
      Duration standing,
      Duration isolationLimit,
      boolean forwardOnReceipt) {
    this(
        gossipInterval,
        sessionTtl,
        hostLease,
        standing,
        isolationLimit,
        forwardOnReceipt,
        ColdStart.ASK);
  }

  public Settings with(ColdStart other) {
    return new Settings(
        gossipInterval, sessionTtl, hostLease, standing, isolationLimit, forwardOnReceipt, other);
  }

  private static void requireBetween(String name, Duration value, Duration least, Duration most) {
    if (value.compareTo(least) < 0 || value.compareTo(most) > 0) {
      throw new IllegalArgumentException(
          "%s must be from %dms to %dh".formatted(name, least.toMillis(), most.toHours()));
    }
  }

  /** How often a controller renews its standing: with gossip, unless that would be too seldom. */
  public long renewalNanos() {
    return Math.min(gossipInterval.toNanos(), standing.toNanos() / 4);
  }

  /** How long to wait for someone else's lease to end, allowing for clocks that drift apart. */
  public static long outwaitNanos(Duration lease) {
    return lease.toNanos() + lease.toNanos() / 10;
  }
}
