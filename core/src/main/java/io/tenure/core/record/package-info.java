/**
 * A seat's records: where they lie in the shards, how a change to one commits at home and on a
 * standby, and how a request reaches the host that serves a name in another cluster.
 */
package io.tenure.core.record;
