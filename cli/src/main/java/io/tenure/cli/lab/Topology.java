package io.tenure.cli.lab;

import static java.util.Objects.requireNonNullElse;

import io.tenure.cli.config.ClassFile;
import io.tenure.cli.file.Size;
import io.tenure.cli.file.StrictFile;
import io.tenure.cli.host.SettingsFile;
import io.tenure.host.HostSpec;
import io.tenure.host.api.config.ClassEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A lab's file, described in docs/lab.md. */
record Topology(
    Map<String, Cluster> clusters,
    List<String> joined,
    @Nullable String rtt,
    @Nullable SettingsFile settings,
    @Nullable Map<String, ClassEntry> classes,
    @Nullable Integer shards,
    @Nullable Size quota,
    @Nullable Size heap,
    @Nullable Integer loops,
    @Nullable List<String> javaOptions,
    boolean frozenDiskReadings,
    @Nullable Map<String, Extras> hosts,
    @Nullable List<String> machines,
    boolean tls,
    boolean insecure) {

  private static final long USUAL_HEAP_MIB = 512;
  private static final int MAX_HOSTS = 10_000;

  record Cluster(
      int hosts,
      @Nullable Integer racks,
      @Nullable List<Integer> rackSizes,
      @Nullable Integer shards,
      @Nullable Size quota,
      @Nullable Map<String, String> tags) {

    Cluster {
      if (hosts < 1 || hosts > MAX_HOSTS) {
        throw new IllegalArgumentException("hosts must be from 1 to " + MAX_HOSTS);
      }
      if (racks != null && (racks < 1 || racks > hosts)) {
        throw new IllegalArgumentException("racks must be from 1 to the number of hosts");
      }
      if (rackSizes != null
          && (racks != null
              || rackSizes.stream().anyMatch(size -> size < 1)
              || rackSizes.stream().mapToLong(size -> size).sum() != hosts)) {
        throw new IllegalArgumentException(
            "rack-sizes stands in for racks, and its sizes must add up to the number of hosts");
      }
      checkExtraTags(tags);
    }

    /** Each host's rack. Hosts are dealt like cards, and a full rack is passed over. */
    List<String> racksOfHosts() {
      int count = rackSizes != null ? rackSizes.size() : requireNonNullElse(racks, hosts);
      var dealt = new ArrayList<String>();
      for (int round = 0; dealt.size() < hosts; round++) {
        for (int rack = 0; rack < count && dealt.size() < hosts; rack++) {
          if (rackSizes == null || round < rackSizes.get(rack)) {
            dealt.add("r" + (rack + 1));
          }
        }
      }
      return dealt;
    }
  }

  /** What sets one host apart from the rest of its cluster. */
  record Extras(@Nullable Size quota, @Nullable Map<String, String> tags) {
    Extras {
      checkExtraTags(tags);
    }
  }

  static Topology read(Path file) {
    Topology topology = StrictFile.read(file, Topology.class);
    topology.check(file);
    return topology;
  }

  /** What this lab adds to every host's Java options. */
  List<String> allJavaOptions() {
    var options = new ArrayList<String>();
    options.add("-Xmx" + (heap == null ? USUAL_HEAP_MIB : heap.bytes() >> 20) + "m");
    options.addAll(requireNonNullElse(javaOptions, List.of()));
    return options;
  }

  /** Null if the lab has no delays. */
  @Nullable RoundTrips roundTrips(Path file) {
    if (rtt == null) {
      return null;
    }
    var table =
        rtt.equals("azure") ? RoundTrips.azure() : RoundTrips.read(file.resolveSibling(rtt));
    for (String cluster : clusters.keySet()) {
      if (!table.names().contains(cluster)) {
        String cause = rtt + " has no round trips for " + cluster + ", only for " + table.names();
        throw StrictFile.fault(file, cause, "clusters", cluster);
      }
    }
    return table;
  }

  private void check(Path file) {
    for (String cluster : clusters.keySet()) {
      try {
        HostSpec.checkName("cluster", cluster);
      } catch (IllegalArgumentException bad) {
        throw StrictFile.fault(file, String.valueOf(bad.getMessage()), "clusters", cluster);
      }
    }
    if (joined.isEmpty() || repeats(joined) || !clusters.keySet().containsAll(joined)) {
      String cause = "joined must name one or more of " + clusters.keySet() + ", each once";
      throw StrictFile.fault(file, cause, "joined");
    }
    for (String host : requireNonNullElse(hosts, Map.<String, Extras>of()).keySet()) {
      if (!has(host)) {
        throw StrictFile.fault(file, host + " is not a host here, such as use/h1", "hosts", host);
      }
    }
    if (machines != null && (machines.isEmpty() || repeats(machines))) {
      throw StrictFile.fault(file, "machines must name one or more, each once", "machines");
    }
    if (tls && insecure) {
      throw StrictFile.fault(file, "insecure is for a lab without tls; give only one", "insecure");
    }
    if (heap != null && heap.bytes() < 32 << 20) {
      throw StrictFile.fault(file, "heap must be at least 32MiB", "heap");
    }
    ClassFile.checked(file, requireNonNullElse(classes, Map.of()), "classes");
    SettingsFile.resolve(settings, file);
  }

  private boolean has(String host) {
    String[] parts = host.split("/h", -1);
    Cluster cluster = clusters.get(parts[0]);
    return cluster != null
        && parts.length == 2
        && parts[1].matches("[1-9]\\d{0,4}")
        && Integer.parseInt(parts[1]) <= cluster.hosts();
  }

  private static boolean repeats(List<String> names) {
    return Set.copyOf(names).size() < names.size();
  }

  private static void checkExtraTags(@Nullable Map<String, String> tags) {
    if (tags != null) {
      HostSpec.checkTags(tags);
      if (tags.containsKey("rack")) {
        throw new IllegalArgumentException("the lab sets the rack tag; use racks or rack-sizes");
      }
    }
  }
}
