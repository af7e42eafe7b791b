package io.tenure.sim.run;

import io.tenure.core.Node;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Times faults. A host is idle nearly always, so a fault at a random moment seldom interrupts
 * anything. An ambush waits for a message instead, and the rarer its type, the likelier it springs.
 */
final class Ambush {
  private final SimGroup group;
  private final Dice dice;
  private final List<String> exposed;
  private final Map<Object, int[]> seen = new LinkedHashMap<>();
  private final ArrayDeque<Consumer<Machine<Node>>> waiting = new ArrayDeque<>();

  Ambush(SimGroup group, Dice dice, List<String> exposed) {
    this.group = group;
    this.dice = dice;
    this.exposed = exposed;
    group.world().network().watch(this::saw);
  }

  /** Strikes a host just after it sends a message, or while it syncs what one told it. */
  void lay(Consumer<Machine<Node>> strike) {
    waiting.add(strike);
  }

  /** One of the types of message sent so far, the rare as likely as the common. */
  Object anyType() {
    return seen.isEmpty() ? Void.class : dice.pick(List.copyOf(seen.keySet()));
  }

  /** Cluster requests share one message, and differ as much as other messages do. */
  static Object typeOf(SimNetwork.Flight flight) {
    return flight.body() instanceof ClusterRequest request
        ? request.getKindCase()
        : flight.body().getClass();
  }

  private void saw(SimNetwork.Flight flight) {
    int count = ++seen.computeIfAbsent(typeOf(flight), first -> new int[1])[0];
    if (waiting.isEmpty() || !dice.oneIn(count)) {
      return;
    }
    boolean sender = dice.oneIn(2);
    Machine<?> end = sender ? flight.from() : flight.to();
    // A clone or a stranger is left alone, since only its own cure may stop or start it.
    if (exposed.contains(end.cluster()) && group.hosts(end.cluster()).contains(end)) {
      Machine<Node> host = group.at(end.address());
      Consumer<Machine<Node>> strike = waiting.remove();
      Runnable spring = () -> group.world().after(Duration.ZERO, () -> strike.accept(host));
      if (sender && dice.oneIn(2)) {
        spring.run();
      } else {
        host.disk().onNextWrite(spring);
      }
    }
  }
}
