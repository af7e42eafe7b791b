package io.tenure.core.shard;

import io.tenure.core.wire.Verdict;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which hosts can be members now, and which had better not be. The controller's leader knows first,
 * and the other hosts learn it from the log.
 */
public interface HostHealth {
  /** Whether the host is on the roster, up, and not excluded from its shards. */
  default boolean usable(String host) {
    return whyUnusable(host) == null;
  }

  @Nullable String whyUnusable(String host);

  /**
   * What is wrong with the host's present process; null if nothing is. A host that is sick but
   * {@link #usable} leaves only those shards that have a substitute, so a wrong verdict costs
   * changes of term and never refuses a write.
   */
  @Nullable Verdict verdict(String host);

  /**
   * On the leader: the hosts that should lead fewer shards than others, each with its share of an
   * even load, from 0 to 1. They stay members.
   */
  Map<String, Double> leadShares();

  /** Whether a new leader is still trying the hosts, and so may know only part of a loss. */
  boolean callingRoll();

  /** Called when any host's health may have changed, and when a roll call ends. */
  void onChange(Runnable listener);
}
