package io.tenure.sim.scale;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.port.Side;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * Prints what one large cluster sends, by kind and by role, and what its control threads spend. Run
 * it with {@code bench/model}. The arguments are hosts, shards and racks, and then steps, which run
 * in order:
 *
 * <pre>
 * run=MS       runs, and prints what happened meanwhile
 * skip=MS      runs, and prints nothing
 * load=N       activations a second on each host, each with two writes and a release
 * sign=N       only their signatures
 * charge=US    what each packet costs a control thread
 * noise=MS/S   each shard loop stalls for MS about every S seconds, on top of earlier noise
 * sessions=N   opens so many more
 * wary         brings every disk near its bound
 * kill=NAME    cuts the power of a rack or a host
 * crash=NAME   kills the processes of a rack or a host, so that their ports refuse
 * slow=N       the voters' control threads take N times the CPU time that they really take
 * start        starts the dead again
 * stall=MS     stalls the leader's control thread
 * status       asks the leader for its tally
 * layout       prints the hosts' peers, replicas and primaries
 * </pre>
 */
public final class LargeCluster {
  private static final List<String> RULES = List.of("at most 1 per rack", "freedisk > 1GiB");

  private final World world = new World(Long.getLong("seed", 1));
  private final SimGroup group = new SimGroup(world, Settings.DEFAULTS);
  private final DirectLoad load = new DirectLoad(group);
  private Traffic traffic = new Traffic(world);

