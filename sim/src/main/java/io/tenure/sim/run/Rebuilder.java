package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.config.GroupStatus;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.rpc.Async;
import io.tenure.sim.group.ConfigurationWatch;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * An operator who takes {@code status} at its word: once a retired cluster is said to be safe to
 * switch off, its disks are wiped, and a new cluster is formed under its name.
 */
final class Rebuilder {
  private final SimGroup group;
  private final World world;
  private final Dice dice;
  private final Set<String> forming = new HashSet<>();
  private int openAdditions;

  /** An addition that was not seen to succeed may yet be decided as this version. */
  private long doubtfulVersion;

  Rebuilder(SimGroup group, Dice dice) {
    this.group = group;
    this.world = group.world();
    this.dice = dice;
  }

  /** No cluster is wiped while a colleague may be adding it. */
  void asked(ConfigChange change, Async<?> outcome) {
    if (change instanceof ConfigChange.Add || change instanceof ConfigChange.Inject) {
      openAdditions++;
      outcome.whenDone(accepted -> {}, refusal -> doubtfulVersion = version() + 1);
      outcome.always(() -> openAdditions--);
    }
  }

  void rebuildOneIfSafe(BooleanSupplier tooLate) {
    Machine<Node> host =
        dice.pick(
            group.hosts(dice.pick(ConfigurationWatch.joined(group.configurations().latest()))));
    host.submit(
        () ->
            Async.attempt(() -> host.get().group().operator().status())
                .whenDone(
                    status ->
                        world.after(
                            Duration.ZERO,
                            () -> {
                              if (!tooLate.getAsBoolean()) {
                                consider(status);
                              }
                            }),
                    refusal -> {}));
  }

  private void consider(GroupStatus status) {
    List<String> safe = status.safeToSwitchOff();
    if (status.version() == version()
        && openAdditions == 0
        && doubtfulVersion <= version()
        && !safe.isEmpty()) {
      String cluster = dice.pick(safe);
      if (forming.add(cluster)) {
        rebuild(cluster);
      }
    }
  }

  private void rebuild(String cluster) {
    world.trace().note("an operator rebuilds " + cluster);
    world.count("operator_rebuild");
    for (Machine<Node> host : group.hosts(cluster)) {
      host.kill();
      host.disk().wipe();
    }
    group.hosts(cluster).forEach(Machine::start);
    form(cluster, dice.between(1, 4));
  }

  private void form(String cluster, int shards) {
    Machine<Node> founder = group.hosts(cluster).getFirst();
    if (founder.running() && founder.get().roster().admitted()) {
      forming.remove(cluster);
    } else {
      founder.submit(() -> Async.attempt(() -> founder.get().controller().init(shards)));
      world.after(Duration.ofSeconds(2), () -> form(cluster, shards));
    }
  }

  private long version() {
    return group.configurations().latest().getVersion();
  }
}
