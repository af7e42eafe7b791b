/**
 * The shard replicas on one host's disk: one shared log, and an index of it in memory.
 *
 * <p>A change goes from {@code LogReplica} into the {@code Log} as a {@code Frame}, and once
 * committed, {@code Records} points at that frame. A {@code Compaction} writes the index into the
 * log and empties sparse segments; {@code Recovery} replays from the last one. It touches only the
 * ports.
 */
package io.tenure.core.store;