  public static void main(String[] args) {
    var cluster = new LargeCluster();
    cluster.form(Integer.parseInt(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    Stream.of(args).skip(3).forEach(cluster::take);
  }

  private void form(int hosts, int shards, int racks) {
    group.skipComparingMaps();
    group.addCluster("c", hosts, racks);
    group.init(shards);
    group.found(
        List.of("c"),
        List.of(
            new ClassSpec(DirectLoad.CLASS, 3, false, RULES),
            new ClassSpec("escrow", 3, false, RULES)));
    world.network().watch(flight -> traffic.count(flight));
    load.openSessions(DirectLoad.PLAYING_SESSIONS);
    world.runFor(Duration.ofSeconds(1));
  }

  private void take(String step) {
    System.out.println("## " + step);
    String value = step.substring(step.indexOf('=') + 1);
    switch (step.replaceAll("=.*", "")) {
      case "run" -> measure(ofMillis(Long.parseLong(value)));
      case "skip" -> world.runFor(ofMillis(Long.parseLong(value)));
      case "load" -> load.activate(Double.parseDouble(value));
      case "sign" -> load.sign(Double.parseDouble(value));
      case "charge" ->
          group.hosts().forEach(host -> host.chargeControl(ofNanos(1_000 * Long.parseLong(value))));
      case "noise" -> addNoise(value.split("/", 2));
      case "sessions" -> load.openSessions(Integer.parseInt(value));
      case "wary" -> group.hosts().forEach(host -> host.disk().fillUntilFree(1_110L << 20));
      case "kill" -> named(value).forEach(Machine::powerOff);
      case "crash" -> named(value).forEach(Machine::kill);
      case "slow" ->
          leader().get().roster().voters().stream()
              .flatMap(this::named)
              .forEach(host -> host.chargeComputing(Double.parseDouble(value)));
      case "start" -> group.hosts().forEach(Machine::start);
      case "stall" -> world.after(ofMillis(Long.parseLong(value)), leader().stall(Side.CONTROL));
      case "status" -> world.after(ofMillis(1), this::askForStatus);
      case "layout" -> printLayout();
      default -> throw new IllegalArgumentException(step + " is no step; see LargeCluster.java");
    }
  }

  private Stream<Machine<Node>> named(String name) {
    return group.hosts().stream()
        .filter(host -> group.tags(host).containsValue(name) || host.name().equals(name));
  }

  private Machine<Node> leader() {
    return running()
        .filter(host -> host.get().controller().leading())
        .findAny()
        .orElse(running().findFirst().orElseThrow());
  }

  private Stream<Machine<Node>> running() {
    return group.hosts().stream().filter(Machine::running);
  }

  private void askForStatus() {
    Machine<Node> leader = leader();
    leader.submit(Side.CONTROL, () -> leader.get().layout().status());
  }

  private void measure(Duration length) {
    SortedMap<String, Long> before = world.probes();
    List<String> voters = leader().get().roster().voters();
    int hosts = (int) running().count();
    Machine<Node> plain = running().skip(hosts / 2).findFirst().orElseThrow();
    traffic = new Traffic(world);
    for (Machine<Node> host : group.hosts()) {
      boolean shown = voters.contains(host.name()) || host.equals(plain);
      host.profileControl(shown ? traffic.profiler(host) : null);
    }
    load.clearFigures();
    world.runFor(length);

    double seconds = length.toNanos() / 1e9;
    load.print(seconds);
    traffic.print(seconds, hosts, load.activations());
    Machine<Node> leader = leader();
    List<Machine<Node>> others = running().filter(host -> !host.equals(leader)).toList();
    traffic.printBusiest("leader", Stream.of(leader), seconds);
    traffic.printBusiest(
        "busiest voter", others.stream().filter(host -> voters.contains(host.name())), seconds);
    traffic.printBusiest(
        "busiest relay", others.stream().filter(host -> !voters.contains(host.name())), seconds);
    traffic.printBusiest("plain host", Stream.of(plain), seconds);
    SortedMap<String, Long> events = world.probes();
    events.replaceAll((event, count) -> count - before.getOrDefault(event, 0L));
    events.values().removeIf(count -> count == 0);
    System.out.printf(
        "  events %s; grace %d ms%n", events, leader.get().controller().graceNanos() / 1_000_000);
  }

  private void printLayout() {
    var peers = new HashMap<String, Set<String>>();
    var replicas = new HashMap<String, Integer>();
    var primaries = new HashMap<String, Integer>();
    var sets = new HashSet<Set<String>>();
    var shards = leader().get().shards().map().states();
    for (ShardState shard : shards) {
      List<String> members = Terms.hosts(shard.getOpen());
      String primary = members.getFirst();
      sets.add(Set.copyOf(members));
      primaries.merge(primary, 1, Integer::sum);
      members.forEach(host -> replicas.merge(host, 1, Integer::sum));
      for (String backup : members.subList(1, members.size())) {
        peers.computeIfAbsent(backup, _ -> new HashSet<>()).add(primary);
        peers.computeIfAbsent(primary, _ -> new HashSet<>()).add(backup);
      }
    }
    System.out.printf(
        "  map %.1f MB; sets of members %d; short %d; peers %s; replicas %s; primaries %s%n",
        shards.stream().mapToLong(ShardState::getSerializedSize).sum() / 1e6,
        sets.size(),
        shards.stream().filter(shard -> shard.getCompleteCount() < 3).count(),
        spread(peers.values().stream().map(Set::size)),
        spread(replicas.values().stream()),
        spread(primaries.values().stream()));
  }

  /** The least, the median and the most. */
  private static String spread(Stream<Integer> counts) {
    List<Integer> sorted = counts.sorted().toList();
    return sorted.getFirst() + "/" + sorted.get(sorted.size() / 2) + "/" + sorted.getLast();
  }

  private void addNoise(String[] millisAndSeconds) {
    Duration stall = ofNanos((long) (Double.parseDouble(millisAndSeconds[0]) * 1e6));
    double everyNanos = Double.parseDouble(millisAndSeconds[1]) * 1e9;
    group.hosts().forEach(host -> stallLater(host, stall, everyNanos));
  }

  private void stallLater(Machine<Node> host, Duration stall, double everyNanos) {
    world.after(
        ofNanos((long) (world.random().nextExponential() * everyNanos)),
        () -> {
          if (host.running()) {
            world.after(stall, host.stall(Side.SHARDS));
          }
          stallLater(host, stall, everyNanos);
        });
  }
}
