/**
 * A seat's records: where they lie in the shards, how a change to one commits at home and on a
 * standby, and how a request reaches the host that serves a name in another cluster.
 *
 * <p>{@code ConfigView} says who keeps a record, and a {@code ServedShard} is its shard on the host
 * that serves it. {@code SeatRecords} gives work a {@code RecordTurn} on a {@code SeatRecord},
 * which commits the change; its {@code Access} picks the checks. {@code ClusterRpc} carries cluster
 * requests to other clusters, where {@code Standby} keeps the copies.
 */
package io.tenure.core.record;
