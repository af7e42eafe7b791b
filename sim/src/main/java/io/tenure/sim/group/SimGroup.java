package io.tenure.sim.group;

import io.tenure.check.Call;
import io.tenure.check.Checker;
import io.tenure.check.OlderCopies;
import io.tenure.check.Report;
import io.tenure.check.Violation;
import io.tenure.client.Options;
import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.OperatorsWord;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Clusters of hosts in a {@link World}, with an operator's tools and a record of every client's
 * calls. Hosts are named h1, h2, ... and dealt into racks r1, r2, ..., as in a lab.
 */
public final class SimGroup {
  public static final ClassSpec INVENTORY =
      new ClassSpec("inventory", 3, false, List.of("at most 1 per rack"));
  public static final ClassSpec ESCROW =
      new ClassSpec("escrow", 3, true, List.of("at most 1 per rack"));

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration RETRY = Duration.ofMillis(250);
  private static final int SEEDS = 3;

  private final World world;
  private ToIntFunction<Machine<Node>> loopsIfNew =
      _ -> drawLoops(Integer.getInteger("sim.loops", 1));
  private final Settings settings;
  private final Map<String, List<Machine<Node>>> clusters = new LinkedHashMap<>();
  private final List<Machine<Node>> hosts = new ArrayList<>();
  private final Map<Address, Machine<Node>> byAddress = new HashMap<>();
  private final Map<String, Map<String, String>> tags = new HashMap<>();
  private final List<Machine<Node>> strangers = new ArrayList<>();
  private final List<SimClient> clients = new ArrayList<>();
  private final List<Call> history = new ArrayList<>();
  private final ConfigurationWatch configurations =
      new ConfigurationWatch(hosts, () -> world().probe("controller_recovered") > 0);
  private final ControllerWatch controllers = new ControllerWatch();
  private final DropWatch drops = new DropWatch(this);
  private final Attendant attendant;
  private final List<ClientSocket> sockets = new ArrayList<>();
  private boolean comparesMaps = true;
  private boolean checksDrops;
  private boolean namesItself = true;
  private boolean seedsWidely;
  private BiConsumer<Machine<Node>, ByteBuffer> diskWatcher = (host, synced) -> {};

  public SimGroup(World world, Settings settings) {
    this.world = world;
    this.settings = settings;
    attendant = new Attendant(this, new HeardReports(world, settings), settings.coldStart());
  }

  /**
   * The usual group for a test: clusters of four hosts in four racks, four shards a class, and the
   * classes {@link #INVENTORY} and {@link #ESCROW}. Returns once it serves.
   *
   * @param spare clusters that run but are not joined
   */
  public static SimGroup serving(long seed, List<String> joined, String... spare) {
    var group = new SimGroup(new World(seed), Settings.DEFAULTS);
    Stream.concat(joined.stream(), Stream.of(spare)).forEach(name -> group.addCluster(name, 4, 4));
    group.init(4);
    group.found(joined, List.of(INVENTORY, ESCROW));
    return group;
  }

  /** Adds the machines of a cluster, which {@link #init} then starts and forms. */
  public void addCluster(String cluster, int size, int racks) {
    for (int index = 0; index < size; index++) {
      addHost(cluster, Map.of("rack", "r" + (index % racks + 1)));
    }
  }

  /** One more machine, not yet started. */
  public Machine<Node> addHost(String cluster, Map<String, String> hostTags) {
    var members = clusters.computeIfAbsent(cluster, unseen -> new ArrayList<>());
    Machine<Node> host = world.machine(cluster, "h" + (members.size() + 1), this::boot);
    members.add(host);
    tags.put(host.toString(), new LinkedHashMap<>(hostTags));
    return enlist(host);
  }

  /** A second machine with the host's name and a copy of its disk, not yet started. */
  public Machine<Node> cloneOf(Machine<Node> host) {
    return enlist(host.cloneAt(new Address("clone" + hosts.size() + ":7400")));
  }

  /** Kills both hosts. Each has the other's address when it next starts. */
  public void swapAddresses(Machine<Node> one, Machine<Node> other) {
    Address first = one.address();
    one.moveTo(other.address());
    other.moveTo(first);
    byAddress.put(one.address(), one);
    byAddress.put(other.address(), other);
  }

  /** Starts every host, and forms each cluster that is not formed yet. */
  public void init(int shards) {
    clusters.values().forEach(members -> members.forEach(Machine::start));
    var formed = new ArrayList<Async<?>>();
    for (String cluster : clusters.keySet()) {
      if (node(cluster).controller().clusterId() == 0) {
        formed.add(persist(() -> node(cluster).controller().init(shards)));
      }
    }
    formed.forEach(world::await);
    clusters
        .values()
        .forEach(
            members ->
                members.forEach(host -> world.runUntil(() -> host.get().roster().admitted())));
  }

