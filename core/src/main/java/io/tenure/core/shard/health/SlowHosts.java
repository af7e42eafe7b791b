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

/** Decides when enough hosts have called another slow. Each has weighed its own evidence. */
final class SlowHosts {
  /** A leader's everyday work seldom makes it take so many times the limit. */
  private static final double SEVERE = 2;

  /** Changing terms can, on a small machine. A successor would have the same work, and be cold. */
  private static final long BUSY_NANOS = SECONDS.toNanos(2);

  /** Just after it was elected it has the most work, and has yet to compile the code for it. */
  private static final double NEW_LEADERS_ALLOWANCE = 4;

  /** Slowness is seen only in answers, which are few at a light load. */
  static final long LAPSE_NANOS = MILLISECONDS.toNanos(750);

  /** Once the budget is spent, a host must be found slow twice, with this much time between. */
  private static final long LASTING_NANOS = SECONDS.toNanos(2);

  private static final long FORGIVEN_NANOS = SECONDS.toNanos(30);

  private static final long RECOUNT_NANOS = SECONDS.toNanos(1);

  final Testimony testimony = new Testimony();
  private final Ports ports;
  private final Quarantine quarantine;
  private final ShardMap map;
  private final Map<String, Map<String, PeerComplaint>> charges = new HashMap<>();
  private final Map<String, Set<String>> primariesOf = new HashMap<>();
  private final Map<String, Long> sparedAtNanos = new HashMap<>();
  private final CopyBudget budget;
  private final Retrial retrial;
  private long countedNanos;
  private long busyUntilNanos;

  /** Probes a host, to see whether a charge still holds. */
  interface Retrial {
    void hold(Peer accused, PeerComplaint charge, Runnable ifSlow);
  }

  SlowHosts(Ports ports, Quarantine quarantine, ShardMap map, Retrial retrial) {
    this.retrial = retrial;
    this.ports = ports;
    this.quarantine = quarantine;
    this.map = map;
    budget = new CopyBudget(ports.scheduler(), map);
    countedNanos = ports.scheduler().nowNanos() - RECOUNT_NANOS;
    busyUntilNanos = countedNanos;
    map.onChange(_ -> busyUntilNanos = ports.scheduler().nowNanos() + BUSY_NANOS);
  }

  void hear(String witness, String accused, PeerComplaint complaint) {
    testimony.add(witness, accused, ports.scheduler().nowNanos());
    charges.computeIfAbsent(accused, _ -> new HashMap<>()).put(witness, complaint);
  }

  void lapse() {
    testimony.keep(ports.scheduler().nowNanos() - LAPSE_NANOS, quarantine::well, quarantine::well);
    charges.keySet().retainAll(testimony.accused());
  }

  /** One witness shows only a slow link. That is put up with, as it carries few of the calls. */
  void weigh(String host) {
    Set<String> witnesses = testimony.witnesses(host);
    Peer process = quarantine.running(host);
    if (process == null || witnesses.size() < quorum(host)) {
      return;
    }
    PeerComplaint middle =
        witnesses.stream()
            .map(charges.getOrDefault(host, Map.of())::get)
            .sorted(Comparator.comparingDouble(PeerComplaint::getSeverity))
            .toList()
            .get((witnesses.size() - 1) / 2);
    if (!isSpared(process, middle)) {
      convict(process, middle);
    }
  }

  private void convict(Peer process, PeerComplaint middle) {
    boolean leads = process.equals(ports.self());
    boolean busy = leads && ports.scheduler().nowNanos() - busyUntilNanos < 0;
    if (!(leads && quarantine.newInOffice()) || middle.getSeverity() >= NEW_LEADERS_ALLOWANCE) {
      quarantine.setAside(
          process,
          Verdict.newBuilder()
              .setKind(Verdict.Kind.SLOW)
              .setMild(busy || middle.getSeverity() < SEVERE)
              .setReason(
                  "it keeps taking about %s to answer, where others take %s"
                      .formatted(
                          Lateness.text(middle.getSlowNanos()),
                          Lateness.text(middle.getUsualNanos()))));
    }
  }

  /**
   * Most spells pass sooner than the copies that a verdict begins. Witnesses may be silent for
   * long, so the leader looks again by itself. It cannot probe itself, and so is never spared.
   */
  private boolean isSpared(Peer process, PeerComplaint charge) {
    if (!budget.isSpent() || process.equals(ports.self())) {
      return false;
    }
    long now = ports.scheduler().nowNanos();
    sparedAtNanos.values().removeIf(then -> now - then >= FORGIVEN_NANOS);
    if (sparedAtNanos.putIfAbsent(process.name(), now) == null) {
      ports.probe().count("shard_slow_host_spared");
      ports
          .scheduler()
          .after(
              LASTING_NANOS, () -> retrial.hold(process, charge, () -> convict(process, charge)));
    }
    return now - sparedAtNanos.getOrDefault(process.name(), now) < LASTING_NANOS;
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
