/** One Apache Ratis group with a synced log, around the bare state machine. */
package io.tenure.peers.ratis;
