package io.tenure.core.controller;

/** What an operator adds to {@code cluster recover}. Most state a fact that no host can know. */
public enum RecoveryOption {
  /** Rebuild a controller that works, so that the shards gather all copies that are left. */
  GATHER,

  /**
   * No host was added, and no tag or configuration changed, since the survivors last heard. Nor was
   * a survivor's disk put back.
   */
  UNCHANGED,

  /** The lost hosts do not run, and never will again with their disks. */
  SWITCHED_OFF,

  /** The cluster's disks were put back, so every class may be older than its last write. */
  PUT_BACK
}
