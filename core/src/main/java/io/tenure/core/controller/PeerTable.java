package io.tenure.core.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.HostBeat;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this host knows of how its peers fare: who is up, short of CPU, overloaded or unfit, and
 * which paths between them are broken. Verdicts, probation, the choice of voters and relays, and
 * {@code safe-to-stop} all read it. Beats go to the leader, so only its table is whole. No question
 * walks all hosts, since each complaint asks several. Nothing safe depends on it.
 */
public final class PeerTable {
  /** A burst passes sooner than a host could be replaced and brought back. */
  private static final long BURST_NANOS = SECONDS.toNanos(15);

  private static final long OVERLOAD_LASTS_NANOS = SECONDS.toNanos(5);

  private record Grace(long nanos, long sinceNanos) {}

  private final Scheduler scheduler;
  private final Strain strain;
  private final Roster roster;
  private final Map<String, Grace> graces = new HashMap<>();
  private final Map<String, List<BrokenPath>> paths = new TreeMap<>();
  private final SequencedMap<String, Long> overloadedAtNanos = new LinkedHashMap<>();
  private Set<String> unfit = Set.of();

  // Made when first asked for, and again once the roster has changed.
  private @Nullable Hosts madeFrom;
  private List<Roster.Host> up = List.of();
  private Map<String, List<Roster.Host>> upByRack = Map.of();
  private @Nullable BrokenPaths brokenPaths;

  PeerTable(Scheduler scheduler, Strain strain, Roster roster) {
    this.scheduler = scheduler;
    this.strain = strain;
    this.roster = roster;
  }

  public List<Roster.Host> up() {
    refresh();
    return up;
  }

  public Map<String, List<Roster.Host>> upByRack() {
    refresh();
    return upByRack;
  }

  public List<Roster.Host> upIn(String rack) {
    return upByRack().getOrDefault(rack, List.of());
  }

  /** Between hosts that are up, or from one of those to another cluster. */
  public BrokenPaths brokenPaths() {
    refresh();
    if (brokenPaths == null) {
      brokenPaths =
          new BrokenPaths(
              paths.values().stream()
                  .flatMap(List::stream)
                  .filter(path -> isUp(path.getFrom()))
                  .filter(path -> path.getLeavesCluster() || isUp(path.getTo()))
                  .toList());
    }
    return brokenPaths;
  }

  public void noteOverloaded(String host) {
    overloadedAtNanos.putLast(host, scheduler.nowNanos());
  }

  /** Whether a third of the hosts say that they are, so that work taken off one hurts others. */
  public boolean areOverloaded() {
    while (!overloadedAtNanos.isEmpty()
        && scheduler.nowNanos() - overloadedAtNanos.firstEntry().getValue()
            > OVERLOAD_LASTS_NANOS) {
      overloadedAtNanos.pollFirstEntry();
    }
    return overloadedAtNanos.size() > 1 && 3 * overloadedAtNanos.size() >= up().size();
  }

  /** Names the hosts that are too sick or slow to relay, or to be given a vote or the office. */
  public void avoid(Set<String> hosts) {
    unfit = hosts.equals(unfit) ? unfit : Set.copyOf(hosts);
  }

  /** It is the same object until it changes. */
  public Set<String> unfit() {
    return unfit;
  }

  /**
   * How much later than usual that host may be, before replacing it would help. One that stays
   * starved while the others keep up is better replaced.
   */
  public long graceBeforeBlameNanos(String host) {
    Grace asked = graces.get(host);
    boolean lasting = asked != null && scheduler.nowNanos() - asked.sinceNanos() > BURST_NANOS;
    return lasting ? commonGraceNanos() : graceBeforeDownNanos(host);
  }

  /** Whether the host is unfit, and no state gets between it and several that are fit. */
  boolean isCutOff(String host) {
    return unfit.contains(host)
        && brokenPaths().of(host).entrySet().stream()
                .filter(
                    path -> path.getValue().getVia().isEmpty() && !unfit.contains(path.getKey()))
                .count()
            > 1;
  }

  long graceBeforeDownNanos(String host) {
    return Math.max(commonGraceNanos(), askedNanos(host));
  }

  long commonGraceNanos() {
    return strain.graceNanos();
  }

  /** Everyone gets what a third of the hosts or half of the voters need. One host sets nothing. */
  void reviewGrace() {
    strain.setClustersGrace(
        Math.max(
            sharedByMoreThan(up().size() / 3, up().stream().map(host -> host.peer().name())),
            sharedByMoreThan(roster.voters().size() / 2, roster.voters().stream())));
  }

  void heard(String host, HostBeat beat) {
    long now = scheduler.nowNanos();
    long asked = beat.getGraceNanos();
    graces.compute(
        host,
        (_, last) -> asked == 0 ? null : new Grace(asked, last == null ? now : last.sinceNanos()));
    List<BrokenPath> report = beat.getBrokenPathsList();
    if (!report.equals(paths.getOrDefault(host, List.of()))) {
      paths.compute(host, (_, _) -> report.isEmpty() ? null : report);
      brokenPaths = null;
    }
  }

  void forgetBeats() {
    graces.clear();
    paths.clear();
    brokenPaths = null;
  }

  private long sharedByMoreThan(int count, Stream<String> hosts) {
    if (graces.size() <= count) {
      return 0;
    }
    long[] asked = hosts.mapToLong(this::askedNanos).sorted().toArray();
    return asked.length > count ? asked[asked.length - 1 - count] : 0;
  }

  private long askedNanos(String host) {
    Grace asked = graces.get(host);
    return asked == null ? 0 : asked.nanos();
  }

  private boolean isUp(String name) {
    Roster.Host host = roster.host(name);
    return host != null && host.up();
  }

  private void refresh() {
    if (!roster.frozen().equals(madeFrom)) {
      madeFrom = roster.frozen();
      brokenPaths = null;
      up = roster.hosts().stream().filter(Roster.Host::up).toList();
      upByRack =
          up.stream()
              .collect(Collectors.groupingBy(Roster.Host::rack, TreeMap::new, Collectors.toList()));
    }
  }
}
