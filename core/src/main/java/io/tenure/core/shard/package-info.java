/**
 * A cluster's durable store of opaque records: shards whose changes commit once every member has
 * synced them, and whose members are replaced by terms that the controller issues. It carries out
 * placements and chooses none. This package has what the layers above see, and what the four jobs
 * share: the shard map and a host's replicas. The jobs are {@code health}, {@code terms}, {@code
 * replication} and {@code copying}, and {@code service} joins them.
 *
 * <p>A <b>member</b> is one run of one host, since a restored disk looks like a restart. A
 * <b>term</b> is a fixed set of members, the first of them the primary. A replica's <b>tail</b> is
 * what it has but does not know to be committed. A <b>complete</b> replica covers every committed
 * position, with no damage. A <b>leaving</b> member is no longer placed, and does not count among a
 * write's copies. A <b>full set</b> is the class's number of other members, within its strict
 * rules. A <b>whole record</b> is a write, creation, arrival or delete, and needs a full set;
 * grants and releases need two members, unless the class has one replica.
 *
 * <p>A term commits nothing until the controller has recorded it as open. A host drops its copy
 * only while a later term is open with a full set of complete members. A shard tolerates one
 * rolled-back disk at a time, and is listed as lost if {@code Receipts} show that all were.
 */
package io.tenure.core.shard;
