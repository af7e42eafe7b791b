package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.shard.Outage;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Hosts of one cluster lose their stores together, and operators give up the shards that are lost
 * with them. The controller's files stay, as a small cluster would otherwise lose that too.
 */
final class ShardLosses {
  /** Beside these, the one copy that is left may be an old one, which nothing can tell. */
  private static final Set<Trouble> NOT_BESIDE =
      EnumSet.of(Trouble.ROLL_BACK, Trouble.CLONE, Trouble.CORRUPTION, Trouble.DISASTER);

  /** For the old sessions to end, and be outwaited, at a host that has only just started. */
  static final Duration OWNERS_STOP = Duration.ofSeconds(60);

  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Plan plan;
  private boolean finished;

  ShardLosses(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
    this.plan = plan;
  }

  static boolean fits(Plan plan) {
    return NOT_BESIDE.stream().noneMatch(plan::allows);
  }

  static boolean isOfStore(String file) {
    return file.startsWith("log-") || file.startsWith("mark-");
  }

  /** Later losses mostly follow before the handover of the last has ended. */
  void start() {
    double spanMs = plan.span().toMillis();
    Duration first = Duration.ofMillis(dice.between(1000, (int) spanMs - 1));
    world.after(first, this::strike);
    for (int more = dice.between(0, 2); more > 0; more--) {
      Duration later = first.plus(dice.millis(10, spanMs));
      if (later.compareTo(plan.span()) < 0) {
        world.after(later, this::strike);
      }
    }
    watch();
  }

  /** In a group that is healed, runs the world until what is lost has been given up. */
  void finish() {
    world.runFor(Duration.ofSeconds(20));
    if (!world.pollWithin(
        Duration.ofMinutes(2), () -> group.hosts().stream().noneMatch(this::seesLoss))) {
      throw new BrokenInvariant("GIVING_UP_SUCCEEDS", "shards are still lost");
    }
    finished = true;
    world.runFor(OWNERS_STOP);
  }

  private void strike() {
    var hosts = new ArrayList<>(group.hosts(dice.pick(plan.exposed())));
    if (plan.allows(Trouble.CELLS)) {
      hosts.retainAll(LargeSite.around(group, dice.pick(hosts)));
    }
    while (hosts.size() > 3 || (hosts.size() == 3 && dice.oneIn(4))) {
      hosts.remove(dice.pick(hosts));
    }
    world.trace().note(hosts + " lose their stores");
    world.count("fault_lost_shards");
    for (Machine<Node> host : hosts) {
      boolean running = host.running();
      host.kill();
      host.disk().wipe(ShardLosses::isOfStore);
      if (running) {
        host.start();
      }
    }
  }

  private void watch() {
    world.after(
        dice.millis(500, 10_000),
        () -> {
          List<Machine<Node>> alarmed = group.hosts().stream().filter(this::seesLoss).toList();
          if (!alarmed.isEmpty()) {
            giveUp(dice.pick(alarmed));
          }
          if (!finished) {
            watch();
          }
        });
  }

  private void giveUp(Machine<Node> host) {
    world.trace().note("an operator at " + host + " gives up its cluster's lost shards");
    host.submit(
        () ->
            host.get()
                .giveUps()
                .giveUp(null, "", "test", false)
                .whenDone(
                    accepted -> world.count("operator_give_up"),
                    refusal -> world.trace().note("giving up is refused: " + refusal.reason())));
  }

  private boolean seesLoss(Machine<Node> host) {
    return host.running() && host.get().shards().unavailable().stream().anyMatch(Outage::lost);
  }
}
