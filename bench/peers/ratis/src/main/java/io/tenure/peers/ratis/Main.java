package io.tenure.peers.ratis;

import static java.util.stream.Collectors.joining;

import io.tenure.peers.common.JavaDriver;
import io.tenure.peers.common.Servers;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "run ratis", description = "Measures cycles on three bare Apache Ratis servers.")
final class Main extends JavaDriver {
  static void main(String[] args) {
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "error");
    new Main().runAndExit(args);
  }

  @Override
  protected Best best() {
    return new Best(2000, 64, 64);
  }

  @Override
  protected Started start(Servers servers, int keys) throws IOException {
    List<Integer> ports = Servers.freePorts(servers.count());
    String all = ports.stream().map(String::valueOf).collect(joining(","));
    for (int i = 0; i < servers.count(); i++) {
      startServer(servers, i, Server.class, all, ports.get(i), keys, tuned);
    }
    return new Started("Apache Ratis 3.3.0", new RatisPeer(Server.group(all), best().inFlight()));
  }
}
