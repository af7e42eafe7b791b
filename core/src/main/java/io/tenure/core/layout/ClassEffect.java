package io.tenure.core.layout;

import java.util.List;

/**
 * What one cluster would do if a class were applied.
 *
 * @param answered false if the cluster could not be asked, and then only {@code reasons} says more
 * @param feasible false if it would refuse the class's writes
 * @param replicasToMove new copies of shards that exist already
 */
public record ClassEffect(
    String cluster,
    String className,
    boolean answered,
    boolean feasible,
    int shards,
    int replicasToMove,
    int relaxedShards,
    int unmetShards,
    List<String> reasons) {}