  /** Makes the first configuration, and returns once the joined clusters serve. */
  public void found(List<String> joined, List<ClassSpec> classes) {
    world.await(
        persist(() -> node(joined.getFirst()).group().operator().found(joined, classes, "test")));
    awaitServing();
  }

  /** Runs until each running host of the joined clusters is active and each shard has a primary. */
  public void awaitServing() {
    for (String cluster : ConfigurationWatch.joined(configurations.latest())) {
      if (!world.pollWithin(PATIENCE, () -> serves(cluster))) {
        throw new BrokenInvariant(
            "STARTS_SERVING", cluster + " has an inactive host or an unserved shard");
      }
    }
  }

  /** Asks once, at the given host. */
  public Async<ChangeOutcome> inject(Machine<Node> host, ConfigChange change) {
    var outcome = new Async<ChangeOutcome>();
    var request = new ChangeRequest(change, null, "", "test", false);
    host.submit(
        () ->
            Async.attempt(() -> host.get().group().operator().change(request)).forwardTo(outcome));
    return outcome;
  }

  /** Makes a change from a host of the cluster, waiting out an earlier one. Throws a refusal. */
  public ChangeOutcome change(String cluster, ConfigChange change) {
    return world.await(persist(() -> inject(anyHost(cluster), change)));
  }

  /** Later clients are not told the group's id, and go by what most of their seeds say. */
  public void keepIdFromClients() {
    namesItself = false;
  }

  /** A new game server in the cluster. It names the group, if that has been founded. */
  public SimClient client(String cluster) {
    return client(cluster, Duration.ofSeconds(15));
  }

  public SimClient client(String cluster, Duration timeout) {
    var options = Options.of(seeds(cluster).stream().map(Address::text).toList());
    long id = configurations.latest().getGroup();
    if (id != 0 && namesItself) {
      options = options.withGroup(Ids.groupTag(id));
    }
    var client =
        new SimClient(this, cluster, "game" + (clients.size() + 1), options.withTimeout(timeout));
    clients.add(client);
    return client;
  }

  /** Holds every call so far against the promises. The clusters named must have evicted nobody. */
  public Report check(String... steadyClusters) {
    return check(OlderCopies.NONE, steadyClusters);
  }

  public Report check(OlderCopies olderCopies, String... steadyClusters) {
    Report report = new Checker(Duration.ZERO, Set.of(steadyClusters), olderCopies).check(history);
    if (!report.passed()) {
      Violation first = report.examples().getFirst();
      throw new BrokenInvariant(first.promise().name(), first.describe());
    }
    return report;
  }

  /** Shown what any host's disk syncs to a large file. */
  public void watchDisks(BiConsumer<Machine<Node>, ByteBuffer> watcher) {
    diskWatcher = watcher;
  }

  /**
   * Hosts name two hosts of every other cluster, in place of one host of two. To name a single host
   * that is in a group is to ask for that group, whichever it has come to be.
   */
  public void seedWidely() {
    seedsWidely = true;
  }

  /** Says {@code cluster recover --current}, true or not, if the cluster has come to wait. */
  public void declareCurrentIfAsked(String cluster) {
    OperatorsWord word = node(cluster).group().coldStart();
    if (word.isAwaited()) {
      world.await(word.declareCurrent());
    }
  }

  /** From now on no {@link Attendant} ends the wait after a power cut. */
  public void dismissAttendant() {
    attendant.dismiss();
  }

  /** The cluster's controller was put back, and so gives its later positions out again. */
  public void forgetMapsOf(String cluster) {
    controllers.forget(cluster);
  }

  /** For timing large groups, where comparing every host's map at each change takes hours. */
  public void skipComparingMaps() {
    comparesMaps = false;
  }

  /** Holds every dropped copy against its class's rules. It must come before any host starts. */
  public void checkDrops() {
    checksDrops = true;
  }

  public World world() {
    return world;
  }

  public List<String> clusters() {
    return List.copyOf(clusters.keySet());
  }

  /** Every host, clones included. */
  public List<Machine<Node>> hosts() {
    return hosts;
  }

  public List<Machine<Node>> hosts(String cluster) {
    return Objects.requireNonNull(clusters.get(cluster), cluster);
  }

  /** The host called {@code cluster/name}. */
  public Machine<Node> host(String name) {
    return hosts.stream().filter(host -> host.toString().equals(name)).findFirst().orElseThrow();
  }

  /** The core of the cluster's first host that is running and not paused. */
  public Node node(String cluster) {
    return anyHost(cluster).get();
  }

  /** A host's tags. A change takes effect when it next starts. */
  public Map<String, String> tags(Machine<Node> host) {
    return Objects.requireNonNull(tags.get(host.toString()));
  }

  /** The hosts and game servers of the clusters, as one side of a cut. */
  public List<Machine<?>> site(String... names) {
    var wanted = List.of(names);
    return machines().stream().filter(machine -> wanted.contains(machine.cluster())).toList();
  }

