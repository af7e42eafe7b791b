package io.tenure.host.monitor;

import io.tenure.core.Node;
import io.tenure.core.ShardLoop;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ChainIndex;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.ClusterController;
import io.tenure.core.handover.HandoverTally;
import io.tenure.core.history.Feeds;
import io.tenure.core.layout.LayoutStatus;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Release;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ClassCount;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.core.work.Work;
import io.tenure.host.net.Guard;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a host's state. Only the controller's leader speaks for the cluster, so a cluster
 * of a thousand hosts counts its shards once for each scrape and not a thousand times.
 */
final class Gauges {
  /** {@code labels} has names and values in turn. */
  record Gauge(String name, String help, double value, List<String> labels) {}

  /** The loops' readings of these do not add up, and the greatest counts. */
  private static final Pattern OF_THE_HOST =
      Pattern.compile("disk_(free|capacity|full)|memory_(kept|keepable)|held_back|_seconds$");

  private final List<Gauge> gauges = new ArrayList<>();

  private Gauges() {}

  /** A part that cannot be read just now is left out. */
  static Async<List<Gauge>> read(Node node, Guard guard, List<ClassCount> classes) {
    var reading = new Gauges();
    return node.readLoops(loop -> ofLoop(loop, classes))
        .then(
            ofLoops -> {
              var sums = new LinkedHashMap<List<?>, Gauge>();
              ofLoops.stream()
                  .flatMap(List::stream)
                  .forEach(
                      each -> sums.merge(List.of(each.name(), each.labels()), each, Gauges::join));
              reading.gauges.addAll(sums.values());
              reading.add("loops", "Threads that serve this host's shards", ofLoops.size());
              return node.loop().read(node.objects()::handoverProgress);
            })
        .then(handover -> readControl(node, guard, reading, handover));
  }

  private static List<Gauge> ofLoop(ShardLoop loop, List<ClassCount> classes) {
    var reading = new Gauges();
    reading.loop(loop);
    classes.forEach(count -> reading.objects(loop, count));
    return reading.gauges;
  }

  private static Gauge join(Gauge one, Gauge other) {
    boolean adds = !OF_THE_HOST.matcher(one.name()).find();
    double value = adds ? one.value() + other.value() : Math.max(one.value(), other.value());
    return new Gauge(one.name(), one.help(), value, one.labels());
  }

  private static Async<List<Gauge>> readControl(
      Node node, Guard guard, Gauges reading, List<HandoverTally.Progress> handover) {
    reading.host(node);
    guard.expiry().ifPresent(reading::certificate);
    Async<Done> version =
        ifAnswered(node.group().operator().current(), held -> reading.version(held, node.group()));
    if (!node.controller().leading()) {
      return version.map(_ -> reading.gauges);
    }
    reading.cluster(node, handover);
    return Async.all(
            List.of(
                version,
                ifAnswered(Async.attempt(node.layout()::status), reading::layout),
                ifAnswered(Async.attempt(node.group().operator()::status), reading::group)))
        .map(_ -> reading.gauges);
  }

  private static <T> Async<Done> ifAnswered(Async<T> answer, Consumer<T> use) {
    answer.whenDone(use, _ -> {});
    return answer.handle(_ -> Async.DONE, _ -> Async.DONE);
  }

  private void host(Node node) {
    GroupMember group = node.group();
    Seat seat = group.seat();

    release("host", node.ports().release());
    release("cluster", node.controller().leastRelease());
    release("group", group.leastRelease());
    flag("joined", "Whether the configuration joins this host's cluster", seat != null);
    flag("active", "Whether this host may grant", group.active());
    flag(
        "disks_in_doubt",
        "Whether this host's cluster waits for word of its disks",
        group.coldStart().isAwaited());
    add(
        "standing_left_seconds",
        "How long this host could go on granting if its cluster were cut off",
        seat == null ? 0 : group.standingLeftNanos(seat.getId()) / 1e9);
    if (seat != null) {
      Configuration held = group.configuration();
      var chains = new ChainIndex(held);
      held.getClassesList()
          .forEach(type -> standby(group, chains.find(type.getTable(), seat.getId()), type));
    }
    flag("controller_leading", "Whether this host leads its cluster", node.controller().leading());
  }

  /** What distance adds to each of the class's waits, for which an alert must allow. */
  private void standby(GroupMember group, @Nullable ListChain chain, ObjectClass type) {
    List<Integer> standbys =
        chain == null ? List.of() : ConfigView.standbys(ConfigView.current(chain));
    long nanos =
        standbys.stream()
            .mapToLong(seat -> group.roundTripNanos(Seats.byId(group.configuration(), seat)))
            .min()
            .orElse(0);
    String help = "The round trip to the class's nearer standby; 0 if it has none";
    add("standby_round_trip_seconds", help, nanos / 1e9, "class", type.getName());
  }

