/** Fills the gaps of incomplete replicas from other disks, behind the clients' work. */
package io.tenure.core.shard.copying;
