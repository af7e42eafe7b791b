package io.tenure.sim.run;

import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The outage and the slow handover that go on through a {@link Disaster} and its recovery. The dark
 * cluster returns first, so that its lists are still unfinished.
 */
final class Aftershocks {
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private final Operators operators;
  private final List<Lasting> lasting = new ArrayList<>();
  private long endNanos;

  /** A fault of the network, which can be brought back after all were healed. */
  private static final class Lasting {
    private final Supplier<SimNetwork.Fault> inflict;
    private SimNetwork.Fault fault;

    Lasting(Supplier<SimNetwork.Fault> inflict) {
      this.inflict = inflict;
      fault = inflict.get();
    }
  }

  Aftershocks(SimGroup group, Dice dice, Plan plan, Operators operators) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
    this.operators = operators;
  }

  boolean areAllowed() {
    return plan.allows(Trouble.OUTAGE) || plan.allows(Trouble.SLOW_HANDOVER);
  }

  /** Shortly before the disaster, or while its survivors are away. */
  void begin(String struck) {
    if (!areAllowed()) {
      return;
    }
    Duration outage = dice.millis(40_000, 200_000);
    List<String> joined = ConfigurationWatch.joined(group.configurations().latest());
    List<String> others =
        joined.stream()
            .filter(each -> !each.equals(struck) && plan.exposed().contains(each))
            .toList();
    if (plan.allows(Trouble.OUTAGE) && !others.isEmpty()) {
      String dark = dice.pick(others);
      world.count("fault_outage_beside_disaster");
      // For its last moments it takes objects in, and no standby hears of that.
      Duration start = dice.millis(1, 8_000);
      Duration uncopied = dice.millis(500, 6_000);
      impose(start, uncopied, () -> dropCopiesFrom(world.network(), dark));
      impose(start.plus(uncopied), outage, () -> group.isolate(group.site(dark)));
      world.after(start.plus(uncopied), () -> operators.respondToOutage(dark));
    }
    if (plan.allows(Trouble.SLOW_HANDOVER)) {
      int spared = dice.between(0, plan.classes().size());
      impose(
          Duration.ZERO,
          outage.plus(dice.millis(15_000, 45_000)),
          () -> Faults.slowHandover(world.network(), spared));
    }
  }

  /** After the other faults have been healed. */
  void resume() {
    for (Lasting each : lasting) {
      each.fault.heal();
      each.fault = each.inflict.get();
    }
  }

  /** Until all have ended. */
  Duration left() {
    return Duration.ofNanos(Math.max(0, endNanos - world.nowNanos()));
  }

  static SimNetwork.Fault dropCopiesFrom(SimNetwork network, String cluster) {
    return network.drop(
        flight ->
            flight.from().cluster().equals(cluster)
                && flight.body() instanceof ClusterRequest request
                && request.hasCopy());
  }

  private void impose(Duration after, Duration length, Supplier<SimNetwork.Fault> inflict) {
    endNanos = Math.max(endNanos, world.nowNanos() + after.plus(length).toNanos());
    world.after(
        after,
        () -> {
          var begun = new Lasting(inflict);
          lasting.add(begun);
          world.after(
              length,
              () -> {
                lasting.remove(begun);
                begun.fault.heal();
              });
        });
  }
}
