package io.tenure.core.config;

import io.tenure.core.port.Release;
import io.tenure.core.wire.HostLeaseReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this host has been told of its cluster's disks. Each lease carries the verdict of the
 * leader's {@link ColdStart}.
 *
 * <p>A leader of 0.4.1 gives none. Standing, or the word of a voter that ran on, then confirms the
 * disks for as long as a standing lasts.
 */
final class DiskConfirmation {
  private static final Logger LOG = LoggerFactory.getLogger(DiskConfirmation.class);
  private static final String UNTOLD = "its leader has yet to confirm its cluster's disks";

  private final Parts parts;
  private @Nullable String doubt = UNTOLD;
  private long askedNanos;
  private boolean inLastLease;

  DiskConfirmation(Parts parts) {
    this.parts = parts;
    askedNanos = parts.nowNanos();
  }

  /** Why this host may act on no record, as a clause; null if it may. */
  @Nullable String doubt() {
    boolean lapsed =
        !parts.controller().clusterRuns(Release.V0_5)
            && parts.nowNanos() - askedNanos > parts.settings().standing().toNanos();
    return doubt == null && lapsed ? UNTOLD : doubt;
  }

  /** Whether the leader has said that the cluster waits. */
  boolean clusterWaits() {
    return doubt != null && !doubt.equals(UNTOLD);
  }

  boolean cameWithLastLease() {
    return inLastLease;
  }

  void leaderAnswered(HostLeaseReply reply, long sentNanos) {
    inLastLease = reply.hasDoubt() ? reply.getDoubt().isEmpty() : reply.getStandingLeftNanos() > 0;
    if (inLastLease) {
      confirm(sentNanos);
    } else if (reply.hasDoubt() && isLatest(sentNanos) && !reply.getDoubt().equals(doubt)) {
      doubt = reply.getDoubt();
      LOG.warn("serving nothing, as {}", doubt);
    }
  }

  void confirm(long sentNanos) {
    if (isLatest(sentNanos)) {
      doubt = null;
      parts.controller().confirmOwnDisk();
    }
  }

  /** Any answer is taken, however late, so one may have been overtaken. */
  private boolean isLatest(long sentNanos) {
    boolean latest = sentNanos - askedNanos >= 0;
    askedNanos = latest ? sentNanos : askedNanos;
    return latest;
  }
}
