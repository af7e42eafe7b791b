package io.tenure.peers.aeron;

import io.aeron.driver.MediaDriver;
import io.aeron.samples.cluster.ClusterConfig;
import io.tenure.peers.common.JavaDriver;
import io.tenure.peers.common.Servers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "run aeron", description = "Measures cycles on three bare Aeron Cluster servers.")
final class Main extends JavaDriver {
  @Option(names = "--port", description = "The first of 300 UDP ports.")
  int port = 9000;

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  /**
   * Where a folder's process keeps its buffers. On a disk, syncing the log would write them too.
   */
  static Path sharedMemory(Path folder) {
    return Path.of("/dev/shm")
        .resolve(folder.subpath(folder.getNameCount() - 2, folder.getNameCount()));
  }

  @Override
  protected Best best() {
    return new Best(4000, 64, 64);
  }

  @Override
  protected Started start(Servers servers, int keys) throws IOException, InterruptedException {
    Path buffers = sharedMemory(servers.folder(servers.count()));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> IoUtil.delete(buffers.resolveSibling("").toFile(), true)));
    for (int i = 0; i < servers.count(); i++) {
      startServer(servers, i, Server.class, i, servers.count(), port, keys, tuned);
    }
    var driver =
        MediaDriver.launch(
            new MediaDriver.Context()
                .aeronDirectoryName(buffers.toString())
                .mtuLength(Server.MTU)
                .initialWindowLength(Server.SOCKET_BYTES)
                .socketRcvbufLength(Server.SOCKET_BYTES)
                .socketSndbufLength(Server.SOCKET_BYTES));
    String endpoints =
        ClusterConfig.ingressEndpoints(
            Collections.nCopies(servers.count(), Servers.HOST),
            port,
            ClusterConfig.CLIENT_FACING_PORT_OFFSET);
    return new Started(
        "Aeron Cluster 1.49.3",
        servers.await(() -> new AeronPeer(driver.aeronDirectoryName(), endpoints)));
  }
}
