package io.tenure.core.shard.health;

import io.tenure.core.controller.Roster;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HealthProbeReply;
import java.util.List;

/**
 * Each party to a dispute probes the other's rack. Complaints show only the links that shards
 * happen to use, so by those one host that is cut from a rack looks like that rack's fault.
 */
record ReachSurvey(
    String accused,
    String witness,
    long beganNanos,
    List<Async<HealthProbeReply>> byAccused,
    List<Async<HealthProbeReply>> byWitness) {

  static ReachSurvey begin(
      Prober prober, List<Roster.Host> up, Roster.Host accused, Roster.Host witness, long now) {
    return new ReachSurvey(
        accused.peer().name(),
        witness.peer().name(),
        now,
        probe(prober, up, accused, witness.rack()),
        probe(prober, up, witness, accused.rack()));
  }

  long missedByAccused() {
    return unanswered(byAccused);
  }

  long missedByWitness() {
    return unanswered(byWitness);
  }

  private static List<Async<HealthProbeReply>> probe(
      Prober prober, List<Roster.Host> up, Roster.Host from, String rack) {
    return up.stream()
        .filter(host -> host.rack().equals(rack) && !host.peer().equals(from.peer()))
        .map(host -> prober.between(from.peer(), host.peer()))
        .toList();
  }

  private static long unanswered(List<Async<HealthProbeReply>> probes) {
    return probes.stream().filter(probe -> !probe.succeeded()).count();
  }
}
