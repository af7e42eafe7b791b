package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.port.Address;
import io.tenure.sim.group.BrokenInvariant;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The one host of another group. It turns up at our hosts' addresses, with our hosts as its seeds.
 *
 * <p>Its cluster mostly has the name of one of ours, and it would serve our game servers.
 */
final class Stranger {
  private static final Address HOME = new Address("stranger:7400");

  private final SimGroup group;
  private final World world;
  private final Machine<Node> machine;
  private final List<Address> seeds = new ArrayList<>(List.of(HOME));

  /** Runs the world until the other group is founded. */
  Stranger(SimGroup group, Dice dice, Plan plan) {
    this.group = group;
    world = group.world();
    String cluster = dice.oneIn(4) ? "other" : dice.pick(plan.exposed());
    machine =
        world.machine(
            cluster,
            "h1",
            HOME,
            ports -> {
              var node = new Node(ports, plan.settings(), Map.of("rack", "r1"), List.copyOf(seeds));
              node.start();
              return node;
            });
    Node node = machine.start().get();
    world.await(group.persist(() -> node.controller().init(1)));
    List<ClassSpec> classes =
        plan.classes().stream()
            .map(ours -> new ClassSpec(ours.name(), 1, false, List.of()))
            .toList();
    world.await(
        group.persist(() -> node.group().operator().found(List.of(cluster), classes, "stranger")));
    group.addStranger(machine);
    machine.kill();
    plan.exposed().forEach(name -> seeds.add(group.hosts(name).getFirst().address()));
  }

  /** Returns the cure. */
  Runnable displace(Machine<Node> host) {
    if (machine.running()) {
      return () -> {};
    }
    world.trace().note("a host of another group takes the address of " + host);
    host.kill();
    machine.moveTo(host.address());
    machine.start();
    return () -> {
      if (machine.get().group().configuration().getGroup()
          == group.configurations().latest().getGroup()) {
        throw new BrokenInvariant("GROUPS_NEVER_MERGE", "a stranger took up our configuration");
      }
      machine.moveTo(HOME);
      host.start();
    };
  }
}
