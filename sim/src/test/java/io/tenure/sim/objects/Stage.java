package io.tenure.sim.objects;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.client.Holding;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ListChain;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.OpenSession;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.SessionRef;
import io.tenure.protocol.wire.Write;
import io.tenure.sim.group.SimClient;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A group of clusters 40 ms apart, with the steps that stories about objects are told in. */
final class Stage {
  static final Duration ROUND_TRIP = Duration.ofMillis(40);
  static final Duration ISOLATION = Duration.ofSeconds(30);

  final World world;
  final SimGroup group;
  private final Map<String, SimClient> clients = new HashMap<>();

  Stage(List<String> joined, String... spare) {
    this(3, joined, spare);
  }

  /** Each rack is one host. */
  Stage(int racks, List<String> joined, String... spare) {
    this(new World(1), racks, joined, spare);
  }

  /** A world with another seed has a group with another id. */
  Stage(World world, int racks, List<String> joined, String... spare) {
    this(world, racks, group -> {}, joined, spare);
  }

  /** The hosts are prepared before their first start. */
  Stage(World world, int racks, Consumer<SimGroup> prepare, List<String> joined, String... spare) {
    this(world, racks, Settings.ColdStart.WITNESSES, prepare, joined, spare);
  }

  /** Other stages are set to {@code witnesses}, under which more can go wrong after a reboot. */
  static Stage asking(Consumer<SimGroup> prepare, List<String> joined, String... spare) {
    return new Stage(new World(1), 3, Settings.ColdStart.ASK, prepare, joined, spare);
  }

