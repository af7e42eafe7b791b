/** One Aeron Cluster group with a synced log, around the bare state machine. */
package io.tenure.peers.aeron;
