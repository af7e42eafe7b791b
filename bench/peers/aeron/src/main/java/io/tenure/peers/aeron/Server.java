package io.tenure.peers.aeron;

import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.ThreadingMode;
import io.aeron.samples.cluster.ClusterConfig;
import io.tenure.peers.common.Servers;
import java.io.File;
import java.util.Collections;
import java.util.List;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;

/**
 * One member. Arguments: its folder, its number, how many members, the group's first port, how many
 * objects, and whether its threads sleep when idle. As shipped they spin first.
 */
final class Server {
  /** The most that the cluster's own channels allow. Fewer datagrams cost less. */
  static final int MTU = 8 << 10;

  static final int SOCKET_BYTES = 2 << 20;

  private Server() {}

  static void main(String[] args) throws InterruptedException {
    var folder = new File(args[0]);
    List<String> hosts = Collections.nCopies(Integer.parseInt(args[2]), Servers.HOST);
    var service = new Service(Integer.parseInt(args[4]));
    var config =
        ClusterConfig.create(
            0, Integer.parseInt(args[1]), hosts, hosts, Integer.parseInt(args[3]), folder, service);
    config.errorHandler(Throwable::printStackTrace);
    config.aeronDirectoryName(Main.sharedMemory(folder.toPath()).toString());
    config
        .mediaDriverContext()
        .mtuLength(MTU)
        .initialWindowLength(SOCKET_BYTES)
        .socketRcvbufLength(SOCKET_BYTES)
        .socketSndbufLength(SOCKET_BYTES);
    // As shipped, nothing is synced.
    config.archiveContext().fileSyncLevel(1).catalogFileSyncLevel(1);
    config.consensusModuleContext().fileSyncLevel(1).ingressChannel("aeron:udp?term-length=16m");
    if (Boolean.parseBoolean(args[5])) {
      config.mediaDriverContext().threadingMode(ThreadingMode.SHARED).sharedIdleStrategy(sleep());
      config.archiveContext().idleStrategySupplier(Server::sleep);
      config.consensusModuleContext().idleStrategySupplier(Server::sleep);
      config.clusteredServiceContext().idleStrategySupplier(Server::sleep);
    }
    try (var _ =
            ClusteredMediaDriver.launch(
                config.mediaDriverContext(),
                config.archiveContext(),
                config.consensusModuleContext());
        var _ = ClusteredServiceContainer.launch(config.clusteredServiceContext())) {
      Thread.currentThread().join();
    }
  }

  private static IdleStrategy sleep() {
    return new SleepingIdleStrategy(200_000);
  }
}
