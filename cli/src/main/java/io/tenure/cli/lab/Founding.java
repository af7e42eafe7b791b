package io.tenure.cli.lab;

import io.tenure.cli.CommandFailure;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does what an operator does with new hosts: forms each cluster, then the group. Each step is taken
 * through a cluster's first host, so in a lab of several machines just one of them takes it.
 */
record Founding(
    Topology topology, List<LabHost> hosts, Patience patience, Consumer<String> progress) {

  void run() {
    List<LabHost> firsts = hosts.stream().filter(host -> host.name().equals("h1")).toList();
    progress.accept("Forming the clusters");
    firsts.forEach(host -> once(host, "/v1/cluster/init", init(host.cluster())));
    progress.accept("Joining " + String.join(", ", topology.joined()));
    firsts.stream()
        .filter(host -> host.cluster().equals(topology.joined().getFirst()))
        .forEach(host -> once(host, "/v1/config", firstConfiguration()));
    progress.accept("Waiting until every host serves");
    hosts.stream()
        .filter(host -> topology.joined().contains(host.cluster()))
        .forEach(host -> await(host, () -> host.client().get("/health", Map.class)));
  }

  private Object init(String cluster) {
    Integer own = Objects.requireNonNull(topology.clusters().get(cluster)).shards();
    Integer shards = own != null ? own : topology.shards();
    return shards == null ? Map.of() : Map.of("shards", shards);
  }

  private Object firstConfiguration() {
    return Map.of(
        "clusters",
        topology.joined(),
        "after",
        0,
        "classes",
        Objects.requireNonNullElse(topology.classes(), Map.of()));
  }

  /** A conflict means that it has been done: by an attempt that timed out, or an earlier run. */
  private void once(LabHost host, String path, Object body) {
    await(host, () -> host.client().post(path, body, Map.class));
  }

  private void await(LabHost host, Runnable call) {
    patience.await(() -> obstacle(host, call));
  }

  private static @Nullable String obstacle(LabHost host, Runnable call) {
    try {
      call.run();
      return null;
    } catch (CommandFailure failure) {
      if (failure.status() == CommandFailure.BAD_INPUT) {
        throw failure;
      }
      if (HostProcess.find(host).isEmpty()) {
        throw CommandFailure.refused(host.id() + " has stopped; see " + host.log());
      }
      return failure.code() == ErrorCode.CONFLICT ? null : host.id() + ": " + failure.getMessage();
    }
  }
}
