package io.tenure.core.shard;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A host's last word on what it holds, since what the controller knows of it is stale. */
public interface HostPolicy {
  /** How long a host keeps room aside for another's saves without being asked again. */
  long LOAN_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Whether the table has a strict {@code freedisk} rule. Its members then lend their room. */
  default boolean hasDiskBound(int table) {
    return false;
  }

  /**
   * Whether an incomplete replica should put off entries, as so much more would pass a strict
   * {@code freedisk} bound. No loan covers the states that it is sent to catch up. The host then
   * asks to be relieved, and since the shard waits meanwhile, gives in if that takes long.
   *
   * @param lacksStates whether it has missed saves, so that it may go though no host takes its
   *     place. One that has them all needs room only until its old records are collected
   */
  default boolean putsOff(int table, long bytes, boolean lacksStates) {
    return false;
  }

  /**
   * The strict rule of the table that this host breaks right now, in words; null if none. While
   * there is one, the host's copy does not count toward a saved write. Asked for every batch.
   */
  @Nullable String objection(int table);

  /**
   * The strict rule that a term's counted members break together, by their tags on the roster; null
   * if none. A tag or a rule may change a moment before the planner moves the shard.
   */
  @Nullable String breach(int table, ShardTerm term);

  /**
   * Asks to start copying records onto this host. Shards ask fewest copies first, a few at a time,
   * and ask again a few times a second. A primary that cannot serve without them does not ask.
   *
   * @param bytes about how much more the replica will hold
   * @return null to wait: there is no room, copying is paused, or a lost host may yet return
   */
  @Nullable Reservation reserve(ShardState shard, long bytes);

  /**
   * How much of the disk the store should leave free, if collecting its garbage can.
   *
   * @param reachableBytes what would be free with no garbage at all
   */
  long wantedFreeBytes(long reachableBytes);

  /** Room for one copy. */
  interface Reservation {
    /**
     * Reports bytes stored; completes when the next page may be fetched. A refusal ends the copy.
     */
    Async<Done> pace(long bytes);

    /** Called exactly once, however the copy ends. */
    void release();
  }
}
