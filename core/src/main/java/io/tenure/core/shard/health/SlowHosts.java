package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.Verdict;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a host has been called slow for long enough. On noisy machines some host is always a
 * little over the limit for a moment, and moving its shards would do more harm than it does. So the
 * milder the case, the longer it must last.
 */
final class SlowHosts {
  /** Under this many times the limit, a host is hardly slower than the others' own p99. */
  private static final double LEAST_SEVERITY = 1.2;

  /** A leader's own work seldom comes to this. */
  private static final double SEVERE = 2.5;

  /** Divided by the fourth power of the severity, how long a charge must last. */
  private static final long MILDEST_NANOS = SECONDS.toNanos(2);

  /** Counted as served already, since the first complaint itself rests on four late answers. */
  private static final long BEFORE_COMPLAINT_NANOS = MILLISECONDS.toNanos(50);

  /** The leader has work of its own, and most of all just after it was elected. */
  private static final double LEADERS_ALLOWANCE = 1.25;

  private static final double NEW_LEADERS_ALLOWANCE = 4;
  private static final long RECOUNT_NANOS = SECONDS.toNanos(1);

  final Testimony testimony = new Testimony();
  private final Ports ports;
  private final Quarantine quarantine;
  private final ShardMap map;
  private final Map<String, Map<String, PeerComplaint>> charges = new HashMap<>();
  private final Map<String, Set<String>> primariesOf = new HashMap<>();
  private long countedNanos;

  SlowHosts(Ports ports, Quarantine quarantine, ShardMap map) {
    this.ports = ports;
    this.quarantine = quarantine;
    this.map = map;
    countedNanos = ports.scheduler().nowNanos() - RECOUNT_NANOS;
  }

  void hear(String witness, String accused, PeerComplaint complaint) {
    testimony.add(witness, accused, ports.scheduler().nowNanos());
    charges.computeIfAbsent(accused, _ -> new HashMap<>()).put(witness, complaint);
  }

  void weigh() {
    List<String> accused = testimony.accused();
    charges.keySet().retainAll(accused);
    accused.forEach(this::weigh);
  }

  /** One witness shows only a slow link. That is put up with, as it carries few of the calls. */
  private void weigh(String host) {
    Set<String> witnesses = testimony.witnesses(host);
    Peer process = quarantine.running(host);
    if (process == null || witnesses.size() < 2 || witnesses.size() < quorum(host)) {
      return;
    }
    PeerComplaint middle =
        witnesses.stream()
            .map(charges.getOrDefault(host, Map.of())::get)
            .sorted(Comparator.comparingDouble(PeerComplaint::getSeverity))
            .toList()
            .get((witnesses.size() - 1) / 2);
    double severity = middle.getSeverity() / allowance(host);
    double neededNanos = MILDEST_NANOS / (severity * severity * severity * severity);
    if (severity >= LEAST_SEVERITY
        && testimony.keptUpNanos(host, quorum(host) / 2) >= neededNanos - BEFORE_COMPLAINT_NANOS) {
      quarantine.setAside(
          process,
          Verdict.newBuilder()
              .setKind(Verdict.Kind.SLOW)
              .setMild(middle.getSeverity() < SEVERE)
              .setReason(
                  "it often takes over %s to answer, where others take %s at most"
                      .formatted(
                          Lateness.text(middle.getSlowNanos()),
                          Lateness.text(middle.getUsualNanos()))));
    }
  }

  private double allowance(String host) {
    if (!host.equals(ports.self().name())) {
      return 1;
    }
    return quarantine.newInOffice() ? NEW_LEADERS_ALLOWANCE : LEADERS_ALLOWANCE;
  }

  /** A quarter of the hosts that are placed to see it: those that it is a backup for. */
  private int quorum(String host) {
    if (ports.scheduler().nowNanos() - countedNanos >= RECOUNT_NANOS) {
      countedNanos = ports.scheduler().nowNanos();
      primariesOf.clear();
      for (ShardState state : map.states()) {
        List<ShardMember> members = state.getOpen().getMembersList();
        for (int at = 1; at < members.size(); at++) {
          primariesOf
              .computeIfAbsent(members.get(at).getHost(), _ -> new HashSet<>())
              .add(members.getFirst().getHost());
        }
      }
    }
    return Math.max(2, primariesOf.getOrDefault(host, Set.of()).size() / 4);
  }
}
