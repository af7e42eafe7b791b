package io.tenure.peers.etcd;

import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.grpc.ManagedChannel;
import io.tenure.peers.common.Driver;
import io.tenure.peers.common.Servers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "run etcd", description = "Measures cycles on three etcd 3.5 servers.")
final class Main extends Driver {
  private static final int BATCH = 128;

  private record Leader(int port, String version) {}

  @Option(names = "--etcd", description = "The server's program.")
  String program = "etcd";

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  @Override
  protected Best best() {
    return new Best(1000, BATCH, 32);
  }

  @Override
  protected Started start(Servers servers, int keys) throws IOException, InterruptedException {
    List<Integer> ports = Servers.freePorts(2 * servers.count());
    List<Integer> clientPorts = ports.subList(servers.count(), ports.size());
    String cluster =
        IntStream.range(0, servers.count())
            .mapToObj(i -> "n" + i + "=" + url(ports.get(i)))
            .collect(Collectors.joining(","));
    for (int i = 0; i < servers.count(); i++) {
      servers.start(
          List.of(
              program,
              "--name=n" + i,
              "--data-dir=" + servers.folder(i),
              "--listen-client-urls=" + url(clientPorts.get(i)),
              "--advertise-client-urls=" + url(clientPorts.get(i)),
              "--listen-peer-urls=" + url(ports.get(i)),
              "--initial-advertise-peer-urls=" + url(ports.get(i)),
              "--initial-cluster=" + cluster,
              "--quota-backend-bytes=" + (12L << 30),
              "--max-txn-ops=" + 2 * BATCH,
              "--log-level=error"),
          Map.of("GOGC", "400"));
    }
    Leader leader = servers.await(() -> leader(clientPorts));
    require(
        leader.version().startsWith("3.5."),
        program
            + " is etcd "
            + leader.version()
            + ", and the peer is 3.5. Name another with --etcd.");
    return new Started("etcd " + leader.version(), new EtcdPeer(leader.port()));
  }

  private static Leader leader(List<Integer> ports) throws IOException {
    for (int port : ports) {
      ManagedChannel channel = EtcdPeer.channel(port);
      try {
        StatusResponse status =
            MaintenanceGrpc.newBlockingStub(channel)
                .withDeadlineAfter(2, TimeUnit.SECONDS)
                .status(StatusRequest.getDefaultInstance());
        if (status.getLeader() == status.getHeader().getMemberId()) {
          return new Leader(port, status.getVersion());
        }
      } finally {
        channel.shutdownNow();
      }
    }
    throw new IOException("No leader");
  }

  private static String url(int port) {
    return "http://" + Servers.HOST + ":" + port;
  }
}
