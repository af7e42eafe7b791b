/**
 * A cluster's durable store of opaque records: shards whose changes commit once every member has
 * synced them, and whose members are replaced by terms that the controller issues. It carries out
 * placements and chooses none. {@link io.tenure.core.shard.Replication} is the way in.
 *
 * <p>On the controller: {@code MapLedger}, and on its leader {@code Suspicions} and {@code
 * TermIssuer}. On a primary: {@code Leader}, {@code Spell} and a {@code Link} to each peer. On a
 * backup: {@code Follower}. On both: {@code Replica}, and {@code Copier} to fill its gaps.
 */
package io.tenure.core.shard;
