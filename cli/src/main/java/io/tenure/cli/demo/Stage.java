package io.tenure.cli.demo;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.host.api.config.ChangeBodies;
import io.tenure.host.api.config.ConfigDocument;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The demo's lab, and what an operator or bad luck does to it. */
final class Stage {
  /** The host that the operator talks to. No fault strikes it. */
  private static final String SERVED_SHARD = "use/h1";

  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(100);

  private final Lab lab;
  private final HostClient operator;

  Stage(Path folder, Consumer<String> progress) throws IOException {
    Path topology = folder.resolve("topology.yaml");
    try (InputStream built = Stage.class.getResourceAsStream("topology.yaml")) {
      Files.copy(Objects.requireNonNull(built), topology);
    }
    lab = Lab.temporary(topology, folder.resolve("lab"), progress);
    operator = new HostClient(console());
  }

  /** Ends whatever runs in the folder, however far its start got. */
  static void stop(Path folder) {
    if (Files.exists(folder.resolve("lab/hosts.json"))) {
      Lab.open(folder.resolve("lab")).close();
    }
  }

  static void delete(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    }
  }

  static void await(String what, BooleanSupplier condition) throws InterruptedException {
    long start = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - start > PATIENCE.toNanos()) {
        throw CommandFailure.refused("gave up waiting for " + what);
      }
      Thread.sleep(POLL);
    }
  }

  String console() {
    return lab.host(SERVED_SHARD).http();
  }

  List<String> addresses(String cluster) {
    return hosts(cluster).map(LabHost::address).toList();
  }

  boolean joined(String cluster) {
    return hosts(cluster)
        .allMatch(
            host ->
                host.client().get("/v1/config", ConfigDocument.class).clusters().contains(cluster));
  }

  void kill(String host) {
    lab.kill(host);
  }

  void blackOut(String cluster) {
    hosts(cluster).forEach(host -> lab.kill(host.id()));
  }

  /** Returns when the new list of clusters is accepted. */
  void inject(List<String> clusters, String comment) throws InterruptedException {
    await("the last change to reach every host", () -> configuration().settled());
    var change =
        new ChangeBodies.Inject(
            clusters, configuration().version(), comment, false, null, null, null, false);
    operator.post("/v1/config", change, ConfigDocument.class);
  }

  private ConfigDocument configuration() {
    return operator.get("/v1/config", ConfigDocument.class);
  }

  private Stream<LabHost> hosts(String cluster) {
    return lab.hosts().stream().filter(host -> host.cluster().equals(cluster));
  }
}
