package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;

/**
 * Two of a cluster's three racks are destroyed. An operator recovers the cluster from the third,
 * and then brings the lost hosts back with empty disks.
 */
final class Disaster {
  private final SimGroup group;
  private final World world;
  private final Dice dice;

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
    for (Machine<Node> host : lost) {
      host.powerOff();
      host.disk().wipe();
    }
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
}
