package io.tenure.sim.run;

import static io.tenure.core.controller.RecoveryOption.SWITCHED_OFF;
import static io.tenure.core.controller.RecoveryOption.UNCHANGED;

import io.tenure.core.Node;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.RebuildMachine;
import io.tenure.core.controller.RecoveryOption;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Outage;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.ShardBatch;
import io.tenure.core.wire.ShardBatchAck;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardRun;
import io.tenure.core.wire.ShardState;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Two of a cluster's three racks are destroyed, often after working on without the third. An
 * operator recovers the cluster from the third, and then brings the lost hosts back with empty
 * disks.
 */
final class Disaster {
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private final Aftershocks aftershocks;

  /** Whether the surviving rack was with the others to the end. */
  private boolean stayed;

  /** Whether the surviving rack had a fault of its own as it left, and a host to stand in. */
  private boolean mayBeReplacing;

  Disaster(SimGroup group, Dice dice, Plan plan, Operators operators) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
    aftershocks = new Aftershocks(group, dice, plan, operators);
  }

  /**
   * Runs the world until the operator has done all that is allowed.
   *
   * @param heal ends the other faults, which in half of the runs go on up to the moment of the
   *     disaster. An operator would not declare a host lost for one that passes
   */
  void strike(String cluster, Runnable heal) {
    destroyAndRecover(cluster, heal);
    world.runFor(aftershocks.left());
  }

  /**
   * Once no other operator acts: objects may be held back, since a rebuilt cluster may have sent
   * them to one that was abandoned. {@code status} says where to give the word.
   */
  void releaseWhatIsHeldBack() {
    if (!plan.allows(Trouble.ABANDON)) {
      return;
    }
    world.runFor(Duration.ofSeconds(15));
    String joined = ConfigurationWatch.joined(group.configurations().latest()).getFirst();
    GroupStatus status =
        world.await(group.persist(() -> group.node(joined).group().operator().status()));
    for (GroupStatus.Cluster each : status.clusters()) {
      if (each.notes().stream().anyMatch(note -> note.contains("--keep-older"))) {
        String cluster = each.name();
        world.count("operator_keep_older_after_abandonment");
        long id = group.node(cluster).controller().clusterId();
        insist(() -> group.change(cluster, new ConfigChange.KeepOlder(cluster, id)));
      }
    }
  }

  private void destroyAndRecover(String cluster, Runnable heal) {
    boolean calm = dice.oneIn(2);
    if (calm) {
      heal.run();
    }
    Machine<Node> survivor = dice.pick(group.hosts(cluster));
    List<Machine<Node>> lost =
        group.hosts(cluster).stream()
            .filter(host -> !group.tags(host).equals(group.tags(survivor)))
            .toList();
    world.count("fault_disaster");
    world.runFor(dice.millis(1_000, 10_000));
    aftershocks.begin(cluster);
    Set<Integer> changingTerms = tablesWithATermToOpen(cluster);
    Runnable comeBack =
        keepAway(group.hosts(cluster).stream().filter(host -> !lost.contains(host)).toList());
    heal.run();
    aftershocks.resume();
    for (Machine<Node> host : lost) {
      host.powerOff();
      host.disk().wipe();
    }
    long lastVersion = group.configurations().latest().getVersion();
    group.configurations().forgetWhatOnlyTheyHad(lost);
    // No operator changes hosts, tags or classes in a run that has a disaster.
    boolean neverFindsOut = aftershocks.areAllowed() && dice.oneIn(2);
    boolean unchanged =
        group.configurations().latest().getVersion() == lastVersion && !neverFindsOut;
    boolean knowsThatYet = unchanged && !dice.oneIn(4);
    RecoveryOption[] words =
        knowsThatYet
            ? new RecoveryOption[] {SWITCHED_OFF, UNCHANGED}
            : new RecoveryOption[] {SWITCHED_OFF};
    comeBack.run();
    world.runFor(dice.millis(1000, 30_000));
    world.trace().note("an operator recovers " + cluster + " at " + survivor);
    var controller = survivor.get().controller();
    Set<Integer> unsure = unsureTables(controller.rebuild());
    Async<?> recovered =
        group.persist(
            () ->
                controller
                    .planRecovery()
                    .then(plan -> controller.recover(plan.lost(), plan.rebuild(), words)));
    world.runUntil(Duration.ofMinutes(2), recovered::isDone);
    recovered.whenDone(
        plan -> world.count("operator_recover"),
        refusal -> {
          throw new BrokenInvariant("RECOVERY_SUCCEEDS", refusal.code() + " " + refusal.reason());
        });
    world.runFor(dice.millis(100, 10_000));
    if (dice.oneIn(3)) {
      world.count("fault_replacements_late");
      world.runFor(dice.millis(25_000, 60_000));
    }
    lost.forEach(Machine::start);
    boolean alone = stayed && unchanged && !plan.disturbsHosts();
    if (!(alone && knowsThatYet)) {
      world.pollWithin(
          aftershocks.left().plusMinutes(1), () -> survivor.get().aftermath().problem() == null);
    }
    if (unchanged && !knowsThatYet && isInDoubt()) {
      world.count("operator_unchanged_late");
      insist(
          () ->
              world.await(
                  group.persist(() -> survivor.get().aftermath().questions().unchanged("test"))));
    }
    if (alone) {
      // Nothing can be in doubt, and full service is due as after any other fault.
      world.count("fault_disaster_alone");
      return;
    }
    // Amid faults the rack may have missed news of a term.
    // And a power cut may have torn both a write and its mark on a survivor's disk.
    // Or other clusters may have heard of a term that opened just after the rack had left.
    boolean explained =
        doubtedTables().stream()
            .allMatch(table -> unsure.contains(table) || changingTerms.contains(table));
    boolean amidFaults = !calm && plan.disturbsHosts();
    if ((!unchanged || amidFaults || mayBeReplacing || explained) && isInDoubt()) {
      world.count("operator_keep_older");
      var keep = new ConfigChange.KeepOlder(cluster, controller.clusterId());
      insist(() -> world.await(group.persist(() -> group.inject(survivor, keep))));
      requireNothingLost(survivor);
    }
  }

  private Set<Integer> tablesWithATermToOpen(String cluster) {
    return group.hosts(cluster).stream()
        .filter(Machine::running)
        .flatMap(host -> host.get().shards().map().states().stream())
        .filter(ShardState::hasNext)
        .map(state -> state.getPlacement().getTable())
        .collect(Collectors.toSet());
  }

  /**
   * Fills with the tables of which the survivors say, as the rebuild begins, that they are unsure.
   */
  private static Set<Integer> unsureTables(RebuildMachine rebuild) {
    var tables = new HashSet<Integer>();
    rebuild.onChange(
        () -> {
          PendingRebuild pending = rebuild.pending();
          if (pending != null) {
            tables.addAll(pending.getUnsureTablesList());
          }
        });
    return tables;
  }

  /** A colleague's change may come first, and an outage may hold this one up while it lasts. */
  private void insist(Runnable change) {
    while (true) {
      boolean amidAftershocks = aftershocks.left().isPositive();
      try {
        change.run();
        return;
      } catch (Refusal refusal) {
        if (refusal.code() != ErrorCode.CONFLICT) {
          if (!amidAftershocks) {
            throw refusal;
          }
          world.runFor(Duration.ofSeconds(5));
        }
      }
    }
  }

  private boolean isInDoubt() {
    return !doubtedTables().isEmpty();
  }

  private List<Integer> doubtedTables() {
    return group.configurations().latest().getRebuildsList().stream()
        .flatMap(rebuild -> rebuild.getOlderTablesList().stream())
        .toList();
  }

  /** The rack has every write, so nothing is lost once the older copies have been kept. */
  private void requireNothingLost(Machine<Node> survivor) {
    world.runFor(Duration.ofSeconds(10));
    for (Outage outage : survivor.get().shards().unavailable()) {
      if (outage.lost()) {
        throw new BrokenInvariant("ONE_RACK_HAS_EVERY_WRITE", outage.toString());
      }
    }
    // Standbys are read only once the standing of the cluster's last seat has been outwaited.
    world.runFor(Duration.ofSeconds(15));
  }

  /** For its last moments the rack logs writes, deletes and departures that no other gets. */
  private void leaveEntriesUnsent(List<Machine<Node>> rack) {
    world.count("fault_survivors_unheard");
    mayBeReplacing = rack.size() > 1;
    SimNetwork.Fault unsent =
        world
            .network()
            .drop(flight -> flight.body() instanceof ShardBatch && rack.contains(flight.from()));
    world.runFor(dice.millis(100, 1_500));
    // Once the rack is away.
    world.after(Duration.ofMillis(1), unsent::heal);
  }

  /**
   * A primary hangs once it has committed a grant or release, before it has said so. The disaster
   * comes as a rack-mate joins in its place. Gives what wakes the primary.
   */
  private Runnable hangUntilASubstituteJoins(Machine<Node> primary, List<Machine<Node>> rack) {
    world.count("fault_survivor_hangs");
    mayBeReplacing = true;
    await(1, flight -> flight.from().equals(primary) && hasRun(flight, Disaster::hasAHead));
    await(2, flight -> flight.to().equals(primary) && flight.body() instanceof ShardBatchAck);
    world.runFor(dice.millis(1, 3));
    primary.pause();
    await(1, flight -> rack.contains(flight.to()) && hasRun(flight, ShardRun::hasStart));
    SimNetwork.Fault unopened =
        world
            .network()
            .drop(flight -> flight.body() instanceof ShardBatchAck && rack.contains(flight.from()));
    world.runFor(dice.millis(1, 100));
    return () -> {
      unopened.heal();
      primary.resume();
    };
  }

  /** Runs until so many such messages have been sent, if that is soon. */
  private void await(int count, Predicate<SimNetwork.Flight> wanted) {
    var seen = new AtomicInteger();
    world
        .network()
        .watch(flight -> seen.addAndGet(seen.get() < count && wanted.test(flight) ? 1 : 0));
    world.runWithin(Duration.ofSeconds(10), () -> seen.get() >= count);
  }

  private static boolean hasRun(SimNetwork.Flight flight, Predicate<ShardRun> wanted) {
    return flight.body() instanceof ShardBatch batch
        && batch.getRunsList().stream().anyMatch(wanted);
  }

  private static boolean hasAHead(ShardRun run) {
    return run.getEntriesList().stream().anyMatch(entry -> entry.getKind() == ShardEntry.Kind.HEAD);
  }

  /** Has the rack miss a while of the cluster's work, or not. Gives what ends its absence. */
  private Runnable keepAway(List<Machine<Node>> rack) {
    if (rack.size() > 1 && dice.oneIn(3)) {
      return hangUntilASubstituteJoins(dice.pick(rack), rack);
    }
    if (dice.oneIn(4)) {
      stayed = true;
      return () -> {};
    }
    world.count("fault_survivors_away");
    boolean unheard = dice.oneIn(2);
    if (unheard) {
      leaveEntriesUnsent(rack);
    }
    Runnable comeBack;
    // Only a voter keeps the controller's state through a restart.
    List<String> voters =
        rack.stream()
            .filter(Machine::running)
            .findFirst()
            .map(host -> host.get().roster().voters())
            .orElse(List.of());
    if (dice.oneIn(2) && rack.stream().anyMatch(host -> voters.contains(host.name()))) {
      rack.forEach(Machine::powerOff);
      comeBack = () -> rack.forEach(Machine::start);
    } else {
      comeBack = group.isolate(rack)::heal;
    }
    // Owners must have given their calls up before others are shown what came of them.
    world.runFor(unheard ? dice.millis(30_000, 70_000) : dice.millis(500, 20_000));
    return comeBack;
  }
}
