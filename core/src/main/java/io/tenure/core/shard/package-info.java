/**
 * A cluster's durable store of opaque records: shards whose changes commit once every member has
 * synced them, and whose members are replaced by terms that the controller issues. It carries out
 * placements and chooses none. This package has what the layers above see, and what the four jobs
 * share: the shard map and a host's replicas. The jobs are {@code health}, {@code terms}, {@code
 * replication} and {@code copying}, and {@code service} joins them.
 */
package io.tenure.core.shard;
