package io.tenure.core.work;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.Settings;
import io.tenure.protocol.Limits;

/**
 * The waits that must fit each other and the default leases, so that a fault which the system can
 * ride out costs nobody a lease or an object. A host does not start if they do not. No promise
 * depends on them, and a wait that concerns one class alone stays in that class.
 */
public final class Timings {
  // ---- Waiting for the thread

  /** A prefetch that has had to wait is a sign that the host has better things to do. */
  public static final long PREFETCH_PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** How long a claim waits to start: enough to ride out a pause, and soon gone after a rush. */
  public static final long CLAIM_PATIENCE_NANOS = MILLISECONDS.toNanos(250);

  /** A refused write costs nothing, where one that goes unanswered leaves its owner in doubt. */
  public static final long OWNER_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** Once a write's outcome is unknown, being refused to the end costs as much as no answer. */
  public static final long UNSURE_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** Of the time that a caller gives a call, this much may pass before it starts. */
  public static final double STARTING_SHARE = 0.6;

  /** How long a source lets a request for a page wait. The asker waits twice as long. */
  public static final long PAGE_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** When a refused client should ask again. */
  public static final int RETRY_AFTER_MS = 200;

  // ---- Waiting for another host

  /** For a shard's next primary. After a longer wait the caller should hear why. */
  public static final long FAILOVER_PATIENCE_NANOS = SECONDS.toNanos(1);

  /** For a call that is passed on, and may cross several clusters, on top of its own wait. */
  public static final int FORWARD_MS = 10_000;

  /** For the leader's answer to a session's renewal, before another try. */
  public static final long RENEWAL_FORWARD_NANOS = SECONDS.toNanos(1);

  /** For the same, before the voters are asked too. */
  public static final long RENEWAL_PATIENCE_NANOS = MILLISECONDS.toNanos(500);

  /** For a voter's word on a session. Nothing waits for a silent one once a majority agrees. */
  public static final long POLL_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** For the controller to take a command, through a change of leader. */
  public static final long COMMAND_PATIENCE_NANOS = SECONDS.toNanos(3);

  /** Between two looks at whether a connection still carries its bytes. */
  public static final long LINK_REVIEW_NANOS = MILLISECONDS.toNanos(400);

  /** So many of those pass before a connection that hears nothing is pinged, and then replaced. */
  public static final int REVIEWS_PER_PING = 3;

  // ---- Keeping a leader

  /** Between a host's reports to its leader. */
  public static final long BEAT_NANOS = MILLISECONDS.toNanos(400);

  /** After this a host and its leader give each other up. */
  public static final long SILENCE_NANOS = MILLISECONDS.toNanos(1_300);

  /** A host that has heard no leader for so long says so, and is then taken for silent. */
  public static final long DEAF_NANOS = SECONDS.toNanos(3);

  /** After this the voters elect another leader. */
  public static final long LEADER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** The most that hosts short of CPU add to those two. */
  public static final long MOST_GRACE_NANOS = SECONDS.toNanos(4);

  /** How long a host waits for a new leader to announce itself, before it searches. */
  public static final long SUCCESSION_NANOS = SECONDS.toNanos(8);

  /** Hosts and clients both renew so often, which leaves the rest of a lease for trouble. */
  public static final int RENEWALS_PER_LEASE = 4;

  // ---- Waiting for an owner

  /** Between telling an owner that its object is being taken, and taking it. */
  public static final long TIME_TO_SAVE_NANOS = SECONDS.toNanos(2);

  /** How long owners in a retired cluster have to save and release. */
  public static final long TIME_TO_LEAVE_NANOS = SECONDS.toNanos(60);

  static {
    long session = Settings.DEFAULTS.sessionTtl().toNanos();
    long hostLease = Settings.DEFAULTS.hostLease().toNanos();
    long standing = Settings.DEFAULTS.standing().toNanos();
    long attempt = MILLISECONDS.toNanos(Limits.ATTEMPT_MS);
    long election = SILENCE_NANOS + LEADER_TIMEOUT_NANOS;

    rising(
        "the less important is shed first",
        PREFETCH_PATIENCE_NANOS,
        CLAIM_PATIENCE_NANOS,
        OWNER_PATIENCE_NANOS,
        UNSURE_PATIENCE_NANOS);
    rising(
        "a write that waits for the thread, a primary and the thread again is still answered",
        2 * OWNER_PATIENCE_NANOS + FAILOVER_PATIENCE_NANOS,
        attempt);
    rising("so is its repeat", UNSURE_PATIENCE_NANOS + FAILOVER_PATIENCE_NANOS, attempt);
    rising(
        "passing a call on gives up after its client", attempt, MILLISECONDS.toNanos(FORWARD_MS));
    rising(
        "an owner that is refused once can still save before a take",
        OWNER_PATIENCE_NANOS + MILLISECONDS.toNanos(RETRY_AFTER_MS),
        TIME_TO_SAVE_NANOS);
    rising("two lost beats cost nothing", 3 * BEAT_NANOS, SILENCE_NANOS);
    rising(
        "an election fails no command and ends no host's lease",
        election,
        COMMAND_PATIENCE_NANOS,
        slack(hostLease));
    rising(
        "nor any session, even among starved hosts",
        election + MOST_GRACE_NANOS + RENEWAL_FORWARD_NANOS,
        slack(session));
    rising(
        "nor does a connection that goes silent, and brings on an election",
        (2 * REVIEWS_PER_PING + 2) * LINK_REVIEW_NANOS + election + RENEWAL_FORWARD_NANOS,
        slack(session));
    rising(
        "which ends no host's lease either, if the kernel sees the silence",
        2 * LINK_REVIEW_NANOS + election,
        slack(hostLease));
    rising("hosts do not search during an election", election + MOST_GRACE_NANOS, SUCCESSION_NANOS);
    rising(
        "a new leader can outwait the last one's leases and keep the cluster's standing",
        election + Settings.outwaitNanos(Settings.DEFAULTS.hostLease()),
        slack(standing));
    rising("owners hear of a retirement in time", standing + session, TIME_TO_LEAVE_NANOS);
  }

  private Timings() {}

  /** What is left of a lease when its renewal is due. */
  private static long slack(long leaseNanos) {
    return leaseNanos - leaseNanos / RENEWALS_PER_LEASE;
  }

  private static void rising(String soThat, long... nanos) {
    for (int i = 1; i < nanos.length; i++) {
      if (nanos[i - 1] >= nanos[i]) {
        throw new AssertionError("the timings must be such that " + soThat);
      }
    }
  }
}
