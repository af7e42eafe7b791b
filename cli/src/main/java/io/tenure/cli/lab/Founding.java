package io.tenure.cli.lab;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Patience;
import io.tenure.cli.cluster.Forming;
import io.tenure.core.controller.ClusterController.RecoveryPlan;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.layout.LayoutStatus.ClassStatus;
import io.tenure.host.api.ClusterRoutes;
import io.tenure.host.api.config.ChangeBodies;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does what an operator does with new hosts: forms each cluster, then the group. Each step is taken
 * through a cluster's first host, so in a lab of several machines just one of them takes it.
 *
 * @param hosts those on this machine
 */
record Founding(
    Topology topology,
    List<LabHost> hosts,
    Predicate<LabHost> alive,
    Patience patience,
    Consumer<String> progress,
    Disks disks) {

  /** What the lab's folder held. */
  enum Disks {
    BLANK,
    /**
     * A cluster that waits has then had its disks changed, which is for the lab's user to judge.
     */
    OF_THIS_BOOT,
    /** Every cluster then waits, and the lab says for its user that the disks are current. */
    REBOOTED_OR_MOVED
  }

  private static final class LeftToUser extends RuntimeException {
    private static final long serialVersionUID = 1;

    LeftToUser(String question) {
      super(question);
    }
  }

  Founding(
      Topology topology,
      List<LabHost> hosts,
      Predicate<LabHost> alive,
      Patience patience,
      Consumer<String> progress) {
    this(topology, hosts, alive, patience, progress, Disks.BLANK);
  }

  void run() {
    try {
      found();
    } catch (LeftToUser waiting) {
      progress.accept(String.valueOf(waiting.getMessage()));
    }
  }

  private void found() {
    List<LabHost> firsts = hosts.stream().filter(host -> host.name().equals("h1")).toList();
    progress.accept("Forming the clusters");
    firsts.parallelStream().forEach(host -> await(host, () -> formCluster(host)));

    progress.accept("Joining " + String.join(", ", topology.joined()));
    Optional<LabHost> founder =
        firsts.stream()
            .filter(host -> host.cluster().equals(topology.joined().getFirst()))
            .findAny();
    founder.ifPresent(host -> await(host, () -> foundGroup(host)));

    progress.accept("Waiting until the group serves");
    // A host answers this by itself, where a status from every machine would keep the leaders busy.
    hosts.forEach(host -> await(host, () -> unhealthy(host)));
    founder.ifPresent(host -> await(host, () -> unready(status(host))));
  }

  private @Nullable String formCluster(LabHost host) {
    Topology.Cluster wanted = requireNonNull(topology.clusters().get(host.cluster()));
    Integer shards = wanted.shards() != null ? wanted.shards() : topology.shards();
    return Forming.obstacle(client(host), host.cluster(), wanted.hosts(), shards);
  }

  private @Nullable String foundGroup(LabHost host) {
    if (client(host).get("/v1/config", ConfigDocument.class).version() == 0) {
      var sizes = new TreeMap<String, Integer>();
      topology.clusters().forEach((name, cluster) -> sizes.put(name, cluster.hosts()));
      String unheardOf = Forming.unheardOf(client(host), sizes);
      if (unheardOf != null) {
        return unheardOf;
      }
      var first =
          new ChangeBodies.Inject(
              topology.joined(), 0L, "lab up", false, null, topology.classes(), null, false);
      client(host).post("/v1/config", first, ConfigDocument.class);
    }
    return null;
  }

  private @Nullable String unready(Status status) {
    List<String> known = status.clusters().stream().map(Status.Cluster::name).toList();
    if (status.version() == 0 || !known.containsAll(topology.clusters().keySet())) {
      return "it has configuration " + status.version() + " and has heard of " + known;
    }
    // Other machines may be loading the group already, and then some shard is always on the move.
    boolean unused = topology.machines() == null;
    for (Status.Cluster cluster : status.clusters()) {
      if (unused && cluster.state().equals("joined") && !placed(cluster.layout())) {
        return "the shards of " + cluster.name() + " are not all open";
      }
    }
    return status.settled() ? null : "the configuration waits for " + status.lagging();
  }

  /** Shards whose rules cannot be met are not waited for, since a lab may be there to show that. */
  private static boolean placed(@Nullable LayoutStatus layout) {
    return layout != null
        && !layout.classes().isEmpty()
        && layout.unavailableShards()
            <= layout.classes().stream().mapToInt(ClassStatus::unmet).sum()
        && layout.classes().stream()
            .allMatch(each -> each.conforming() + each.relaxed() + each.unmet() >= each.shards());
  }

  /** Which clusters are joined may have changed since the file founded the group. */
  private @Nullable String unhealthy(LabHost host) {
    ConfigDocument held = client(host).get("/v1/config", ConfigDocument.class);
    if (held.version() == 0) {
      return "it has no configuration";
    }
    if (held.clusters().contains(host.cluster())) {
      client(host).get("/health", Map.class);
    }
    return null;
  }

  private HostClient client(LabHost host) {
    return host.client().within(patience, "see its log, or give a longer --timeout");
  }

  private Status status(LabHost host) {
    return client(host).get("/v1/status", Status.class);
  }

  private void await(LabHost host, Supplier<@Nullable String> obstacle) {
    patience.await(
        () -> {
          String found = refusalOr(obstacle);
          if (found == null) {
            return null;
          }
          for (LabHost each : hosts) {
            if (!alive.test(each)) {
              throw CommandFailure.refused(each.id() + " has stopped; see " + each.log());
            }
          }
          if (disks != Disks.BLANK) {
            hosts.stream()
                .filter(each -> each.name().equals("h1"))
                .forEach(each -> refusalOr(() -> endWait(each)));
          }
          return host.id() + ": " + found;
        });
  }

  private @Nullable String endWait(LabHost host) {
    String question = client(host).get("/v1/cluster/recover", RecoveryPlan.class).coldStart();
    if (question != null && disks == Disks.OF_THIS_BOOT) {
      throw new LeftToUser(question);
    } else if (question != null) {
      progress.accept(
          "Saying `cluster recover --current --all-clusters`, as the lab has rebooted or moved");
      client(host).post("/v1/clusters/current", new ClusterRoutes.Consent(), Map.class);
    }
    return null;
  }

  private static @Nullable String refusalOr(Supplier<@Nullable String> obstacle) {
    try {
      return obstacle.get();
    } catch (CommandFailure failure) {
      if (failure.status() == CommandFailure.BAD_INPUT) {
        throw failure;
      }
      return failure.getMessage();
    }
  }
}
