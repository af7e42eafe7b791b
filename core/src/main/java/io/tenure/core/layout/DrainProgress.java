package io.tenure.core.layout;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the emptying of some hosts has got.
 *
 * @param replicasLeft of shards, and of the controller's log: a vote counts as one
 * @param stall why the replicas that are left cannot move; null if they can
 */
public record DrainProgress(
    String target,
    List<String> hosts,
    boolean draining,
    int replicasLeft,
    @Nullable String stall) {}
