package io.tenure.host.status;

import io.tenure.core.Node;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.KnownCluster;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.view.Hints;
import io.tenure.host.status.Describer.Inside;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says whether this host is ready, and how the whole group stands. */
public final class Reporter {
  private final Node node;
  private final Describer describer;

  /** Made before the node starts, as it answers other hosts too. */
  public Reporter(Node node) {
    this.node = node;
    describer = new Describer(node);
    describer.serve();
  }

  /** Why this host grants nothing; null if it is ready. */
  public @Nullable Refusal problem() {
    String rebuilt = node.aftermath().problem();
    if (rebuilt != null) {
      return new Refusal(ErrorCode.UNAVAILABLE, rebuilt);
    }
    if (node.controller().isCutOff()) {
      return Hints.cutOffRefusal();
    }
    if (node.group().active()) {
      return null;
    }
    if (node.ports().disk().freeBytes() == 0) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          node.ports().self() + " grants nothing, and its disk is full; free some space");
    }
    String outside = node.controller().problem();
    if (outside != null) {
      return new Refusal(ErrorCode.UNAVAILABLE, outside);
    }
    String why = node.ports().self() + " grants nothing: " + node.group().whyInactive();
    return node.group().seat() == null
        ? new Refusal(ErrorCode.NOT_JOINED, why)
            .restingOn(node.group().configuration().getVersion())
        : new Refusal(ErrorCode.UNAVAILABLE, why);
  }

  public Async<Status> status() {
    return status(false);
  }

  public Async<Status> status(boolean withTls) {
    return node.group()
        .operator()
        .status()
        .then(
            group ->
                Async.all(withOwn(group.clusters()).map(each -> describe(each, withTls)).toList())
                    .map(clusters -> compose(group, clusters)));
  }

  /** Asks every cluster that the group knows, whatever a status would show of it. */
  public Async<AllClusters> allClusters() {
    return node.group()
        .operator()
        .current()
        .then(_ -> Async.each(node.group().knownClusters(), this::entryOf))
        .map(entries -> new AllClusters(groupTag(), entries));
  }

  private Async<AllClusters.Entry> entryOf(KnownCluster cluster) {
    return describer
        .of(cluster.id())
        .map(Inside::controller)
        .then(
            told -> {
              List<Member> hosts = told.leader() == null ? List.of() : told.hosts();
              return HttpAddresses.of(node, hosts, true)
                  .map(http -> new AllClusters.Entry(cluster, hosts, http.hosts()));
            });
  }

  private @Nullable String groupTag() {
    long id = node.group().configuration().getGroup();
    return id == 0 ? null : Ids.groupTag(id);
  }

  /** A cluster that was never joined is found only through its leader, and it may have none. */
  private Stream<GroupStatus.Cluster> withOwn(List<GroupStatus.Cluster> found) {
    String own = node.ports().self().cluster();
    if (found.stream().anyMatch(cluster -> cluster.name().equals(own))) {
      return found.stream();
    }
    boolean formed = node.controller().clusterId() != 0;
    var leaderless =
        new GroupStatus.Cluster(
            own, formed ? "unjoined" : "unformed", formed, 0, 0, 0, null, List.of());
    return Stream.concat(found.stream(), Stream.of(leaderless));
  }

  private Status compose(GroupStatus group, List<Status.Cluster> clusters) {
    Refusal problem = problem();
    return new Status(
        node.ports().self().toString(),
        node.ports().release().toString(),
        problem == null ? unfinishedRestore() : problem.reason(),
        groupTag(),
        group.version(),
        group.settled(),
        clusters,
        group.lagging(),
        group.unfinished(),
        group.stranded(),
        group.unprotected(),
        group.protectedClasses(),
        group.safeToSwitchOff(),
        group.unarchived());
  }

  /** It leaves the host ready, so that the restore can be run again through a load balancer. */
  private @Nullable String unfinishedRestore() {
    var configuration = node.group().configuration();
    return configuration.hasRestore()
        ? "the group is closed until `tenure restore` of backup %s has finished"
            .formatted(configuration.getRestore().getBackup())
        : null;
  }

  private Async<Status.Cluster> describe(GroupStatus.Cluster cluster, boolean withTls) {
    var configuration = node.group().configuration();
    List<String> unbound =
        withTls
                && cluster.name().equals(node.ports().self().cluster())
                && configuration.getVersion() > 0
                && !configuration.getBoundCertificates()
            ? List.of(
                "the group still accepts certificates that can speak as any host; run `tenure certs reissue`")
            : List.of();
    return inside(cluster)
        .map(
            inside ->
                new Status.Cluster(
                    cluster.name(),
                    cluster.state(),
                    cluster.dark(),
                    cluster.version(),
                    cluster.hosts(),
                    cluster.hostsUpToDate(),
                    cluster.roundTripMs(),
                    Stream.of(cluster.notes(), inside.notes(), unbound, tooFewShards(inside))
                        .flatMap(List::stream)
                        .toList(),
                    inside.controller().leader(),
                    inside.controller().votersWanted(),
                    inside.controller().hosts(),
                    inside.layout(),
                    inside.handover()));
  }

  /** A shard has one primary, which takes all its calls. */
  private static List<String> tooFewShards(Inside inside) {
    int hosts = inside.controller().hosts().size();
    LayoutStatus layout = inside.layout();
    int shards =
        layout == null || layout.classes().isEmpty() ? hosts : layout.classes().getFirst().shards();
    return shards >= hosts
        ? List.of()
        : List.of(
            ("has too few shards: with %d in each class, no class can use more than %1$d of its %d hosts as"
                    + " primaries. To use all, add a new cluster, and retire this one with that as its heir")
                .formatted(shards, hosts));
  }

  /** A status has no ids, so of the clusters of one name it takes the last in that state. */
  private Async<Inside> inside(GroupStatus.Cluster cluster) {
    KnownCluster known =
        node.group().knownClusters().reversed().stream()
            .filter(each -> each.name().equals(cluster.name()))
            .filter(each -> each.state().equals(cluster.state()))
            .findFirst()
            .orElse(null);
    if (known == null || known.state().equals("unjoined")) {
      return cluster.name().equals(node.ports().self().cluster())
          ? describer.own()
          : Async.of(Inside.unknown(List.of()));
    }
    return cluster.dark() && known.id() != node.controller().clusterId()
        ? Async.of(Inside.unknown(List.of()))
        : describer.of(known.id());
  }
}
