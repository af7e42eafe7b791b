package io.tenure.cli.apply;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.config.ClassFile;
import io.tenure.cli.file.StrictFile;
import io.tenure.core.config.change.NextConfiguration;
import io.tenure.host.HostSpec;
import io.tenure.host.api.config.ClassEntry;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The clusters and classes that are wanted, as docs/configuration.md describes.
 *
 * @param group its id; if given, no other group is changed and none is founded
 */
record GroupFile(
    @Nullable String group,
    Map<String, Cluster> clusters,
    @Nullable Map<String, ClassEntry> classes) {
  private static final int MAX_SHARDS = 65_536;

  /**
   * One cluster.
   *
   * @param http the address of any of its hosts
   * @param hosts how many must be up before it is joined
   */
  record Cluster(
      @Nullable String http,
      @Nullable Integer hosts,
      @Nullable Integer shards,
      boolean retired,
      @Nullable String heir) {
    /** Not in the constructor, whose refusal would hide a misspelt key. */
    void check() {
      if (http == null && !retired) {
        throw new IllegalArgumentException("give 'http', the HTTP address of one of its hosts");
      }
      if (heir != null && !retired) {
        throw new IllegalArgumentException("only a cluster with 'retired: true' has an heir");
      }
      if (hosts != null && hosts < 1) {
        throw new IllegalArgumentException("hosts must be 1 or more");
      }
      if (shards != null && (shards < 1 || shards > MAX_SHARDS)) {
        throw new IllegalArgumentException("shards must be from 1 to " + MAX_SHARDS);
      }
    }

    int leastHosts() {
      return requireNonNullElse(hosts, 1);
    }
  }

  static GroupFile read(Path file) {
    String text = StrictFile.text(file);
    GroupFile read = StrictFile.read(file, text, GroupFile.class);
    read.check(file, StrictFile.read(file, text, JsonNode.class));
    return read;
  }

  /** The clusters that are to be joined, in the file's order. */
  List<String> staying() {
    return clusters.keySet().stream().filter(name -> !cluster(name).retired()).toList();
  }

  List<String> retired() {
    return clusters.keySet().stream().filter(name -> cluster(name).retired()).toList();
  }

  Cluster cluster(String name) {
    return requireNonNull(clusters.get(name));
  }

  Map<String, ClassEntry> allClasses() {
    return requireNonNullElse(classes, Map.of());
  }

  /** One for each cluster that stays. */
  Map<String, HostClient> clients(Path file, @Nullable Path certificate) {
    var clients = new LinkedHashMap<String, HostClient>();
    for (String name : staying()) {
      try {
        String address = requireNonNull(cluster(name).http());
        clients.put(name, new HostClient(address, certificate, HostClient.USUAL_TIMEOUT));
      } catch (CommandFailure bad) {
        throw StrictFile.fault(file, String.valueOf(bad.getMessage()), "clusters", name, "http");
      }
    }
    return clients;
  }

  private void check(Path file, JsonNode contents) {
    StrictFile.requireValue(file, contents, "group");
    for (String name : clusters.keySet()) {
      for (String key : List.of("hosts", "shards", "retired", "heir")) {
        StrictFile.requireValue(file, contents, "clusters", name, key);
      }
    }
    List<String> staying = staying();
    if (staying.isEmpty() || staying.size() > NextConfiguration.MAX_JOINED) {
      String cause = "list 1 to " + NextConfiguration.MAX_JOINED + " clusters that are not retired";
      throw StrictFile.fault(file, cause, "clusters");
    }
    clusters.forEach(
        (name, cluster) -> {
          try {
            HostSpec.checkName("cluster", name);
            cluster.check();
          } catch (IllegalArgumentException bad) {
            throw StrictFile.fault(file, String.valueOf(bad.getMessage()), "clusters", name);
          }
          if (cluster.heir() != null && !staying.contains(cluster.heir())) {
            String cause = "the heir must be one that stays: " + String.join(", ", staying);
            throw StrictFile.fault(file, cause, "clusters", name, "heir");
          }
        });
    ClassFile.checked(file, allClasses(), "classes");
  }
}
