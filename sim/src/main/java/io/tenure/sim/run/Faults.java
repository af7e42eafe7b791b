package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.port.Side;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Memory;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimDisk;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Breaks machines, disks and the network at random, and mends each fault after a while. In each
 * cluster only one host's disk ever forgets, which is the most that a shard promises to survive.
 */
final class Faults {
  private final SimGroup group;
  private final World world;
  private final SimNetwork network;
  private final Dice dice;
  private final Plan plan;
  private final Operators operators;
  private final Ambush ambush;
  private final List<Trouble> kinds;
  private final Map<String, Machine<Node>> forgetful = new HashMap<>();
  private final List<Runnable> cures = new ArrayList<>();
  private @Nullable Stranger stranger;
  private @Nullable Machine<Node> lastStruck;
  private boolean inOutage;
  private boolean healed;

  Faults(SimGroup group, Dice dice, Plan plan, Operators operators) {
    this.operators = operators;
    ambush = new Ambush(group, dice, plan.exposed());
    this.group = group;
    this.dice = dice;
    this.plan = plan;
    world = group.world();
    network = world.network();
    kinds =
        plan.troubles().stream()
            .filter(
                kind -> kind.isFault() && kind != Trouble.GAME_SERVERS && kind != Trouble.DISASTER)
            .toList();
    plan.exposed().forEach(cluster -> forgetful.put(cluster, dice.pick(group.hosts(cluster))));
    group.hosts().forEach(host -> host.disk().garbleTornPages());
  }

  void start() {
    if (plan.allows(Trouble.STRANGER)) {
      stranger = new Stranger(group, dice, plan);
    }
    if (plan.allows(Trouble.SLOW_HANDOVER)) {
      slowHandover(network, dice.between(0, plan.classes().size()));
    }
    scheduleNext();
  }

  /** In all tables but one, names are handed over only on demand, so unfinished lists pile up. */
  static SimNetwork.Fault slowHandover(SimNetwork network, int spared) {
    return network.drop(
        flight ->
            flight.body() instanceof ClusterRequest request
                && request.hasAdopt()
                && request.getTable() != spared);
  }

  private void scheduleNext() {
    if (!kinds.isEmpty()) {
      world.after(dice.millis(plan.faultGapMs() / 30.0, plan.faultGapMs()), this::next);
    }
  }

  void heal() {
    healed = true;
    cures.forEach(Runnable::run);
    cures.clear();
    network.heal();
    group.clusters().forEach(cluster -> group.hosts(cluster).forEach(Machine::start));
  }

  private void next() {
    if (!healed) {
      if (dice.oneIn(2)) {
        ambush.lay(this::strike);
      } else {
        strike(victim(dice.pick(plan.exposed())));
      }
      scheduleNext();
    }
  }

  private void strike(Machine<Node> host) {
    if (healed) {
      return;
    }
    lastStruck = host;
    Trouble kind = dice.pick(kinds);
    world.count("fault_" + kind.name().toLowerCase(Locale.ROOT));
    Runnable cure = inflict(kind, host.cluster(), host);
    cures.add(cure);
    world.after(
        duration(kind),
        () -> {
          if (cures.remove(cure)) {
            cure.run();
          }
        });
  }

  /** Some faults end within a round trip, and some outlast every lease. */
  private Duration duration(Trouble kind) {
    if (kind == Trouble.OUTAGE) {
      return dice.millis(plan.allows(Trouble.ABANDON) ? 30_000 : 8000, 80_000);
    }
    return dice.oneIn(kind == Trouble.STRAGGLERS ? 2 : 4)
        ? dice.millis(8000, 80_000)
        : dice.millis(5, 8000);
  }

