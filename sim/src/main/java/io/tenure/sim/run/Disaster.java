package io.tenure.sim.run;

import io.tenure.check.Call;
import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
  private String struck = "";
  private long awayUs;
  private long struckUs;

  Disaster(SimGroup group, Dice dice) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
  }

  /** Runs the world until the lost hosts are started again. */
  void strike(String cluster) {
    Machine<Node> survivor = dice.pick(group.hosts(cluster));
    List<Machine<Node>> lost =
        group.hosts(cluster).stream()
            .filter(host -> !group.tags(host).equals(group.tags(survivor)))
            .toList();
    world.count("fault_disaster");
    world.runFor(dice.millis(1_000, 10_000));
    // A host that has just come back has every write. A substitute that is being filled has not.
    if (group.hosts(cluster).size() > 3) {
      world.pollWithin(Duration.ofMinutes(3), () -> isWhole(survivor.get()));
    }
    struck = cluster;
    awayUs = world.nowNanos() / 1000;
    Runnable comeBack =
        keepAway(group.hosts(cluster).stream().filter(host -> !lost.contains(host)).toList());
    for (Machine<Node> host : lost) {
      host.powerOff();
      host.disk().wipe();
    }
    struckUs = world.nowNanos() / 1000;
    comeBack.run();
    world.runFor(dice.millis(1000, 30_000));
    world.trace().note("an operator recovers " + cluster + " at " + survivor);
    var controller = survivor.get().controller();
    Async<?> recovered =
        group.persist(
            () ->
                controller
                    .planRecovery()
                    .then(plan -> controller.recover(plan.lost(), plan.rebuild())));
    world.runUntil(Duration.ofMinutes(2), recovered::isDone);
    recovered.whenDone(
        plan -> world.count("operator_recover"),
        refusal -> {
          throw new BrokenInvariant("RECOVERY_SUCCEEDS", refusal.code() + " " + refusal.reason());
        });
    world.runFor(dice.millis(100, 10_000));
    lost.forEach(Machine::start);
  }

  /**
   * Takes out of the history each object that met a known bug: while the survivors were away, a
   * call showed a write or delete that was never acknowledged, and which the rebuild then undoes.
   */
  void leaveOutShownUnknowns() {
    List<Call> history = group.history();
    Set<String> objects =
        history.stream()
            .filter(seen -> seen.cluster().equals(struck))
            .filter(seen -> seen.endUs() > awayUs && seen.startUs() < struckUs)
            .filter(seen -> showsUnknown(seen, history))
            .map(Call::object)
            .collect(Collectors.toSet());
    objects.forEach(_ -> world.count("sim_unknown_shown_before_disaster"));
    history.removeIf(call -> objects.contains(call.object()));
  }

  private boolean showsUnknown(Call seen, List<Call> history) {
    boolean absent = seen.outcome().equals("NOT_FOUND");
    if (!absent && !seen.ok(Call.Op.ACTIVATE) && !seen.ok(Call.Op.READ)) {
      return false;
    }
    List<Call> causes =
        history.stream()
            .filter(call -> call.object().equals(seen.object()) && call.mayHaveHappened())
            .filter(
                call ->
                    absent
                        ? call.op() == Call.Op.DELETE && call.endUs() > awayUs
                        : call.op() == Call.Op.WRITE && call.state() == seen.state())
            .toList();
    return causes.stream().noneMatch(Call::ok)
        && causes.stream().anyMatch(call -> call.endUs() > awayUs);
  }

  private static boolean isWhole(Node host) {
    return host.shards().map().states().stream()
        .allMatch(
            shard -> !shard.hasNext() && shard.getSettledTerm() == shard.getOpen().getNumber());
  }

  /** Has the rack miss a while of the cluster's work, or not. Gives what ends its absence. */
  private Runnable keepAway(List<Machine<Node>> rack) {
    if (dice.oneIn(4)) {
      return () -> {};
    }
    world.count("fault_survivors_away");
    Runnable comeBack;
    // Only a voter keeps the controller's state through a restart.
    List<String> voters = rack.getFirst().get().roster().voters();
    if (dice.oneIn(2) && rack.stream().anyMatch(host -> voters.contains(host.name()))) {
      rack.forEach(Machine::powerOff);
      comeBack = () -> rack.forEach(Machine::start);
    } else {
      comeBack = group.isolate(rack)::heal;
    }
    world.runFor(dice.millis(500, 20_000));
    return comeBack;
  }
}
