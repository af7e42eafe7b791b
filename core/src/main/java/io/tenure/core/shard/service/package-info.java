/** Wires one host's shard layer together. {@code ShardService} is the way in. */
package io.tenure.core.shard.service;
