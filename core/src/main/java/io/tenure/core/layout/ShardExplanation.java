package io.tenure.core.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one shard's replicas are and why, and why they are nowhere else.
 *
 * @param unmet the strict rules that no layout meets; null if they are met
 * @param others every other host of the cluster
 */
public record ShardExplanation(
    int shard,
    boolean relaxed,
    @Nullable String unmet,
    List<Replica> replicas,
    List<Other> others) {

  /**
   * One replica.
   *
   * @param state {@code complete}, {@code copying}, {@code leaving} or {@code unreachable}
   */
  public record Replica(String host, boolean primary, String state, String why) {}

  /** A host with no replica. */
  public record Other(String host, String why) {}
}
