package io.tenure.core.config.change;

import io.tenure.core.port.Release;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;

/** What the injecting host knows beyond the configuration. Clusters are given by id. */
public interface Surroundings {
  /** The id of the cluster that now goes by a name, or a refusal that says why there is none. */
  long identify(String cluster);

  /**
   * Whether the cluster answered just now, and does not wait for word of its disks. One that waits
   * serves nothing and votes on nothing, so a change may no more lean on it than on a dark one.
   */
  boolean serves(long cluster);

  /** Whether it answered, or some cluster that did is in touch with any of its hosts. */
  boolean isHeard(long cluster);

  /** Whether it serves, and can place every shard of the table and save in it. */
  boolean saves(long cluster, int table);

  /** How many hosts it has; 0 if it did not answer. */
  int hosts(long cluster);

  long roundTripMicros(long one, long other);

  /** Whether every host of the joined clusters has release 0.3 or a later one. */
  boolean isUpgraded();

  /** The release that all the cluster's hosts are known to have reached. */
  Release release(long cluster);

  /**
   * Whether a majority of the joined clusters may have decided later versions that none recalls.
   */
  boolean mayHaveForgottenVersions();

  boolean finished(ListChain chain, KeeperList list);

  /** Whether an heir has found that the list's standbys cannot finish it without its holder. */
  boolean needsHolder(ListChain chain, KeeperList list);

  /** For how long this host has known of the version. */
  long heldForNanos(long version);
}
