/**
 * The commit path. A {@code Primary} appends, a {@code Link} carries one batch for all shards to
 * each peer, and the {@code Backup} there syncs it and answers.
 */
package io.tenure.core.shard.replication;
