/** The protocol's hops and syncs under the standard workload, with none of Tenure in them. */
package io.tenure.peers.bare;
