package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.health.Prober.Finding;
import io.tenure.core.wire.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries hosts that are said to be silent, since a half-connected host accuses healthy ones. It
 * tries their racks with them, because the best substitute for a host is its rack-mate.
 */
final class Hearings {
  /** The accused has been quiet for longer already, and the probe needs no disk. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(50);

  /** Going on short-handed refuses writes, so it takes a longer silence. */
  static final long BEFORE_EXCLUDING_NANOS = MILLISECONDS.toNanos(400);

  private static final String SILENCE = "it has stopped answering";

  private final Controller controller;
  private final Quarantine quarantine;
  private final Prober prober;
  private final Restraint restraint;
  private final Predicate<String> accused;
  private final BooleanSupplier hasSpareHost;
  private final Set<String> openRacks = new HashSet<>();
  private final Set<Peer> tried = new HashSet<>();
  private @Nullable Peer silentLeader;

  /**
   * @param accused whether a host is said to be silent
   */
  Hearings(
      Controller controller,
      Quarantine quarantine,
      Prober prober,
      Restraint restraint,
      Predicate<String> accused,
      BooleanSupplier hasSpareHost) {
    this.controller = controller;
    this.quarantine = quarantine;
    this.prober = prober;
    this.restraint = restraint;
    this.accused = accused;
    this.hasSpareHost = hasSpareHost;
  }

  /** Whatever took the last leader may have taken others, and the complaints went to it. */
  void callRoll() {
    Peer deposed = silentLeader != null && accused.test(silentLeader.name()) ? silentLeader : null;
    silentLeader = null;
    Async<Done> roundTrip = prober.roundTrip();
    Async<?> heard =
        Async.all(
            quarantine.up().stream()
                .map(Roster.Host::rack)
                .distinct()
                .map(rack -> hear(rack, roundTrip, 0))
                .toList());
    if (deposed != null) {
      // It may have woken during the election.
      heard.always(() -> stoodStill(deposed));
    }
    quarantine.callRollUntil(heard);
  }

  /** Of a leader that was silent for as long as any other host would have gone for. */
  void stoodStill(Peer leader) {
    if (!restraint.isStrained()) {
      quarantine.setAside(leader, Verdict.Kind.SILENT, SILENCE);
    }
  }

  void quiet(Roster.Host host, long usualNanos) {
    if (quarantine.hasRoom(Verdict.Kind.SILENT) && openRacks.add(host.rack())) {
      hear(host.rack(), prober.roundTrip(), usualNanos).always(() -> openRacks.remove(host.rack()));
    }
  }

  /** A connection to the process broke. */
  void reset(Peer process) {
    tryOnce(process, 0, _ -> {});
  }

  /** Tries a process at length, unless that is under way, and excludes it if it is gone. */
  void tryOnce(Peer process, int syncs, Consumer<Finding> then) {
    if (tried.add(process)) {
      Async<Finding> finding =
          probe(
              process,
              syncs,
              prober.roundTrip(),
              () -> BEFORE_EXCLUDING_NANOS + controller.graceNanos(process.name()));
      finding.always(
          () -> {
            tried.remove(process);
            then.accept(finding.now());
          });
    }
  }

  /** On a voter: a leader that does not answer it either need not be waited for. */
  void leaderQuiet(Peer leader, long usualNanos, Runnable ifSilent) {
    if (tried.add(leader)) {
      Async<Finding> finding =
          prober.probe(
              leader,
              0,
              prober.roundTrip(),
              () -> PATIENCE_NANOS + usualNanos + controller.ownGraceNanos());
      finding.always(
          () -> {
            tried.remove(leader);
            if (finding.now() != Finding.ANSWERS) {
              silentLeader = leader;
              controller.suspectLeader(leader.address());
              ifSilent.run();
            }
          });
    }
  }

  private Async<Done> hear(String rack, Async<Done> roundTrip, long usualNanos) {
    List<Peer> hosts =
        quarantine.up().stream()
            .filter(host -> host.rack().equals(rack) && quarantine.well(host.peer().name()))
            .map(Roster.Host::peer)
            .toList();
    // No grace: witnesses that are short of CPU have added theirs, and a new leader always lags.
    LongSupplier patience = () -> PATIENCE_NANOS + usualNanos;
    return Async.all(hosts.stream().map(host -> probe(host, 0, roundTrip, patience)).toList())
        .map(
            findings -> {
              judge(
                  IntStream.range(0, hosts.size())
                      .filter(at -> findings.get(at) == Finding.SILENT)
                      .mapToObj(hosts::get)
                      .toList(),
                  hosts.size());
              return Done.DONE;
            });
  }

  private void judge(List<Peer> silent, int asked) {
    boolean wholeRack =
        silent.size() * 2 > asked && silent.stream().map(Peer::name).anyMatch(accused);
    boolean atOnce = !restraint.isStrained() || (wholeRack && silent.size() > 1);
    for (Peer process : silent) {
      if (wholeRack || accused.test(process.name())) {
        if (atOnce) {
          quarantine.setAside(process, Verdict.Kind.SILENT, SILENCE);
        }
        tryOnce(process, 0, finding -> excludeIfSilent(process, finding));
      }
    }
  }

  /**
   * With nobody to take its place, excluding a host would turn slow writes into refused ones. One
   * that is a shard's second copy is waited for until it is down or stuck.
   */
  private void excludeIfSilent(Peer process, Finding finding) {
    if (finding == Finding.SILENT) {
      quarantine.setAside(process, Verdict.Kind.SILENT, SILENCE);
      if (hasSpareHost.getAsBoolean() && !restraint.isSecondCopy(process.name())) {
        quarantine.exclude(process, Verdict.Kind.SILENT, SILENCE);
      }
    }
  }

  private Async<Finding> probe(
      Peer process, int syncs, Async<Done> roundTrip, LongSupplier patienceNanos) {
    Async<Finding> finding = prober.probe(process, syncs, roundTrip, patienceNanos);
    finding.always(
        () -> {
          if (finding.now() == Finding.GONE) {
            quarantine.exclude(process, Verdict.Kind.GONE, "its process is gone");
          }
        });
    return finding;
  }
}
