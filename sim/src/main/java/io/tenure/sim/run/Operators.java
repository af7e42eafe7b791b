package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Operators who change the configuration at any host, at any moment, and often two at once. */
final class Operators {
  private static final int TRIES = 15;

  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private final Rebuilder rebuilder;
  private boolean stopped;

  Operators(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
    rebuilder = new Rebuilder(group, dice);
  }

  void start() {
    if (plan.allows(Trouble.MAINTENANCE)) {
      new Inquirer(group, dice, plan, () -> stopped).start();
    }
    keepActing();
  }

  private void keepActing() {
    world.after(
        dice.millis(500, 25_000),
        () -> {
          act();
          if (dice.oneIn(3)) {
            world.after(dice.millis(0.1, 300), this::act);
          }
          if (!stopped) {
            keepActing();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  /** Retires the dark cluster; perhaps gives up its objects; and perhaps adds it again. */
  void respondToOutage(String dark) {
    var story =
        new ArrayList<ConfigChange>(List.of(new ConfigChange.Retire(List.of(dark), true, null)));
    if (plan.allows(Trouble.ABANDON)) {
      story.add(new ConfigChange.Abandon(dark));
    }
    if (dice.oneIn(2)) {
      story.add(new ConfigChange.Add(List.of(dark)));
    }
    pursue(story, dark, TRIES);
  }

  private void pursue(List<ConfigChange> story, String dark, int tries) {
    var elsewhere =
        group.hosts().stream()
            .filter(host -> host.running() && !host.cluster().equals(dark))
            .toList();
    if (!stopped && !story.isEmpty() && tries > 0 && !elsewhere.isEmpty()) {
      world.after(
          dice.millis(1000, 8000),
          () ->
              ask(dice.pick(elsewhere), story.getFirst())
                  .whenDone(
                      accepted -> pursue(story.subList(1, story.size()), dark, TRIES),
                      refusal -> pursue(story, dark, tries - 1)));
    }
  }

  private void act() {
    List<ConfigChange> options = options();
    if (!options.isEmpty()) {
      ask(dice.pick(group.hosts()), dice.pick(options));
    }
    if (plan.allows(Trouble.MAINTENANCE) && !stopped) {
      maintain(dice.pick(group.clusters()));
    }
    if (plan.allows(Trouble.REBUILD)) {
      rebuilder.rebuildOneIfSafe(() -> stopped);
    }
  }

  private Async<ChangeOutcome> ask(Machine<Node> host, ConfigChange change) {
    if (stopped) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "the operators have gone home"));
    }
    String name = "operator_" + change.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    world.trace().note("an operator at " + host + " asks for " + change);
    Async<ChangeOutcome> outcome = group.inject(host, change);
    rebuilder.asked(change, outcome);
    outcome.whenDone(
        accepted -> world.count(name),
        refusal -> {
          world.trace().note(name + " is " + refusal.code() + ": " + refusal.reason());
          world.count("operator_refused");
        });
    return outcome;
  }

  private void maintain(String cluster) {
    Machine<Node> host = dice.pick(group.hosts(cluster));
    String target = dice.pick(group.hosts(cluster)).name();
    switch (dice.between(0, 3)) {
      case 0 -> group.addHost(cluster, Map.of("rack", "r" + dice.between(1, 5))).start();
      case 1 -> host.submit(() -> Async.attempt(() -> host.get().layout().undrain(target)));
      default -> {
        world.trace().note("an operator drains " + cluster + "/" + target);
        host.submit(() -> Async.attempt(() -> host.get().layout().drain(target)));
      }
    }
  }

  private List<ConfigChange> options() {
    Configuration latest = group.configurations().latest();
    List<String> joined = ConfigurationWatch.joined(latest);
    List<String> spare = group.clusters().stream().filter(name -> !joined.contains(name)).toList();
    var options = new ArrayList<ConfigChange>();
    if (plan.allows(Trouble.MEMBERSHIP)) {
      if (!spare.isEmpty()) {
        options.add(new ConfigChange.Add(dice.oneIn(4) ? spare : List.of(dice.pick(spare))));
      }
      if (joined.size() > 1) {
        options.add(
            new ConfigChange.Retire(some(joined), true, dice.oneIn(3) ? dice.pick(joined) : null));
      }
      if (dice.oneIn(4)) {
        options.add(
            new ConfigChange.Inject(
                group.clusters().stream().filter(name -> !dice.oneIn(3)).toList(), true, null));
      }
    }
    if (plan.allows(Trouble.CLASS_CHANGES)) {
      options.add(new ConfigChange.ApplyClasses(List.of(reshaped(), SimGroup.ESCROW)));
      boolean closed = latest.getClassesList().stream().anyMatch(ObjectClass::getClosed);
      if (closed || dice.oneIn(3)) {
        options.add(new ConfigChange.Close(Plan.CHANGING, !closed));
      }
    }
    if (plan.allows(Trouble.ABANDON)) {
      latest.getSeatsList().stream()
          .filter(seat -> spare.contains(seat.getCluster()) && seat.getAbandonedVersion() == 0)
          .map(Seat::getCluster)
          .forEach(cluster -> options.add(new ConfigChange.Abandon(cluster)));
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
    boolean history = group.configurations().latest().getClasses(0).getHistory();
    return new ClassSpec(Plan.CHANGING, replicas, dice.oneIn(2), rules, Map.of(), history);
  }
}
