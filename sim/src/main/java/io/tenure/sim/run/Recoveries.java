package io.tenure.sim.run;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A run in which clusters lose disks in every way that the manual has a runbook for. Between any
 * two steps of its {@link Mishaps} the configuration may change, and objects move. See
 * journal/disasters-in-seeds.md.
 */
final class Recoveries {
  private static final Duration BRIEFLY = Duration.ofSeconds(3);

  /** For all the runbooks together. */
  private static final Duration MENDING = Duration.ofMinutes(4);

  /** Longer than a cluster's standing, by when the last loss has shown what it needs. */
  private static final Duration QUIET = Duration.ofSeconds(30);

  /** An object whose shard was given up is {@code LOST} within about 80 s. */
  private static final Duration OUTWAITING = Duration.ofSeconds(85);

  private final Workload load;
  private final Plan plan;
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Theatre theatre;
  private final Travellers travellers;
  private final List<SimNetwork.Fault> hindrances = new ArrayList<>();
  private int classChanges;

  Recoveries(Workload load, Plan plan) {
    this.load = load;
    this.plan = plan;
    group = load.group();
    world = group.world();
    dice = load.dice();
    theatre = Theatre.of(load, plan.settings());
    travellers = theatre.travellers();
  }

  void play() {
    group.dismissAttendant();
    plan.joined().forEach(cluster -> travellers.send(plan.names(), cluster));
    travellers.rest();
    Region last = theatre.newcomer();
    var steps = new ArrayDeque<>(Mishaps.draw(theatre));
    while (!steps.isEmpty()) {
      Mishaps.Step step = steps.remove();
      lead(last, step.region());
      moveFugitives(step, steps);
      step.act().run();
      last = step.region();
    }
    hindrances.forEach(SimNetwork.Fault::heal);
    theatre.regions().forEach(Region::endAbsence);
    // A stall must not hide a second owner, which shows only once the dark clusters are back.
    Optional<BrokenInvariant> stall = stallBesideStrandedClusters();

    theatre.story().tell("recoveries_healed", "every outage ends");
    theatre.regions().forEach(Region::endOutage);
    travellers.send(plan.names(), dice.pick(theatre.joined()).name());
    if (!mend()) {
      SeatWatch.check(group);
      throw new BrokenInvariant("RECOVERY_SUCCEEDS", "clusters still wait: " + waiting());
    }
    travellers.stop();
    world.runFor(OUTWAITING.minus(QUIET));
    new Audit(group, load).run();
    if (stall.isPresent()) {
      throw stall.get();
    }
  }

  /** Holds the clients' calls against the promises, and against what was really destroyed. */
  void check() {
    group.check(theatre.ledger());
    theatre.ledger().check();
  }

  String story() {
    return theatre.story().toString();
  }

  /** What comes before a step. Objects enter and leave its cluster, up to the moment of a fault. */
  private void lead(Region last, Region next) {
    for (int count = dice.pick(List.of(0, 0, 0, 1, 1, 2)); count > 0; count--) {
      changeConfiguration();
    }
    if (dice.oneIn(6)) {
      hinder(next);
    }
    travellers.send(dice.between(0, 4), dice.pick(theatre.joined()).name());
    travellers.sendOn(dice.between(0, 6), last.name(), next.name());
    for (Region other : theatre.joined()) {
      int most = other.equals(theatre.newcomer()) ? 10 : 4;
      travellers.sendOn(dice.between(0, most), next.name(), other.name());
    }
    world.runFor(dice.oneIn(12) ? QUIET : dice.millis(300, 6000));
  }

  /**
   * They go from each victim to the next, or else to the cluster that is likeliest to be cut off.
   */
  private void moveFugitives(Mishaps.Step step, Collection<Mishaps.Step> later) {
    String here = step.region().name();
    if (step.kind() == Mishaps.Kind.FREEZES) {
      travellers.lure(here);
    } else if (step.kind() == Mishaps.Kind.DESTROYS) {
      Region next =
          later.stream()
              .filter(
                  each ->
                      each.kind() == Mishaps.Kind.DESTROYS || each.kind() == Mishaps.Kind.DARKENS)
              .map(Mishaps.Step::region)
              .filter(region -> !region.equals(step.region()))
              .findFirst()
              .orElse(theatre.newcomer());
      travellers.evacuate(here, () -> (dice.oneIn(4) ? theatre.newcomer() : next).name());
    } else {
      return;
    }
    world.runFor(Duration.ofSeconds(1));
  }

