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
 */
public record Settings(
    Duration gossipInterval,
    Duration sessionTtl,
    Duration hostLease,
    Duration standing,
    Duration isolationLimit,
    boolean forwardOnReceipt) {

  public static final Settings DEFAULTS =
      new Settings(
          Duration.ofSeconds(2),
          Duration.ofSeconds(10),
          Duration.ofSeconds(5),
          Duration.ofSeconds(20),
          Duration.ofHours(1),
          true);

  /** How long to wait for someone else's lease to end, allowing for clocks that drift apart. */
  public static long outwaitNanos(Duration lease) {
    return lease.toNanos() + lease.toNanos() / 10;
  }
}
