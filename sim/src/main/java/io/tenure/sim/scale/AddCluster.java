package io.tenure.sim.scale;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Adds the last cluster to a quiet group of all the others, and times how the news spreads. */
public final class AddCluster {
  /** Long enough for the controllers to outwait the leases that they might have inherited. */
  private static final Duration WARM_UP = Duration.ofSeconds(12);

  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int RACKS = 4;

  /**
   * Times in simulated milliseconds. Messages and syncs take time in them; computing does not.
   *
   * @param acceptedMs from the operator's request to its answer
   * @param spreadMs from acceptance, when the first host has the version, until the last has it
   * @param settledMs from acceptance until every host knows that it is settled
   * @param packets sent between the request and then, heartbeats included
   */
  public record Timing(
      int clusters,
      int hosts,
      double acceptedMs,
      double spreadMs,
      double settledMs,
      long packets) {}

  private final World world;
  private final SimGroup group;

  public AddCluster(World world, Settings settings) {
    this.world = world;
    group = new SimGroup(world, settings);
    group.skipComparingMaps();
  }

  /**
   * Runs the scenario with the hosts dealt evenly over the clusters.
   *
   * @param loss the share of packets lost from the request on
   */
  public Timing run(List<String> clusters, int hosts, int shards, double loss) {
    for (int index = 0; index < clusters.size(); index++) {
      int size = (hosts + clusters.size() - 1 - index) / clusters.size();
      group.addCluster(clusters.get(index), size, Math.min(size, RACKS));
    }
    group.init(shards);
    group.found(
        clusters.subList(0, clusters.size() - 1), List.of(SimGroup.INVENTORY, SimGroup.ESCROW));
    world.runFor(WARM_UP);

    world.network().loss(loss);
    long asked = world.nowNanos();
    long sentBefore = world.network().sent();
    var answeredAt = new long[1];
    var answer =
        group.persist(
            () ->
                group.inject(
                    group.hosts().getFirst(), new ConfigChange.Add(List.of(clusters.getLast()))));
    answer.always(() -> answeredAt[0] = world.nowNanos());
    world.runUntil(() -> group.configurations().latest().getVersion() == 2 || answer.isDone());
    long accepted = world.nowNanos();
    long spread = whenAll(node -> node.group().configuration().getVersion() == 2);
    long settled = whenAll(node -> node.group().settled());
    long packets = world.network().sent() - sentBefore;
    world.await(answer);
    return new Timing(
        clusters.size(),
        hosts,
        millis(answeredAt[0] - asked),
        millis(spread - accepted),
        millis(settled - accepted),
        packets);
  }

  /** Waits for each host in turn, which is exact for a condition that stays true. */
  private long whenAll(Predicate<Node> condition) {
    for (Machine<Node> host : group.hosts()) {
      world.runUntil(PATIENCE, () -> condition.test(host.get()));
    }
    return world.nowNanos();
  }

  private static double millis(long nanos) {
    return Math.round(nanos / 1e5) / 10.0;
  }
}
