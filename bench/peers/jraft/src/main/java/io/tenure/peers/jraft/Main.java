package io.tenure.peers.jraft;

import io.tenure.peers.common.JavaDriver;
import io.tenure.peers.common.Servers;
import io.tenure.peers.common.Trouble;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "run jraft", description = "Measures bare SOFAJRaft servers.")
final class Main extends JavaDriver {
  @Option(names = "--segment-log", description = "Use the library's other log.")
  boolean segmentLog;

  @ArgGroup(exclusive = false)
  @Nullable Trouble trouble;

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  @Override
  protected Best best() {
    return new Best(4000, 64, 64);
  }

  @Override
  protected Object measure(Duration warmUp, Duration span) throws Exception {
    return trouble == null
        ? super.measure(warmUp, span)
        : trouble.measure(this, this::startGroup, warmUp, span);
  }

  @Override
  protected Started start(Servers servers, int keys) throws IOException, InterruptedException {
    return new Started("SOFAJRaft 1.4.1", servers.await(startGroup(servers, keys)).peer());
  }

  private Callable<Trouble.Leader> startGroup(Servers servers, int keys) throws IOException {
    List<Integer> ports = Servers.freePorts(2 * servers.count());
    List<Integer> clientPorts = ports.subList(servers.count(), ports.size());
    List<String> members =
        ports.stream().limit(servers.count()).map(port -> Servers.HOST + ":" + port).toList();
    String all = String.join(",", members);
    for (int i = 0; i < servers.count(); i++) {
      startServer(
          servers, i, Server.class, all, members.get(i), clientPorts.get(i), keys, segmentLog);
    }
    return () -> JraftPeer.findLeader(clientPorts);
  }
}
