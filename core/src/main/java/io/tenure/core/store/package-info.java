/**
 * The shard replicas on one host's disk: one shared log, and an index of it in memory.
 *
 * <p>A change goes from {@code LogReplica} into the {@code Log} as a {@code Frame}, and once
 * committed, {@code Records} points at that frame. A {@code Compaction} writes the index into the
 * log and empties sparse segments; {@code Recovery} replays from the last one. It touches only the
 * ports.
 *
 * <p>No write is answered until a <b>mark</b> of the log's end has synced too. Bad bytes above the
 * mark are a torn write, and those below it are damage, which costs as little as can be proved:
 *
 * <ul>
 *   <li>Nothing, if {@code Parity}, {@code FlippedBit} or an {@code Echo} mends it.
 *   <li>One record, if only its body is bad, or the {@code Ledger} says whose frame it was.
 *   <li>Otherwise each replica that a {@code RollCall} cannot clear, which is dropped and copied
 *       again. So are all, if both marks are bad and the log cannot prove its own end.
 * </ul>
 *
 * <p>A disk that has lost both marks, and whose last writes were undone exactly, looks rolled back.
 * A page of a copy passes over all of a replica's rows, so a shard should stay under about 100,000
 * records.
 */
package io.tenure.core.store;