  private Stage(
      World world,
      int racks,
      Settings.ColdStart coldStart,
      Consumer<SimGroup> prepare,
      List<String> joined,
      String... spare) {
    this.world = world;
    Settings usual = Settings.DEFAULTS;
    group =
        new SimGroup(
            world,
            new Settings(
                usual.gossipInterval(),
                usual.sessionTtl(),
                usual.hostLease(),
                usual.standing(),
                ISOLATION,
                true,
                coldStart));
    var all = new ArrayList<>(joined);
    all.addAll(List.of(spare));
    for (String cluster : all) {
      group.addCluster(cluster, racks, racks);
      all.stream()
          .filter(other -> !other.equals(cluster))
          .forEach(other -> world.network().roundTrip(cluster, other, ROUND_TRIP));
    }
    prepare.accept(group);
    group.init(2);
    group.found(joined, List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    all.forEach(this::client);
    run(3);
  }

  static Stage of(String... joined) {
    return new Stage(List.of(joined));
  }

  /** The seed decides which clusters stand by for which, so this takes the first that suits. */
  static Stage where(Predicate<Stage> suits, List<String> joined) {
    return IntStream.rangeClosed(1, 50)
        .mapToObj(seed -> new Stage(new World(seed), 3, joined))
        .filter(suits)
        .findFirst()
        .orElseThrow();
  }

  SimClient client(String cluster) {
    return clients.computeIfAbsent(cluster, name -> group.client(name, Duration.ofSeconds(40)));
  }

  <T> T await(Async<T> result) {
    return world.await(result);
  }

  void run(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  Holding hold(String cluster, String className, String id) {
    return await(client(cluster).activate(className, id, Claim.FAIL.orCreate()));
  }

  /** Activates, creating if need be, writes and releases. */
  void put(String cluster, String className, String id, String state) {
    Holding holding = hold(cluster, className, id);
    await(client(cluster).write(holding, state));
    await(client(cluster).release(holding));
  }

  /** Activates, which moves the object, and releases. */
  String get(String cluster, String className, String id) {
    Holding holding = await(client(cluster).activate(className, id, Claim.FAIL));
    await(client(cluster).release(holding));
    return text(holding);
  }

  /** Activates, and gives the state or the name of the refusal's code. */
  String shown(String cluster, String className, String id) {
    return await(
        client(cluster)
            .activate(className, id, Claim.FAIL)
            .handle(held -> Async.of(text(held)), refusal -> Async.of(refusal.code().name())));
  }

  static String text(Holding holding) {
    return holding.contents().getState().toStringUtf8();
  }

  ErrorCode refusal(Async<?> call) {
    Refusal refusal = catchThrowableOfType(Refusal.class, () -> await(call));
    assertThat(refusal).as("a refusal").isNotNull();
    return refusal.code();
  }

  /** Cuts a cluster off, and waits until the others have noticed. */
  SimNetwork.Fault darken(String... clusters) {
    SimNetwork.Fault cut = group.isolate(group.site(clusters));
    run(8);
    return cut;
  }

  void retire(String from, String leaving, String heir) {
    group.change(from, new ConfigChange.Retire(List.of(leaving), true, heir));
  }

  /** Outwaits the isolation limit of a cluster that is dark and has just been retired. */
  void abandon(String from, String cluster) {
    run(60);
    group.change(from, new ConfigChange.Abandon(cluster));
    run(1);
  }

  /** Destroys two of its three hosts, and rebuilds the cluster from the third. */
  void rebuild(String cluster) {
    rebuild(cluster, SWITCHED_OFF, UNCHANGED);
  }

  void rebuild(String cluster, RecoveryOption... words) {
    Machine<Node> survivor = group.host(cluster + "/h3");
    List<Machine<Node>> lost = group.hosts(cluster).subList(0, 2);
    group.hosts(cluster).forEach(Machine::powerOff);
    lost.forEach(host -> host.disk().wipe());
    survivor.start();
    run(3);
    await(
        group.persist(() -> survivor.get().controller().recover(List.of("h1", "h2"), true, words)));
    lost.forEach(Machine::start);
    killClient(cluster);
    client(cluster);
    run(40);
  }

  /** Restarts their hosts in turn, on the current release. */
  void upgrade(String... clusters) {
    for (String cluster : clusters) {
      for (var host : group.hosts(cluster)) {
        host.kill();
        host.install(Release.CURRENT);
        host.start();
        run(5);
      }
    }
    run(20);
  }

  /** A call past the client library, which neither retries nor minds its lease. */
  Response raw(String cluster, Request.Builder request) {
    return await(client(cluster).raw(group.hosts(cluster).getFirst(), request));
  }

  /** A grant that the client library knows nothing of, and so lets go only if it is wanted. */
  Hold holdPastTheLibrary(String cluster, String className, String id) {
    return holdAs(await(client(cluster).session()), cluster, className, id);
  }

  /** A grant whose owner keeps its session alive, and does not hear that it is wanted. */
  Hold holdDeaf(String cluster, String className, String id) {
    var open = Request.newBuilder().setOpenSession(OpenSession.newBuilder().setLabel("deaf"));
    long session = raw(cluster, open).getLease().getSession();
    keepRenewing(cluster, session);
    return holdAs(session, cluster, className, id);
  }

  private void keepRenewing(String cluster, long session) {
    var renew = Request.newBuilder().setRenew(SessionRef.newBuilder().setSession(session));
    client(cluster).raw(group.hosts(cluster).getFirst(), renew);
    world.after(Duration.ofSeconds(2), () -> keepRenewing(cluster, session));
  }

  private Hold holdAs(long session, String cluster, String className, String id) {
    var claim =
        Activate.newBuilder()
            .setClassName(className)
            .setId(id)
            .setSession(session)
            .setRequest(1_000)
            .setCreate(true);
    long epoch = raw(cluster, Request.newBuilder().setActivate(claim)).getGrant().getEpoch();
    return Hold.newBuilder()
        .setClassName(className)
        .setId(id)
        .setSession(session)
        .setEpoch(epoch)
        .build();
  }

  /** Its session is left open, and another game server takes its place. */
  void killClient(String cluster) {
    clients.remove(cluster).machine().kill();
  }

  static Request.Builder write(Hold proof, long version, String state) {
    return Request.newBuilder()
        .setWrite(
            Write.newBuilder()
                .setHold(proof)
                .setVersion(version)
                .setState(ByteString.copyFromUtf8(state)));
  }

  SimNetwork.Fault drop(ClusterRequest.KindCase kind, BiPredicate<String, String> between) {
    return world
        .network()
        .drop(
            flight ->
                flight.body() instanceof ClusterRequest remote
                    && remote.getKindCase() == kind
                    && between.test(flight.from().cluster(), flight.to().cluster()));
  }

  /** The clusters on the current list of a cluster's first seat, the holder first. */
  List<String> keepers(String cluster, String className) {
    var configuration = group.configurations().latest();
    int table =
        configuration.getClassesList().stream()
            .filter(c -> c.getName().equals(className))
            .findAny()
            .orElseThrow()
            .getTable();
    ListChain chain =
        configuration.getChainsList().stream()
            .filter(c -> c.getTable() == table)
            .filter(c -> configuration.getSeats(c.getSubject() - 1).getCluster().equals(cluster))
            .findFirst()
            .orElseThrow();
    return chain.getListsList().getLast().getMembersList().stream()
        .map(seat -> configuration.getSeats(seat - 1).getCluster())
        .toList();
  }

  void awaitHandover(String cluster) {
    assertThat(world.pollWithin(Duration.ofMinutes(2), () -> handedOver(group.node(cluster))))
        .as("every superseded list finishes")
        .isTrue();
  }

  /** The keys of objects' records, of any kind, that the cluster has. */
  List<Key> records(String cluster) {
    var keys = new ArrayList<Key>();
    for (Machine<Node> host : group.hosts(cluster)) {
      for (PrimaryHandle primary : host.get().loop().shards().primaries()) {
        PrimaryHandle.Scan scan = primary.scan();
        for (List<ByteString> some = scan.next(64); !some.isEmpty(); some = scan.next(64)) {
          some.stream()
              .map(Key::parse)
              .filter(key -> key.kind() != Key.Kind.MARK)
              .forEach(keys::add);
        }
      }
    }
    return keys;
  }

  private static boolean handedOver(Node node) {
    return node.group().configuration().getChainsList().stream()
        .allMatch(
            chain ->
                chain.getListsList().subList(0, chain.getListsCount() - 1).stream()
                    .allMatch(list -> node.group().finished(chain, list)));
  }
}
