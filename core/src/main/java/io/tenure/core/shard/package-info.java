/**
 * A cluster's durable store of opaque records: shards whose changes commit once every member has
 * synced them, and whose members are replaced by terms that the controller issues. It carries out
 * placements and chooses none. {@link io.tenure.core.shard.service.ShardService} is the way in.
 *
 * <p>On the controller: {@code ShardMapMachine}, and on its leader {@code Suspicions} and {@code
 * TermIssuer}. On a primary: {@code Primary}, {@code LiveHandle} and a {@code Link} to each peer.
 * On a backup: {@code Backup}. On both: {@code Replica}, and {@code Copier} to fill its gaps.
 */
package io.tenure.core.shard;
