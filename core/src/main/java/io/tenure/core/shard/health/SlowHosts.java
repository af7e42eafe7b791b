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

  /**
   * Replacing a host can, on a small machine. A successor would have the same work, and be cold.
   */
  private static final long BUSY_NANOS = SECONDS.toNanos(2);

  /** Just after it was elected it has the most work, and has yet to compile the code for it. */
  private static final double NEW_LEADERS_ALLOWANCE = 4;

  /** Slowness is seen only in answers, which are few at a light load. */
  static final long LAPSE_NANOS = MILLISECONDS.toNanos(750);

  /** A spell goes on if a retrial after this finds the host slow within as long again. */
  private static final long RETRIAL_NANOS = MILLISECONDS.toNanos(500);

  private static final long RECOUNT_NANOS = SECONDS.toNanos(1);

  final Testimony testimony = new Testimony();
  private final Ports ports;
  private final Quarantine quarantine;
  private final ShardMap map;
  private final Map<String, Map<String, PeerComplaint>> charges = new HashMap<>();
  private final Map<String, Set<String>> primariesOf = new HashMap<>();
  private final Map<String, Long> sentencedForNanos = new HashMap<>();
  private final Set<String> awaitingRetrial = new HashSet<>();
  private final Restraint restraint;
  private final Retrial retrial;
  private long countedNanos;
  private long busyUntilNanos;
  private long wellHosts;

  /** Probes a host, to see whether a charge still holds. */
  interface Retrial {
    void hold(Peer accused, PeerComplaint charge, Runnable ifSlow);
  }

  SlowHosts(
      Ports ports, Quarantine quarantine, ShardMap map, Restraint restraint, Retrial retrial) {
    this.retrial = retrial;
    this.ports = ports;
    this.quarantine = quarantine;
    this.map = map;
    this.restraint = restraint;
    countedNanos = ports.scheduler().nowNanos() - RECOUNT_NANOS;
    busyUntilNanos = countedNanos;
    quarantine.onChange(this::noteHosts);
  }

  private void noteHosts() {
    long well = quarantine.count(quarantine::well);
    if (well < wellHosts) {
      busyUntilNanos = ports.scheduler().nowNanos() + BUSY_NANOS;
    }
    wellHosts = well;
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
    boolean excused =
        process.equals(ports.self())
            && quarantine.newInOffice()
            && middle.getSeverity() < NEW_LEADERS_ALLOWANCE;
    if (!excused && quarantine.well(host) && !isOnlyBusy(host, middle)) {
      sentencedForNanos.put(host, middle.getSlowNanos());
      sentence(process, middle);
    }
  }

  /**
   * Writes wait for a slow backup, so it is set aside at once while the copies can be afforded.
   * Otherwise it must stay slow for a time, and then stays in each shard until that is copied.
   * Meanwhile it stops leading, if the others can take that on.
   */
  private void sentence(Peer process, PeerComplaint charge) {
    String name = process.name();
    Verdict.Builder finding = finding(process, charge);
    // A leader that is replacing a host is too busy to hand its office over.
    boolean pressing = isGross(charge) || isBusyLeader(process);
    if (restraint.affordsHaste() || (pressing && !restraint.isStrained())) {
      quarantine.setAside(process, finding);
    } else if (restraint.hasLasted(name, 2 * (RETRIAL_NANOS + charge.getSlowNanos()))) {
      quarantine.setAside(process, finding.setGradual(!isGross(charge)));
    } else {
      if (!quarantine.demoted().contains(name) && restraint.allowsDemotion(wellHosts)) {
        quarantine.demote(process, finding);
      }
      retrySoon(process, charge);
    }
  }

  /** Its witnesses may not write to it again for long. */
  private void retrySoon(Peer process, PeerComplaint charge) {
    if (awaitingRetrial.add(process.name())) {
      ports
          .scheduler()
          .after(
              RETRIAL_NANOS,
              () -> {
                awaitingRetrial.remove(process.name());
                retrial.hold(process, charge, () -> sentence(process, charge));
              });
    }
  }

  /** The others were overloaded without it, and it is not much slower than it was then. */
  private boolean isOnlyBusy(String host, PeerComplaint charge) {
    return quarantine.isNeeded(host)
        && charge.getSlowNanos() < 3 * sentencedForNanos.getOrDefault(host, 0L);
  }

  private static boolean isGross(PeerComplaint charge) {
    return charge.getSlowNanos() > 2 * Lateness.quietNanos(charge.getUsualNanos());
  }

  private boolean isBusyLeader(Peer process) {
    return process.equals(ports.self()) && ports.scheduler().nowNanos() - busyUntilNanos < 0;
  }

  private Verdict.Builder finding(Peer process, PeerComplaint charge) {
    return Verdict.newBuilder()
        .setKind(Verdict.Kind.SLOW)
        .setMild(isBusyLeader(process) || charge.getSeverity() < SEVERE)
        .setReason(
            "it keeps taking about %s to answer, where others take %s"
                .formatted(
                    Lateness.text(charge.getSlowNanos()), Lateness.text(charge.getUsualNanos())));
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