  private Runnable inflict(Trouble kind, String cluster, Machine<Node> host) {
    SimDisk disk = host.disk();
    return switch (kind) {
      case KILL -> {
        host.kill();
        yield host::start;
      }
      case STOP -> terminate(host);
      case POWER_LOSS ->
          powerOff(group.hosts(cluster).stream().filter(other -> sameRack(host, other)).toList());
      case CLUSTER_POWER_LOSS -> powerOff(group.hosts(cluster));
      case PAUSE -> pause(host);
      case LOSS -> spoil("loss", network::loss, dice.pick(List.of(0.01, 0.05, 0.2)));
      case DUPLICATION -> spoil("duplication", network::duplication, 0.1);
      case REORDERING -> spoil("reordering", network::reordering, dice.pick(List.of(0.02, 0.3)));
      case TYPE_LOSS -> loseAll(ambush.anyType(), cluster);
      case STRAGGLERS -> straggle(ambush.anyType(), cluster);
      case OUTAGE -> outage(anHeirOr(cluster));
      case HOST_CUT ->
          (dice.oneIn(2)
                  ? group.isolate(List.of(host))
                  : network.cut(List.of(host), List.of(victim(cluster))))
              ::heal;
      case ONE_WAY_CUT -> cutOneWay(dice.oneIn(2) ? List.of(host) : group.site(cluster))::heal;
      case CLUSTER_CUT -> cutCluster(cluster)::heal;
      case SLOW_DISK -> {
        Duration latency = dice.millis(5, 2000);
        world.trace().note("the disk of " + host + " takes " + latency.toMillis() + " ms");
        disk.latency(latency);
        yield () -> disk.latency(plan.diskLatency());
      }
      case SICK_HOST -> sicken(host);
      case LOW_DISK -> fill(host, 900 << 10);
      case LOW_MEMORY -> fillMemory(host);
      case FULL_DISK -> fillUp(dice.oneIn(3) ? group.hosts(cluster) : List.of(host));
      case CORRUPTION, WIPE, ROLL_BACK, CLONE ->
          forget(kind, forgetful.getOrDefault(cluster, host));
      case ADDRESS_SWAP -> swapAddresses(host, victim(cluster));
      case STRANGER -> Objects.requireNonNull(stranger).displace(host);
      case CLOCKS -> {
        host.stepWallClock(Duration.ofHours(dice.between(-9000, 9000)));
        yield () -> {};
      }
      case DISASTER,
          GAME_SERVERS,
          MEMBERSHIP,
          CLASS_CHANGES,
          MAINTENANCE,
          ABANDON,
          REBUILD,
          BACKUPS,
          LOST_SHARDS,
          TRANSFERS,
          HISTORY,
          LOOPS,
          CELLS,
          RECOVERIES,
          SLOW_HANDOVER ->
          throw new IllegalArgumentException(kind + " is brought about elsewhere");
    };
  }

  /** Makes its memory tight, full or overdrawn, until the cure or a restart. */
  private Runnable fillMemory(Machine<Node> host) {
    if (!host.running()) {
      return () -> {};
    }
    Memory memory = host.get().work().memory();
    long[] ballast = {memory.keepableBytes() / 100 * dice.pick(List.of(95, 105, 140))};
    world.trace().note("the memory of " + host + " fills");
    world.count("sim_memory_filled");
    host.get().loops().forEach(loop -> loop.work().memory().keep(() -> ballast[0]));
    return () -> ballast[0] = 0;
  }

  /** The whole process, or one of its threads while the other runs on. */
  private Runnable pause(Machine<Node> host) {
    if (host.running() && dice.oneIn(2)) {
      world.count("sim_thread_stalled");
      return host.stall(dice.pick(List.of(Side.values())));
    }
    host.pause();
    return host::resume;
  }

  /** As by SIGTERM. If the fault ends first, the handover is cut short by a kill. */
  private Runnable terminate(Machine<Node> host) {
    world.trace().note(host + " is told to stop");
    host.submit(
        () -> host.get().shards().handOver().always(() -> world.after(Duration.ZERO, host::kill)));
    return host::restart;
  }

  /** Slow enough to hold its shards up, and mostly too quick to be taken for dead. */
  private Runnable sicken(Machine<Node> host) {
    return switch (dice.between(1, 4)) {
      case 1 -> {
        host.sendLate(dice.millis(5, 400));
        yield () -> host.sendLate(Duration.ZERO);
      }
      case 2 -> host.stutter(dice.millis(50, 600), Duration.ofSeconds(1));
      case 3 -> host.stutter(Duration.ofMillis(45), Duration.ofMillis(50));
      default -> {
        host.spaceWork(Duration.ofMillis(3));
        Runnable cure = host.stutter(Duration.ofMillis(5), Duration.ofMillis(10));
        yield () -> {
          host.spaceWork(Duration.ZERO);
          cure.run();
        };
      }
    };
  }

  private Runnable forget(Trouble kind, Machine<Node> host) {
    SimDisk disk = host.disk();
    world.trace().note(kind + " of the disk of " + host);
    return switch (kind) {
      case CLONE -> group.cloneOf(host).start()::kill;
      case CORRUPTION -> {
        if (!disk.corruptible().isEmpty()) {
          disk.corrupt(dice.pick(disk.corruptible()));
        }
        yield dice.oneIn(2) ? host::restart : () -> {};
      }
      case WIPE -> {
        host.kill();
        disk.wipe();
        yield host::start;
      }
      default -> {
        SimDisk.Snapshot backup = disk.snapshot();
        yield () -> rollBack(host, backup);
      }
    };
  }

  /** An old disk is most dangerous when no running process remembers better. */
  private void rollBack(Machine<Node> host, SimDisk.Snapshot backup) {
    world.trace().note("the disk of " + host + " is rolled back");
    Runnable others = dice.oneIn(2) ? powerOff(group.hosts(host.cluster())) : () -> {};
    host.kill();
    host.disk().restore(backup);
    host.start();
    others.run();
  }

