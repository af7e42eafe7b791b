/**
 * A seat's records: where they lie in the shards, how a change to one commits at home and on a
 * standby, and how a request reaches the host that serves a name in another cluster.
 *
 * <p>{@code ConfigView} says who keeps a record, and a {@code ServedShard} is its shard on the host
 * that serves it. {@code SeatRecords} gives work a {@code RecordTurn} on a {@code SeatRecord},
 * which commits the change; its {@code Access} picks the checks, and {@code Heads} has the rules.
 * The usual call takes a {@code QuickTurn} instead. {@code ClusterRpc} carries cluster requests to
 * other clusters, where {@code Standby} keeps the copies.
 *
 * <p>A <b>seat</b> is one joining of a cluster. Its record of a name is held, deleted, or moved to
 * another seat, and its <b>generation</b> rises with each move, handover or new creation. For each
 * class, a seat has a <b>chain</b> of <b>lists</b>. A list is a <b>holder</b> and any standbys, and
 * changing one of them appends a list. A <b>table</b> is a class's shards in one cluster, and table
 * 0 is the directory. A <b>cluster request</b> is about one name, and carries its sender's version
 * of the configuration, with which the receiver first catches up.
 */
package io.tenure.core.record;
