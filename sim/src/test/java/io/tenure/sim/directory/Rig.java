package io.tenure.sim.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.Chains;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.DirectorySlots;
import io.tenure.core.directory.EntryScan;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.record.Scanned;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.store.Store;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.DirectoryCall;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.GossipNews;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.work.Permit;
import io.tenure.protocol.Ids;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Clusters of one host each, named by letters and 80 ms apart, that keep only a directory. */
final class Rig {
  static final Duration ROUND_TRIP = Duration.ofMillis(80);

  final World world;
  final SimGroup group;

  /** A directory call on its way between two clusters. */
  record Call(String from, String to, ClusterRequest request) {
    boolean isShipped() {
      return request.getPriority() == ClusterRequest.Priority.SWEEP;
    }

    boolean isClassicAccept() {
      return is(DirectoryCall.Step.ACCEPT) && request.getDirectory().getEntry().getBallot() > 1;
    }

    boolean is(DirectoryCall.Step step) {
      return request.getDirectory().getStep() == step;
    }
  }

  Rig(String joined, String spare) {
    this(1, joined, spare, Release.CURRENT);
  }

  /** Under release 0.2, changes make lists of the kind that its data still has. */
  Rig(long seed, String joined, String spare, Release release) {
    this(seed, joined, spare, release, 1, 1);
  }

  Rig(long seed, String joined, String spare, Release release, int shards, int shardsOfSpares) {
    world = new World(seed);
    group = new SimGroup(world, Settings.DEFAULTS);
    names(joined + spare).forEach(cluster -> group.addCluster(cluster, 1, 1));
    group.hosts().forEach(host -> host.install(release));
    if (shards != shardsOfSpares) {
      group.hosts().forEach(Machine::start);
      for (String cluster : names(spare)) {
        world.await(group.persist(() -> group.node(cluster).controller().init(shardsOfSpares)));
      }
    }
    group.init(shards);
    group.found(names(joined), List.of());
    run(3);
  }

  /** Stops every host, and starts it with this release. */
  void upgrade() {
    group.hosts().forEach(host -> host.install(Release.CURRENT));
    group.hosts().forEach(Machine::restart);
  }

  static List<String> names(String letters) {
    return letters.chars().mapToObj(Character::toString).toList();
  }

  Machine<Node> host(String cluster) {
    return group.hosts(cluster).getFirst();
  }

  void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  /** The name's first home, which is {@code proposal} if it is new; 0 proposes nothing. */
  Async<Integer> resolve(String cluster, String name, int proposal) {
    var home = new Async<Integer>();
    Machine<Node> host = host(cluster);
    host.submit(
        () ->
            Async.attempt(() -> host.get().objects().directory().resolve(name, proposal))
                .map(DirectoryEntry::getFirstHome)
                .forwardTo(home));
    return home;
  }

  int homeOf(String cluster, String name, int proposal) {
    return world.await(group.persist(() -> resolve(cluster, name, proposal)));
  }

  ClusterAnswer send(String from, String to, ClusterRequest request) {
    var answer = new Async<ClusterAnswer>();
    Machine<Node> host = host(from);
    Address keeper = host(to).get().ports().self().address();
    host.submit(
        () ->
            host.get()
                .messenger()
                .call(
                    keeper,
                    request.toBuilder().setRelease(host.release().number()).build(),
                    ClusterAnswer.class,
                    Duration.ofSeconds(5).toNanos())
                .forwardTo(answer));
    return world.await(answer);
  }

  void add(String from, String clusters) {
    group.change(from, new ConfigChange.Add(names(clusters)));
  }

  void retire(String from, String clusters) {
    group.change(from, new ConfigChange.Retire(names(clusters), true, null));
  }

  SimNetwork.Fault drop(Predicate<Call> filter) {
    return world.network().drop(flight -> matches(flight, filter));
  }

  SimNetwork.Fault hold(Predicate<Call> filter) {
    return world.network().hold(flight -> matches(flight, filter));
  }

  void watch(Consumer<Call> watcher) {
    world
        .network()
        .watch(
            flight -> {
              if (flight.body() instanceof ClusterRequest request && request.hasDirectory()) {
                watcher.accept(new Call(flight.from().cluster(), flight.to().cluster(), request));
              }
            });
  }

  /** The cluster hears nothing of which lists are finished. */
  SimNetwork.Fault keepIgnorant(String cluster) {
    return world
        .network()
        .drop(flight -> flight.to().cluster().equals(cluster) && hasFacts(flight.body()));
  }

  enum Crash {
    KILL,
    POWER_CUT
  }

  /** Every host loses what gossip has brought it, as in a crash before it is saved. */
  void forgetGossip(Crash crash) {
    group.hosts().forEach(crash == Crash.KILL ? Machine::kill : Machine::powerOff);
    group.hosts().forEach(host -> assertThat(host.disk().corrupt("gossip")).isTrue());
    group.hosts().forEach(Machine::start);
    run(10);
  }

  /** The clusters on the current list of the name's slot. */
  String keepers(String name) {
    var latest = group.configurations().latest();
    var chain = latest.getChains((int) (Ids.hash(name) % DirectorySlots.COUNT));
    return String.join(
        "",
        chain.getListsList().getLast().getMembersList().stream()
            .map(seat -> latest.getSeats(seat - 1).getCluster())
            .toList());
  }

  /** A cluster that does not keep the name. */
  String outsider(String name) {
    return group.clusters().stream()
        .filter(cluster -> !keepers(name).contains(cluster))
        .findFirst()
        .orElseThrow();
  }

  /** How many names the cluster has in its rows and pages. */
  int entries(String cluster) {
    var names = new HashSet<String>();
    for (PrimaryHandle primary : host(cluster).get().loop().shards().primaries()) {
      for (Key key : records(primary)) {
        if (!key.id().startsWith("#")) {
          names.add(key.id());
        } else if (!key.id().equals("#")) {
          var page = new Store.Front(key.bytes(), primary.body(key.bytes(), Permit.WITHIN_STEP), 0);
          names.addAll(EntryScan.entriesIn(Scanned.of(page)).keySet());
        }
      }
    }
    return names.size();
  }

  /** The keys of its rows, pages and indexes of pages. */
  List<Key> records(String cluster) {
    return host(cluster).get().loop().shards().primaries().stream()
        .flatMap(primary -> records(primary).stream())
        .toList();
  }

  private static List<Key> records(PrimaryHandle primary) {
    return primary.scan().next(Integer.MAX_VALUE).stream()
        .map(Key::parse)
        .filter(key -> key.kind() == Key.Kind.DIRECTORY)
        .toList();
  }

  boolean isAtRest(String cluster) {
    GroupMember view = host(cluster).get().group();
    return view.configuration().getVersion() == group.configurations().latest().getVersion()
        && view.configuration().getChainsList().stream()
            .allMatch(
                chain ->
                    Chains.superseded(chain).stream().allMatch(list -> view.finished(chain, list)));
  }

  void awaitRest(String cluster) {
    assertThat(world.pollWithin(Duration.ofMinutes(5), () -> isAtRest(cluster)))
        .as("every superseded list finishes")
        .isTrue();
  }

  private static boolean hasFacts(Message message) {
    return message instanceof GossipNews news
        ? news.getFactsCount() > 0
        : message instanceof GossipReply reply && hasFacts(reply.getNews());
  }

  private static boolean matches(SimNetwork.Flight flight, Predicate<Call> filter) {
    return flight.body() instanceof ClusterRequest request
        && request.hasDirectory()
        && filter.test(new Call(flight.from().cluster(), flight.to().cluster(), request));
  }
}
