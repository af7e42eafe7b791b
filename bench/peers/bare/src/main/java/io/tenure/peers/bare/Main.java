package io.tenure.peers.bare;

import io.tenure.peers.common.Scratch;
import io.tenure.peers.common.Tool;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.ConcurrentHistogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "run bare",
    description = "Measures the protocol's hops and syncs alone, under the standard workload.")
final class Main extends Tool {
  private static final int REPLICAS = 3;

  record Result(int rate, long samples, double p50Ms, double p99Ms, double p999Ms) {}

  @Option(names = "--rate", description = "Activations a second, each with its writes and release.")
  int rate = 16_000;

  @Option(names = "--clients", description = "How many threads offer them.")
  int clients = 8;

  static void main(String[] args) {
    new Main().runAndExit(args);
  }

  @Override
  protected Object measure(Duration warmUp, Duration span) throws Exception {
    require(rate >= 1 && rate <= 1_000_000, "--rate must be from 1 to 1000000");
    require(clients >= 1 && clients <= 32, "--clients must be from 1 to 32");
    var waits = new ConcurrentHistogram(3);
    try (Scratch scratch = Scratch.under(dir)) {
      List<Server> servers = cluster(scratch.path());
      long from = System.nanoTime() + warmUp.toNanos();
      long to = from + span.toNanos();
      var offering = new ArrayList<Thread>();
      for (int i = 0; i < clients; i++) {
        var client = new Client(servers);
        offering.add(Threads.start(() -> client.offer((double) rate / clients, from, to, waits)));
      }
      for (Thread thread : offering) {
        thread.join();
      }
    }
    return new Result(
        rate,
        waits.getTotalCount(),
        waits.getValueAtPercentile(50) / 1e3,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getValueAtPercentile(99.9) / 1e3);
  }

  private static List<Server> cluster(Path folder) throws IOException {
    var servers = new ArrayList<Server>();
    for (int i = 0; i < REPLICAS; i++) {
      var server = new Server(folder.resolve("log-" + i));
      for (Server earlier : servers) {
        server.replicateTo(earlier);
        earlier.replicateTo(server);
      }
      servers.add(server);
    }
    return servers;
  }
}
