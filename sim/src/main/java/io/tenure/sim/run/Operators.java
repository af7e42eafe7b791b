package io.tenure.sim.run;

import io.tenure.core.config.change.Change;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Operators who change the configuration at any host, at any moment, and often two at once. */
final class Operators {
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private boolean stopped;

  Operators(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
  }

  void start() {
    world.after(
        dice.millis(500, 25_000),
        () -> {
          act();
          if (dice.oneIn(3)) {
            world.after(dice.millis(0.1, 300), this::act);
          }
          if (!stopped) {
            start();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  private void act() {
    List<Change> options = options();
    if (stopped || options.isEmpty()) {
      return;
    }
    Change change = dice.pick(options);
    var host = dice.pick(group.hosts());
    String name = "operator_" + change.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    world.trace().note("an operator at " + host + " asks for " + change);
    group
        .inject(host, change)
        .whenDone(
            accepted -> world.count(name),
            refusal -> {
              world.trace().note(change + " is " + refusal.code() + ": " + refusal.reason());
              world.count("operator_refused");
            });
  }

  private List<Change> options() {
    Configuration latest = group.configurations().latest();
    List<String> joined = ConfigurationWatch.joined(latest);
    List<String> spare = group.clusters().stream().filter(name -> !joined.contains(name)).toList();
    var options = new ArrayList<Change>();
    if (plan.allows(Trouble.MEMBERSHIP)) {
      if (!spare.isEmpty()) {
        options.add(new Change.Add(dice.oneIn(4) ? spare : List.of(dice.pick(spare))));
      }
      if (joined.size() > 1) {
        options.add(
            new Change.Retire(some(joined), true, dice.oneIn(3) ? dice.pick(joined) : null));
      }
      if (dice.oneIn(4)) {
        options.add(
            new Change.Inject(
                group.clusters().stream().filter(name -> !dice.oneIn(3)).toList(), true, null));
      }
    }
    if (plan.allows(Trouble.CLASS_CHANGES)) {
      options.add(new Change.ApplyClasses(List.of(reshaped(), SimGroup.ESCROW)));
    }
    if (plan.allows(Trouble.ABANDON)) {
      latest.getSeatsList().stream()
          .filter(seat -> spare.contains(seat.getCluster()) && seat.getAbandonedVersion() == 0)
          .map(Seat::getCluster)
          .forEach(cluster -> options.add(new Change.Abandon(cluster)));
    }
    return options;
  }

  private List<String> some(List<String> clusters) {
    String first = dice.pick(clusters);
    String second = dice.pick(clusters);
    return first.equals(second) || !dice.oneIn(4) ? List.of(first) : List.of(first, second);
  }

  private ClassSpec reshaped() {
    int replicas = dice.between(2, 3);
    var rules = new ArrayList<>(List.of("at most 1 per rack", Plan.DISK_RULE));
    if (dice.oneIn(2)) {
      rules.add((replicas == 2 ? "" : "prefer ") + "host != h" + dice.between(1, 3));
    }
    return new ClassSpec(Plan.CHANGING, replicas, dice.oneIn(2), rules);
  }
}