  /** The controller's leader is the most interesting host to lose. */
  private Machine<Node> victim(String cluster) {
    List<Machine<Node>> hosts = group.hosts(cluster);
    Machine<Node> any =
        plan.allows(Trouble.CELLS) && lastStruck != null && hosts.contains(lastStruck)
            ? dice.pick(LargeSite.around(group, lastStruck))
            : dice.pick(hosts);
    return dice.oneIn(3)
        ? hosts.stream()
            .filter(host -> host.running() && host.get().controller().leading())
            .findFirst()
            .orElse(any)
        : any;
  }

  private boolean sameRack(Machine<Node> host, Machine<Node> other) {
    return group.tags(host).equals(group.tags(other));
  }

  /** Some machines take longer to boot than others. */
  private Runnable powerOff(List<Machine<Node>> chosen) {
    var hosts = List.copyOf(chosen);
    hosts.forEach(Machine::powerOff);
    return () ->
        hosts.forEach(
            host ->
                world.after(
                    dice.oneIn(3) ? dice.millis(100, 8000) : Duration.ZERO, () -> boot(host)));
  }

  /** Healing has started every host, and a disaster may have destroyed this one since. */
  private void boot(Machine<Node> host) {
    if (!healed) {
      host.start();
    }
  }

  private Runnable spoil(String name, DoubleConsumer setting, double probability) {
    world.trace().note(name + " " + probability);
    setting.accept(probability);
    return () -> {
      world.trace().note(name + " ends");
      setting.accept(0);
    };
  }

  private Runnable swapAddresses(Machine<Node> host, Machine<Node> other) {
    world.trace().note(host + " and " + other + " swap addresses");
    group.swapAddresses(host, other);
    return () -> List.of(host, other).forEach(Machine::start);
  }

  /** Some of the messages of one type, and a few of the rest, arrive only when the fault ends. */
  private Runnable straggle(Object type, String cluster) {
    world.trace().note(cluster + " gets some messages late, most of all " + type);
    return network.hold(
            flight ->
                flight.to().cluster().equals(cluster)
                    && dice.oneIn(Ambush.typeOf(flight).equals(type) ? 2 : 100))
        ::heal;
  }

  /** An heir that goes dark in its turn makes the longest chains of lists. */
  private String anHeirOr(String cluster) {
    Configuration latest = group.configurations().latest();
    List<String> heirs =
        latest.getSeatsList().stream()
            .filter(seat -> seat.getRemovedVersion() != 0)
            .map(seat -> latest.getSeats(seat.getHeir() - 1))
            .filter(heir -> heir.getRemovedVersion() == 0)
            .map(Seat::getCluster)
            .filter(plan.exposed()::contains)
            .toList();
    return heirs.isEmpty() || dice.oneIn(3) ? cluster : dice.pick(heirs);
  }

  private Runnable loseAll(Object type, String cluster) {
    world.trace().note(cluster + " loses every " + type);
    SimNetwork.Fault fault =
        network.drop(
            flight -> Ambush.typeOf(flight).equals(type) && flight.to().cluster().equals(cluster));
    return () -> {
      world.trace().note(cluster + " gets " + type + " again");
      fault.heal();
    };
  }

  /** One at a time, as the others could not retire two of three. */
  private Runnable outage(String cluster) {
    if (inOutage) {
      return () -> {};
    }
    inOutage = true;
    Runnable cure =
        dice.oneIn(3) ? powerOff(group.hosts(cluster)) : group.isolate(group.site(cluster))::heal;
    operators.respondToOutage(cluster);
    return () -> {
      inOutage = false;
      cure.run();
    };
  }

  /** What fills one disk, such as a log that runs away, may fill a whole cluster's. */
  private Runnable fillUp(List<Machine<Node>> hosts) {
    if (dice.oneIn(3)) {
      hosts.forEach(host -> host.disk().stopProcessWhenFull());
    }
    List<Runnable> each = hosts.stream().map(host -> fill(host, 0)).toList();
    return () -> each.forEach(Runnable::run);
  }

  private Runnable fill(Machine<Node> host, long freeBytes) {
    world.trace().note("the disk of " + host + " has " + freeBytes + " bytes free");
    host.disk().fillUntilFree(freeBytes);
    return () -> {
      world.trace().note("the disk of " + host + " has room again");
      host.disk().unfill();
      host.start();
    };
  }

  private SimNetwork.Fault cutOneWay(List<? extends Machine<?>> side) {
    var rest = group.machines().stream().filter(other -> !side.contains(other)).toList();
    return dice.oneIn(2) ? network.cutOneWay(side, rest) : network.cutOneWay(rest, side);
  }

  private SimNetwork.Fault cutCluster(String cluster) {
    String other = dice.pick(plan.exposed());
    return other.equals(cluster) || dice.oneIn(2)
        ? group.isolate(dice.oneIn(3) ? group.site(cluster, other) : group.site(cluster))
        : network.cut(group.site(cluster), group.site(other));
  }
}
