package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the controller's leader: sets hosts aside, but never so many that the others would fall ill of
 * their load. Every host also reads its health from here.
 */
final class Quarantine implements HostHealth {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final long NEW_IN_OFFICE_NANOS = SECONDS.toNanos(10);
  private static final long NEEDED_NANOS = SECONDS.toNanos(120);

  final Demotions demotions;
  private final Ports ports;
  private final Controller controller;
  private final Roster roster;
  private final VerdictMachine verdicts;
  private final Map<String, Long> neededAtNanos = new HashMap<>();
  private Predicate<String> makeRoom = _ -> false;
  private Runnable leaderIsSlow = () -> {};
  private long tookOfficeNanos;
  private int rollCalls;

  Quarantine(Ports ports, Controller controller, Roster roster, VerdictMachine verdicts) {
    this.ports = ports;
    this.controller = controller;
    this.roster = roster;
    this.verdicts = verdicts;
    demotions = new Demotions(ports.scheduler(), verdicts::announceSoon);
  }

  @Override
  public @Nullable String whyUnusable(String name) {
    Roster.Host host = roster.host(name);
    if (host == null) {
      return "it is not on the roster";
    }
    if (!host.up()) {
      return "it is down";
    }
    Verdict verdict = verdicts.of(name);
    return verdict != null && verdict.getExcluded() ? verdict.getReason() : null;
  }

  @Override
  public @Nullable Verdict verdict(String host) {
    return verdicts.of(host);
  }

  @Override
  public Set<String> demoted() {
    return demotions.hosts();
  }

  @Override
  public boolean callingRoll() {
    return rollCalls > 0;
  }

  @Override
  public void onChange(Runnable listener) {
    roster.onChange(listener);
    verdicts.onChange(listener);
  }

  /**
   * Asked to lift some verdict when there is no room for the named host's, and says whether it did.
   */
  void whenFull(Predicate<String> lift) {
    makeRoom = lift;
  }

  /** Told when this host demotes itself, and its office is not the cause. */
  void whenLeaderIsSlow(Runnable listener) {
    leaderIsSlow = listener;
  }

  /** The others were overloaded without a host that passes its probes. */
  void noteNeeded(String host) {
    ports.probe().count("shard_host_needed");
    neededAtNanos.put(host, ports.scheduler().nowNanos());
  }

  /** Whether the cluster has lately been unable to spare the host. */
  boolean isNeeded(String host) {
    neededAtNanos.values().removeIf(then -> ports.scheduler().nowNanos() - then > NEEDED_NANOS);
    return neededAtNanos.containsKey(host);
  }

  void tookOffice() {
    tookOfficeNanos = ports.scheduler().nowNanos();
  }

  /** Whether this leader is still compiling the leader's code, and catching up with its work. */
  boolean newInOffice() {
    return ports.scheduler().nowNanos() - tookOfficeNanos < NEW_IN_OFFICE_NANOS;
  }

  void callRollUntil(Async<?> over) {
    rollCalls++;
    over.always(
        () -> {
          rollCalls--;
          verdicts.announceSoon();
        });
  }

  /** Whether the host is up, and nothing is held against it. */
  boolean well(String host) {
    return usable(host) && verdicts.of(host) == null;
  }

  /** The process of a host that is up; otherwise null. */
  @Nullable Peer running(String name) {
    Roster.Host host = roster.host(name);
    return host != null && host.up() ? host.peer() : null;
  }

  List<Peer> wellHosts() {
    return up().stream().map(Roster.Host::peer).filter(host -> well(host.name())).toList();
  }

  List<Roster.Host> up() {
    return roster.hosts().stream().filter(Roster.Host::up).toList();
  }

  /** Has other members lead the host's shards. */
  void demote(Peer process, Verdict.Builder finding) {
    LOG.info("Moving primaries off {}: {}", process, finding.getReason());
    ports.probe().count("shard_host_demoted");
    demotions.add(process.name(), Math.max(1, up().size() / 4));
    if (process.equals(ports.self()) && !finding.getMild() && !newInOffice()) {
      leaderIsSlow.run();
    }
  }

  /** Has the host's shards moved wherever it has a substitute. */
  void setAside(Peer process, Verdict.Kind kind, String reason) {
    setAside(process, Verdict.newBuilder().setKind(kind).setReason(reason));
  }

  void setAside(Peer process, Verdict.Builder finding) {
    String name = process.name();
    Verdict.Kind kind = finding.getKind();
    String reason = finding.getReason();
    if (isCurrent(process)
        && (kind == Verdict.Kind.STOPPING
            || (well(name) && (hasRoom(kind) || makeRoom.test(name))))) {
      LOG.warn("Moving shards off {}: {}", process, reason);
      ports.probe().count("shard_host_set_aside");
      verdicts.put(
          verdict(process, kind, reason)
              .setMild(finding.getMild())
              .setGradual(finding.getGradual())
              .setExcluded(!usable(name))
              .build());
    }
  }

  /** Has the host's shards go on without it, with a substitute or short-handed. */
  void exclude(Peer process, Verdict.Kind kind, String reason) {
    if (isCurrent(process)
        && usable(process.name())
        && (kind == Verdict.Kind.GONE || count(host -> !usable(host)) < (up().size() + 2) / 3)) {
      LOG.warn("Replacing {} in its shards: {}", process, reason);
      ports.probe().count("shard_host_blamed");
      Verdict before = verdicts.of(process.name());
      boolean stopping = before != null && before.getKind() == Verdict.Kind.STOPPING;
      verdicts.put(
          verdict(process, stopping ? Verdict.Kind.STOPPING : kind, reason)
              .setExcluded(true)
              .build());
    }
  }

  /** A host that does not answer is of no use where it is, so more of those may go. */
  boolean hasRoom(Verdict.Kind kind) {
    int share = kind == Verdict.Kind.SILENT ? 2 : 4;
    return count(host -> !well(host)) < Math.max(1, up().size() / share);
  }

  long count(Predicate<String> test) {
    return roster.hosts().stream()
        .filter(host -> host.up() && test.test(host.peer().name()))
        .count();
  }

  private boolean isCurrent(Peer process) {
    return controller.leading() && process.equals(running(process.name()));
  }

  private static Verdict.Builder verdict(Peer process, Verdict.Kind kind, String reason) {
    return Verdict.newBuilder()
        .setHost(process.name())
        .setIncarnation(process.incarnation())
        .setKind(kind)
        .setReason(reason);
  }
}
