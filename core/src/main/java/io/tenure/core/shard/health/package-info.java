/** Decides which hosts are fit to be members. Nothing safe depends on its being right. */
package io.tenure.core.shard.health;