  /** Every host and game server. */
  public List<Machine<?>> machines() {
    var all = new ArrayList<Machine<?>>(hosts);
    clients.forEach(client -> all.add(client.machine()));
    return all;
  }

  /** Cuts the machines off from all others that exist now. */
  public SimNetwork.Fault isolate(List<? extends Machine<?>> side) {
    return world
        .network()
        .cut(side, machines().stream().filter(other -> !side.contains(other)).toList());
  }

  public ConfigurationWatch configurations() {
    return configurations;
  }

  public List<Call> history() {
    return history;
  }

  public Machine<Node> at(Address address) {
    return Objects.requireNonNull(byAddress.get(address), address.text());
  }

  /** While it runs, game servers that dial its address reach this host of another group. */
  public void addStranger(Machine<Node> host) {
    strangers.add(host);
  }

  /** Game servers' open connections, to all hosts together. */
  public int connections() {
    sockets.removeIf(socket -> !socket.open());
    return sockets.size();
  }

  /** How many hosts those lead to. */
  public long connectedHosts() {
    return sockets.stream().filter(ClientSocket::open).map(ClientSocket::host).distinct().count();
  }

  void dialled(ClientSocket socket) {
    if (sockets.size() % 256 == 255) {
      connections();
    }
    sockets.add(socket);
  }

  /** Whom a game server reaches at an address. */
  Machine<Node> answering(Address address) {
    return strangers.stream()
        .filter(host -> host.running() && host.address().equals(address))
        .findAny()
        .orElseGet(() -> at(address));
  }

  private Machine<Node> enlist(Machine<Node> host) {
    hosts.add(host);
    host.disk().watch(synced -> diskWatcher.accept(host, synced));
    byAddress.put(host.address(), host);
    return host;
  }

  private Node boot(Ports ports) {
    Machine<Node> host = at(ports.self().address());
    var seeds = new ArrayList<>(seeds(host.cluster()));
    clusters.keySet().stream()
        .filter(other -> !other.equals(host.cluster()))
        .limit(seedsWidely ? clusters.size() : 2)
        .flatMap(other -> seeds(other).stream().limit(seedsWidely ? 2 : 1))
        .forEach(seeds::add);
    var node = new Node(ports, settings, tags(host), seeds, loopsIfNew.applyAsInt(host));
    node.group().onChange(() -> configurations.saw(host, node.group().configuration()));
    if (comparesMaps) {
      controllers.watch(host, node);
    }
    TermWatch.watch(host, node);
    if (checksDrops) {
      drops.watch(host, node);
    }
    node.start();
    attendant.started(host);
    configurations.saw(host, node.group().configuration());
    return node;
  }

  /** How many shard loops each host gets that starts with an empty folder from now on. */
  public void giveLoops(ToIntFunction<Machine<Node>> count) {
    loopsIfNew = count;
  }

  /** From one to so many. A real host that met an older one would start again with one. */
  public int drawLoops(int most) {
    boolean mixed = hosts.stream().anyMatch(each -> !each.release().atLeast(Release.V0_5));
    return mixed || most == 1 ? 1 : 1 + world.random().nextInt(most);
  }

  private List<Address> seeds(String cluster) {
    return hosts(cluster).stream().limit(SEEDS).map(Machine::address).toList();
  }

  private Machine<Node> anyHost(String cluster) {
    return hosts(cluster).stream()
        .filter(host -> host.running() && !host.paused())
        .findFirst()
        .orElseThrow();
  }

  private boolean serves(String cluster) {
    var running = hosts(cluster).stream().filter(Machine::running).map(Machine::get).toList();
    long shards =
        (configurations.latest().getClassesCount() + 1L) * node(cluster).controller().shardCount();
    return running.stream().allMatch(node -> node.group().active())
        && running.stream()
                .flatMap(node -> node.loops().stream())
                .mapToInt(loop -> loop.shards().primaries().size())
                .sum()
            >= shards;
  }

  /** Repeats a step for as long as it is refused for a reason that passes. */
  public <T> Async<T> persist(Supplier<Async<T>> step) {
    long deadline = world.nowNanos() + PATIENCE.toNanos() * 9 / 10;
    var result = new Async<T>();
    attempt(step, deadline, result);
    return result;
  }

  private <T> void attempt(Supplier<Async<T>> step, long deadline, Async<T> result) {
    Async.attempt(step)
        .whenDone(
            result::complete,
            refusal -> {
              if (passes(refusal) && world.nowNanos() < deadline) {
                world.after(RETRY, () -> attempt(step, deadline, result));
              } else {
                result.refuse(refusal);
              }
            });
  }

  private static boolean passes(Refusal refusal) {
    return refusal.code() == ErrorCode.UNAVAILABLE
        || refusal.code() == ErrorCode.UNKNOWN
        || refusal.code() == ErrorCode.CHANGE_PENDING;
  }
}
