package io.tenure.sim.run;

import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.VoteCommand;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.List;

/**
 * A founding that fails half way, and leaves clusters pledged to a group that never comes to be.
 */
final class FalseStart {
  private FalseStart() {}

  /** Runs the world until it is refused, and then until about when the pledges lapse, or less. */
  static void make(SimGroup group, Dice dice) {
    World world = group.world();
    List<String> all = group.clusters();
    String deaf = all.getLast();
    world.count("operator_false_start");
    SimNetwork.Fault loss =
        world
            .network()
            .drop(
                flight ->
                    flight.body() instanceof VoteCommand && flight.to().cluster().equals(deaf));
    Async<?> founding =
        group.inject(
            dice.pick(group.hosts(all.getFirst())), new ConfigChange.Inject(all, false, null));
    world.runUntil(founding::isDone);
    loss.heal();
    world.runFor(dice.millis(5000, 25_000));
  }
}