  private void loop(ShardLoop loop) {
    Disk disk = loop.ports().disk();
    add("replicas", "Replicas on this host's disk", loop.shards().replicasHeld());
    add("primaries", "Shards that this host serves", loop.shards().primaries().size());
    add("disk_free_bytes", "What is left of the disk or quota", (double) disk.freeBytes());
    add("disk_capacity_bytes", "The size of the disk or quota", (double) disk.capacityBytes());
    add(
        "disk_live_bytes",
        "What the records take, without garbage",
        (double) loop.store().liveBytes());
    flag("disk_full", "Whether the disk is too full to save on", !loop.shards().hasRoom());
    Feeds.Backlog backlog = loop.objects().feeds().backlog();
    add(
        "history_lag_seconds",
        "How far the archivers are behind this host",
        backlog.lagNanos() / 1e9);
    add(
        "history_kept_bytes",
        "Replaced states that wait for an archiver",
        (double) backlog.keptBytes());
    add(
        "history_lapsed_shards",
        "Shards that have stopped keeping them",
        (double) backlog.lapsed());
    Memory memory = loop.work().memory();
    add(
        "memory_kept_bytes",
        "Heap that the index and the shards take",
        (double) memory.keptBytes());
    add(
        "memory_keepable_bytes",
        "How much they may take before new objects are refused",
        (double) memory.keepableBytes());
    add("memory_passing_bytes", "Heap that open calls hold", (double) memory.passingBytes());
    add(
        "lag_seconds",
        "How long work lately waited for the thread",
        loop.work().lag().nanos() / 1e9);
    for (Work kind : List.of(Work.REFILL, Work.REPAIR, Work.HANDOVER)) {
      add(
          "background_held_back",
          "1 while this work is many times slower than it could be, for game servers' sake",
          loop.work().isHeldBack(kind) ? 1 : 0,
          "work",
          kind.name().toLowerCase(Locale.ROOT));
    }
  }

  private void objects(ShardLoop loop, ClassCount counted) {
    long served =
        loop.shards().primaries().stream()
            .filter(each -> each.shard().table() == counted.getTable())
            .count();
    ClassCount count = ClassCounter.scaled(counted, (int) served);
    for (ObjectClass type : loop.views().current().group().configuration().getClassesList()) {
      if (type.getTable() == count.getTable()) {
        String[] label = {"class", type.getName()};
        add(
            "objects",
            "Objects in the shards that this host serves",
            (double) count.getObjects(),
            label);
        add(
            "object_bytes",
            "The disk that one replica of them takes",
            (double) count.getBytes(),
            label);
      }
    }
  }

  private void release(String of, Release release) {
    String help = "The release of this host, and the oldest in its cluster and in its group";
    add("release", help, 1, "of", of, "release", release.toString());
  }

  private void version(Configuration held, GroupMember group) {
    add("configuration_version", "The version that this host has", (double) held.getVersion());
    flag("configuration_settled", "Whether every active host has that version", group.settled());
  }

  private void certificate(Instant expiry) {
    add(
        "certificate_expiry_timestamp_seconds",
        "When this host's certificate expires",
        (double) expiry.getEpochSecond());
  }

  private void cluster(Node node, List<HandoverTally.Progress> handover) {
    ClusterController.Status status = node.controller().status();
    List<ClusterController.Member> up =
        status.hosts().stream().filter(ClusterController.Member::up).toList();
    add("cluster_hosts", "Hosts on the roster", up.size(), "state", "up");
    add("cluster_hosts", "Hosts on the roster", status.hosts().size() - up.size(), "state", "down");
    add("cluster_voters", "The controller's voters", status.voters().size());
    add(
        "cluster_voters_up",
        "The controller's voters that are up",
        (double) up.stream().filter(ClusterController.Member::voter).count());
    add("cluster_sessions", "Game servers' live sessions", node.sessions().count());
    add(
        "cluster_handover_shards_left",
        "Shards that this cluster has yet to hand over, summed over the lists that it has begun",
        handover.stream().mapToInt(Gauges::shardsLeft).sum());
  }

  private static int shardsLeft(HandoverTally.Progress progress) {
    return progress.shards() - progress.shardsDone();
  }

  private void layout(LayoutStatus layout) {
    for (LayoutStatus.ClassStatus each : layout.classes()) {
      String[] label = {"class", each.name()};
      add("cluster_shards", "Shards", each.shards(), label);
      add(
          "cluster_shards_under_replicated",
          "Shards short of a copy",
          each.underReplicated(),
          label);
      add("cluster_shards_relaxed", "Shards that bend a prefer rule", each.relaxed(), label);
      add("cluster_shards_unmet", "Shards whose strict rules cannot be met", each.unmet(), label);
    }
    for (LayoutStatus.SickHost host : layout.sick()) {
      String help = "A host that is set aside, and why";
      add("cluster_host_sick", help, 1, "peer", host.name(), "reason", host.kind());
    }
    for (LayoutStatus.FaultyPath path : layout.brokenPaths()) {
      String help = "A path that drops all packets or large ones, though both its ends are up";
      add(
          "cluster_path_broken",
          help,
          1,
          "from",
          path.from(),
          "to",
          path.to(),
          "drops",
          path.drops());
    }
    add("cluster_shards_lost", "Shards of which no disk has a current copy", layout.lostShards());
    add("cluster_shards_unavailable", "Shards that refuse all calls", layout.unavailableShards());
    add("cluster_shards_at_one_copy", "Shards down to their last copy", layout.shardsAtOneCopy());
    add("cluster_repair_backlog", "Replicas that are yet to be copied", layout.replicasToCopy());
    flag("cluster_repair_paused", "Whether an operator paused repair", layout.pace().paused());
  }

  private void group(GroupStatus group) {
    for (GroupStatus.Cluster other : group.clusters()) {
      if (other.state().equals("joined")) {
        String help = "Whether a joined cluster fails to answer this one";
        flag("group_cluster_dark", help, other.dark(), "peer", other.name());
      }
    }
    add("group_handovers", "Lists with records still to hand over", group.unfinished().size());
    add("group_handovers_stranded", "Those that wait for a dark cluster", group.stranded().size());
    add(
        "group_classes_unprotected",
        "Classes that should outlive a cluster and would not yet",
        group.unprotected().size());
  }

  private void flag(String name, String help, boolean value, String... labels) {
    add(name, help, value ? 1 : 0, labels);
  }

  private void add(String name, String help, double value, String... labels) {
    gauges.add(new Gauge(name, help, value, List.of(labels)));
  }
}