  private void changeConfiguration() {
    List<Region> joined = theatre.joined();
    // After a retirement, nothing else is accepted until the cluster's standing has ended.
    Duration patience = dice.oneIn(2) ? QUIET : BRIEFLY;
    if (dice.oneIn(8) && theatre.addASpare(patience)) {
      return;
    }
    if (theatre.lit().size() > 3 && dice.oneIn(5)) {
      Region leaving = dice.pick(joined);
      var retire = new ConfigChange.Retire(List.of(leaving.name()), true, theatre.anyHeir(leaving));
      theatre.change("retire " + leaving, retire, patience);
    } else {
      var unused = new ClassSpec("guild", 3, false, List.of("prefer host != x" + ++classChanges));
      theatre.change("apply", new ConfigChange.ApplyClasses(List.of(unused)), patience);
    }
  }

  /** Leaves lists unfinished, or arrivals that no standby has heard of. */
  private void hinder(Region region) {
    SimNetwork network = world.network();
    boolean copies = dice.oneIn(2);
    theatre.story().tell("fault_hindrance", copies ? region + " sends no copies" : "slow handover");
    SimNetwork.Fault fault =
        copies
            ? Aftershocks.dropCopiesFrom(network, region.name())
            : Faults.slowHandover(network, dice.between(0, plan.classes().size()));
    hindrances.add(fault);
    world.after(copies ? dice.millis(1000, 10_000) : dice.millis(20_000, 200_000), fault::heal);
  }

  /** Follows the runbooks until no cluster has needed anything for a while. */
  private boolean mend() {
    long endNanos = world.nowNanos() + MENDING.toNanos();
    for (long quietSince = world.nowNanos(); world.nowNanos() - quietSince < QUIET.toNanos(); ) {
      List<Region> waiting = waiting();
      if (!waiting.isEmpty()) {
        if (world.nowNanos() > endNanos) {
          return false;
        }
        waiting.forEach(theatre.runbook()::attend);
        quietSince = world.nowNanos();
      }
      world.runFor(BRIEFLY);
    }
    return true;
  }

  private List<Region> waiting() {
    Runbook runbook = theatre.runbook();
    return theatre.regions().stream()
        .filter(region -> runbook.isSettling(region) || runbook.isNeeded(region))
        .toList();
  }

  /**
   * While only retired clusters are dark, the runbooks must end. Then a cluster that has lost
   * nothing must grant what it has, and every joined one must make new objects.
   */
  private Optional<BrokenInvariant> stallBesideStrandedClusters() {
    List<Region> joined = theatre.joined();
    long struck = joined.stream().filter(each -> theatre.ledger().wasStruck(each.name())).count();
    // Rebuilt clusters that too few others can tell what they forgot must hear the retired ones.
    if (joined.stream().anyMatch(Region::isDark)
        || theatre.regions().stream().noneMatch(Region::isDark)
        || (struck > 1 && 2 * struck >= joined.size())) {
      return Optional.empty();
    }
    if (!mend()) {
      return Optional.of(new BrokenInvariant("SERVES_BESIDE_STRANDED", waiting() + " still wait"));
    }
    world.count("progress_demanded");
    travellers.rest();
    var calls = new ArrayList<Async<?>>();
    for (Region region : theatre.joined()) {
      calls.add(travellers.mint(region.name()));
      if (!theatre.ledger().wasStruck(region.name())) {
        travellers
            .restingIn(region.name())
            .forEach(each -> calls.add(travellers.visit(region.name(), each)));
      }
    }
    world.runUntil(() -> calls.stream().allMatch(Async::isDone));
    return calls.stream()
        .flatMap(call -> Optional.ofNullable(call.refusal()).stream())
        .findFirst()
        .map(no -> new BrokenInvariant("SERVES_BESIDE_STRANDED", no.code() + " " + no.reason()));
  }
}
