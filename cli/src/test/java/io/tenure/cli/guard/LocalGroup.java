package io.tenure.cli.guard;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Main;
import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.host.Host;
import io.tenure.host.HostSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Real hosts in the test's own process, on loopback: three in use, and one in deu, not joined. */
final class LocalGroup implements AutoCloseable {
  record Ran(int status, String output) {}

  /** Each of these would have stopped a host. */
  final List<Throwable> bugs = new CopyOnWriteArrayList<>();

  final List<Host> hosts = new ArrayList<>();
  private final Path operator;

  /** With no hosts yet. */
  LocalGroup() {
    operator = null;
  }

  /** The authority's folder and the operator's file are null for a group without TLS. */
  LocalGroup(Path folder, Path certs, Path operator) throws IOException {
    this.operator = operator;
    for (String cluster : List.of("use", "use", "use", "deu")) {
      String name = "h" + (hosts.size() + 1);
      hosts.add(
          start(
              folder,
              cluster,
              name,
              hosts.stream().map(Host::address).toList(),
              certs == null ? null : certs.resolve("host-" + cluster + "-" + name + ".pem")));
    }
    var classes =
        Map.of("inventory", Map.of("survive", "rack"), "escrow", Map.of("survive", "cluster"));
    var first = Map.of("clusters", List.of("use"), "after", 0, "classes", classes);
    until(() -> client(2).post("/v1/cluster/init", Map.of("shards", 4), Map.class));
    until(() -> client(3).post("/v1/cluster/init", Map.of("shards", 4), Map.class));
    until(() -> client(0).post("/v1/config", first, Map.class));
    for (int host : new int[] {0, 1, 2}) {
      until(() -> client(host).get("/health", Map.class));
    }
  }

  Host start(Path folder, String cluster, String name, List<Address> seeds, Path hostCertificate)
      throws IOException {
    var anyPort = new Address("127.0.0.1:0");
    var spec =
        new HostSpec(
            null,
            cluster,
            name,
            folder.resolve(name),
            anyPort,
            null,
            anyPort,
            seeds,
            Map.of("rack", "r" + hosts.size()),
            OptionalLong.empty(),
            Settings.DEFAULTS,
            hostCertificate,
            false,
            null);
    return Host.start(spec, bugs::add);
  }

  HostClient client(int host) {
    return new HostClient(hosts.get(host).httpUrl(), operator, Duration.ofSeconds(30));
  }

  String address(int host) {
    return hosts.get(host).address().text();
  }

  /** Repeats a step that fails until the group is ready for it. */
  static void until(Runnable step) {
    long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
    while (true) {
      try {
        step.run();
        return;
      } catch (CommandFailure | AssertionError notYet) {
        if (System.nanoTime() - deadline > 0) {
          throw notYet;
        }
        LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
      }
    }
  }

  static Ran tenure(Object... words) {
    String[] args = Stream.of(words).map(String::valueOf).toArray(String[]::new);
    var output = new StringWriter();
    var writer = new PrintWriter(output);
    int status = Main.commandLine(args).setOut(writer).setErr(writer).execute(args);
    return new Ran(status, output.toString());
  }

  @Override
  public void close() throws IOException {
    for (Host host : hosts) {
      host.close();
    }
  }
}
