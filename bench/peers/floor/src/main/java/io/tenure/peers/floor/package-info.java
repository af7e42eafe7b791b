/** The latency floor: two loopback round trips and a synced append, with nothing else to do. */
package io.tenure.peers.floor;
