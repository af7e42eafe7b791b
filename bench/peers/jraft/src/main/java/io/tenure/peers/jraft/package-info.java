/**
 * The least that ownership on a Raft library can be: one SOFAJRaft group with a synced log and its
 * state in memory, with no store, snapshots, leases or retries.
 */
package io.tenure.peers.jraft;
