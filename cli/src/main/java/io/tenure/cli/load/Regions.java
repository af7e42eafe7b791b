package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Options;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Works out the clusters of a run, their shares, and where their hosts are. */
final class Regions {
  /** A group as found from a lab or a host. */
  record Found(@Nullable String group, List<String> joined, Map<String, List<String>> hosts) {}

  private Regions() {}

  static Found inLab(Path folder) {
    List<LabHost> all = Lab.open(folder).hosts();
    var hosts = new LinkedHashMap<String, List<String>>();
    all.forEach(
        host -> hosts.computeIfAbsent(host.cluster(), _ -> new ArrayList<>()).add(host.address()));
    LabHost running =
        all.stream()
            .filter(LabHost::running)
            .findFirst()
            .orElseThrow(
                () ->
                    CommandFailure.refused("no host runs in " + folder + "; use `tenure lab up`"));
    return new Found(status(running.client()).group(), joined(running.client()), hosts);
  }

  static Found through(HostClient host) {
    var hosts = new LinkedHashMap<String, List<String>>();
    Status status = status(host);
    for (Status.Cluster cluster : status.clusters()) {
      hosts.put(cluster.name(), cluster.hosts().stream().map(Member::address).toList());
    }
    return new Found(status.group(), joined(host), hosts);
  }

  private static Status status(HostClient host) {
    return host.get("/v1/status", Status.class);
  }

  static List<String> joined(HostClient host) {
    return host.get("/v1/config", ConfigDocument.class).clusters();
  }

  /** {@code driven} names the clusters that this process drives; none means all. */
  static List<Region> of(Workload workload, List<String> driven, Supplier<Found> finder) {
    Map<String, Workload.Cluster> listed = new LinkedHashMap<>(workload.clusters);
    boolean complete =
        !listed.isEmpty()
            && listed.entrySet().stream()
                .allMatch(
                    entry -> entry.getValue().hosts() != null || !drives(driven, entry.getKey()));
    Found found = complete ? new Found(null, List.of(), Map.of()) : finder.get();
    if (listed.isEmpty()) {
      found.joined().forEach(name -> listed.put(name, new Workload.Cluster(null, null)));
    }
    if (listed.isEmpty()) {
      throw CommandFailure.refused("no cluster is joined; see `tenure config inject`");
    }
    if (!listed.keySet().containsAll(driven)) {
      throw CommandFailure.badInput("--clusters must be among " + listed.keySet());
    }
    var weights = new LinkedHashMap<String, Double>();
    listed.forEach(
        (name, cluster) ->
            weights.put(
                name,
                Objects.requireNonNullElse(
                    cluster.share(), Math.pow(workload.clusterRatio, weights.size()))));
    double total = weights.values().stream().mapToDouble(weight -> weight).sum();
    var regions = new ArrayList<Region>();
    listed.forEach(
        (name, cluster) ->
            regions.add(
                new Region(
                    name,
                    weights.getOrDefault(name, 0.0) / total,
                    hosts(name, cluster, found, drives(driven, name)),
                    found.group(),
                    drives(driven, name))));
    return regions;
  }

  private static boolean drives(List<String> driven, String cluster) {
    return driven.isEmpty() || driven.contains(cluster);
  }

  private static List<String> hosts(
      String name, Workload.Cluster cluster, Found found, boolean needed) {
    List<String> hosts =
        Objects.requireNonNullElse(cluster.hosts(), found.hosts().getOrDefault(name, List.of()));
    try {
      return hosts.isEmpty() && !needed ? hosts : Options.of(hosts).hosts();
    } catch (IllegalArgumentException bad) {
      throw CommandFailure.badInput(
          "cluster " + name + " needs `hosts` in the workload: " + bad.getMessage());
    }
  }
}
