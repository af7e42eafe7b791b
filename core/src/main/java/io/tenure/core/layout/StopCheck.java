package io.tenure.core.layout;

import java.util.List;

/**
 * Whether some hosts could stop now with every shard keeping its data safe and taking writes.
 *
 * @param replicas how many they hold; with none, they need never come back
 * @param reasons why not; empty if it is safe
 */
public record StopCheck(
    String target, List<String> hosts, boolean safe, int replicas, List<String> reasons) {}
