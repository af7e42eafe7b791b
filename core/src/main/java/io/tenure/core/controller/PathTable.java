package io.tenure.core.controller;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.PathQuery;
import io.tenure.core.wire.PathReport;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this host knows of its path to each peer, whichever of its threads found that out. Each beat
 * takes it to the leader, whose {@link PeerTable} so has every host's rows. A sound path has no
 * row.
 */
public final class PathTable {
  private static final long PROBE_NANOS = SECONDS.toNanos(1);

  /** So that a beat still fits a small packet. */
  private static final int MOST_REPORTED = 8;

  private final Ports ports;
  private final Messenger messenger;
  private final RosterMachine roster;
  private final ReleaseFloor floor;
  private final PeerTable peers;
  private final Map<Address, Map<Side, BrokenPath>> own = new LinkedHashMap<>();
  private Function<Address, Async<Done>> examiner = _ -> Async.DONE;

  PathTable(
      Ports ports, Messenger messenger, RosterMachine roster, ReleaseFloor floor, PeerTable peers) {
    this.ports = ports;
    this.messenger = messenger;
    this.roster = roster;
    this.floor = floor;
    this.peers = peers;
    messenger.serve(PathProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
    messenger.serve(PathQuery.class, Messenger.Scope.CLUSTER, (_, query) -> answer(query));
    // Control's own probes are small, since a large one could stop the link that keeps leases.
    messenger.onInterruption(
        address -> {
          var _ = examiner.apply(address);
        });
  }

  /** Gives the means to try a path with large packets. */
  public void examineWith(Function<Address, Async<Done>> shardLoop) {
    examiner = shardLoop;
  }

  /** Null takes back what that thread had found. */
  public void note(Side thread, Address to, @Nullable BrokenPath finding) {
    own.computeIfAbsent(to, _ -> new EnumMap<>(Side.class)).compute(thread, (_, _) -> finding);
    own.values().removeIf(Map::isEmpty);
  }

  /** See {@link PeerTable#brokenPaths}. */
  public BrokenPaths ofCluster() {
    return peers.brokenPaths();
  }

  /** The same, after these voters and a few ends of broken paths have all just tried each other. */
  public Async<BrokenPaths> afterTrying(List<String> voters) {
    Stream<String> ends =
        ofCluster().all().stream()
            .filter(path -> !path.getLeavesCluster())
            .flatMap(path -> Stream.of(path.getFrom(), path.getTo()));
    List<String> hosts =
        Stream.concat(voters.stream(), ends.limit(MOST_REPORTED)).distinct().toList();
    var query = PathQuery.newBuilder().addAllHosts(hosts).build();
    List<String> asked = floor.get().atLeast(Release.V0_5) ? hosts : List.of();
    return Async.each(
            named(asked),
            host -> messenger.call(host.peer().address(), query, PathReport.class, 2 * PROBE_NANOS))
        .map(
            reports ->
                new BrokenPaths(
                    Stream.concat(
                            ofCluster().all().stream(),
                            reports.stream().flatMap(report -> report.getBrokenList().stream()))
                        .toList()));
  }

  /** Whether the host answers now, by a path that is not known to drop large packets. */
  Async<Boolean> reaches(Roster.Host host) {
    return messenger
        .call(host.peer().address(), PathProbe.getDefaultInstance(), PathProbe.class, PROBE_NANOS)
        .handle(_ -> Async.of(!isNarrow(host)), _ -> Async.of(false));
  }

  /** The same, with large packets tried first if small ones pass. */
  Async<Boolean> examine(Roster.Host host) {
    return reaches(host)
        .then(
            reached ->
                reached
                    ? examiner.apply(host.peer().address()).map(_ -> !isNarrow(host))
                    : Async.of(false));
  }

  boolean isBroken(Roster.Host host) {
    return own.containsKey(host.peer().address());
  }

  boolean isNarrow(Roster.Host host) {
    return own.getOrDefault(host.peer().address(), Map.of()).values().stream()
        .anyMatch(BrokenPath::getDropsLarge);
  }

  /** For a beat. Paths to voters come first, and then those with no way around. */
  List<BrokenPath> report() {
    if (own.isEmpty() || !floor.get().atLeast(Release.V0_5)) {
      return List.of();
    }
    return own.values().stream()
        .map(found -> Objects.requireNonNullElse(found.get(Side.SHARDS), found.get(Side.CONTROL)))
        .sorted(
            Comparator.<BrokenPath, Boolean>comparing(
                    path -> !roster.voters().contains(path.getTo()))
                .thenComparing(path -> !path.getVia().isEmpty()))
        .limit(MOST_REPORTED)
        .toList();
  }

  private Async<PathReport> answer(PathQuery query) {
    var report = PathReport.newBuilder();
    return Async.each(
            named(query.getHostsList()),
            host -> reaches(host).map(reached -> reached ? report : report.addBroken(pathTo(host))))
        .map(_ -> report.build());
  }

  private BrokenPath.Builder pathTo(Roster.Host host) {
    return BrokenPath.newBuilder()
        .setFrom(ports.self().name())
        .setTo(host.peer().name())
        .setDropsLarge(isNarrow(host));
  }

  private List<Roster.Host> named(List<String> names) {
    return names.stream().map(roster::host).filter(Objects::nonNull).toList();
  }
}
