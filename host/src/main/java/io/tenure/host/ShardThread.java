package io.tenure.host;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.host.disk.FolderDisk;
import io.tenure.host.lab.LabFaults;
import io.tenure.host.monitor.Spotlight;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Loop;
import io.tenure.host.net.TcpNetwork;
import java.util.random.RandomGenerator;

/** What one shard loop has of a real host. */
record ShardThread(Peer self, Loop loop, FolderDisk disk, TcpNetwork tcp, Spotlight spotlight) {
  ShardThread(Peer self, Loop loop, FolderDisk disk, Guard guard, Counters counters) {
    this(
        self,
        loop,
        disk,
        new TcpNetwork(loop, Side.SHARDS, self, guard, counters),
        new Spotlight(self, loop, counters));
  }

  Ports ports(LabFaults lab, long heapBytes, RandomGenerator random) {
    return new Ports(
        self,
        Release.CURRENT,
        loop,
        lab.afflict(loop, tcp),
        lab.afflict(loop, disk),
        heapBytes,
        random,
        spotlight,
        null);
  }
}
