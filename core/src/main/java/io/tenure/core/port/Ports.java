package io.tenure.core.port;

import java.util.random.RandomGenerator;

/** Who this process is, and everything outside itself that its core may touch. */
public record Ports(
    Peer self,
    Release release,
    Scheduler scheduler,
    Network network,
    Disk disk,
    long heapBytes,
    RandomGenerator random,
    Probe probe) {}
