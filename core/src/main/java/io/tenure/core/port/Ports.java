package io.tenure.core.port;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Who this process is, and everything outside itself that one of its core's threads may touch.
 *
 * @param shardLoop on control's thread: starts one more thread that serves shards, and gives its
 *     ports
 */
public record Ports(
    Peer self,
    Release release,
    Scheduler scheduler,
    Network network,
    Disk disk,
    long heapBytes,
    RandomGenerator random,
    Probe probe,
    @Nullable Supplier<Ports> shardLoop) {
  public Ports with(Disk otherDisk, long otherHeapBytes) {
    return new Ports(
        self, release, scheduler, network, otherDisk, otherHeapBytes, random, probe, shardLoop);
  }
}
