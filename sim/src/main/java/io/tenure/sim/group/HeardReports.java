package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.Settings;
import io.tenure.core.port.Release;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Which clusters have heard enough of which to be their witnesses, going by the packets alone. */
final class HeardReports {
  /** Both clusters, each in one era of its controller. */
  private record Pair(String reporter, long reporterEra, String listener, long listenerEra) {}

  /** One process's answers, with no long gap between them. */
  private record Spell(Node listener, long fromNanos, long toNanos) {}

  private final World world;
  private final long steadyNanos;
  private final Map<String, Long> eras = new HashMap<>();
  private final Map<Pair, Spell> spells = new HashMap<>();
  private final Set<Pair> heard = new HashSet<>();

  HeardReports(World world, Settings settings) {
    this.world = world;
    // Time for a listener to log what it has heard.
    steadyNanos = 2 * settings.renewalNanos();
    world.network().watch(this::note);
  }

  boolean wereHeard(String reporter, long era, Machine<Node> listener) {
    return heard.contains(
        new Pair(reporter, era, listener.cluster(), listener.get().controller().era()));
  }

  private void note(SimNetwork.Flight flight) {
    if (flight.from().cluster().equals(flight.to().cluster())) {
      return;
    }
    if (flight.body() instanceof StandingRequest report && !report.getInquiry()) {
      eras.put(flight.from().cluster(), report.getEra());
    } else if (flight.body() instanceof StandingReply reply
        && !reply.hasVouches()
        && flight.from().running()
        && flight.from().get() instanceof Node listener
        && listener.controller().clusterRuns(Release.V0_5)) {
      String reporter = flight.to().cluster();
      long era = eras.getOrDefault(reporter, 0L);
      answered(
          new Pair(reporter, era, flight.from().cluster(), listener.controller().era()), listener);
    }
  }

  private void answered(Pair pair, Node listener) {
    long now = world.nowNanos();
    Spell last = spells.get(pair);
    boolean goesOn =
        last != null && last.listener().equals(listener) && now - last.toNanos() < steadyNanos;
    long from = last != null && goesOn ? last.fromNanos() : now;
    spells.put(pair, new Spell(listener, from, now));
    if (now - from >= steadyNanos) {
      heard.add(pair);
    }
  }
}
