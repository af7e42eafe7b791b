package io.tenure.core.controller;

import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.partitioningBy;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ReachQuery;
import io.tenure.core.wire.ReachReport;
import io.tenure.core.work.Timings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader give way to a voter that reaches more hosts. Hosts are marked down by the leader's
 * hearing alone, so one lost route of its own would otherwise cost the cluster all that lie behind
 * it. Each handover raises the leader's reach, so under a lasting cut the office comes to rest.
 */
final class ReachContest {
  private static final Logger LOG = LoggerFactory.getLogger(ReachContest.class);
  private static final long PROBE_NANOS = SECONDS.toNanos(1);

  /** Between rounds that find no better voter, while the same hosts are down. */
  private static final long REST_NANOS = SECONDS.toNanos(5);

  private static final int MOST_NAMED = 8;

  /**
   * A host that is starting or stopping may answer one count and miss the other. A broken path has
   * lasted longer.
   */
  private static final int ROUNDS_TO_LOSE = 2;

  private record Count(String voter, int hosts) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Consensus consensus;
  private final RosterMachine roster;
  private final PeerTable peers;
  private final PathTable paths;
  private List<String> missed = List.of();
  private long beganNanos;
  private boolean running;
  private int roundsLost;

  ReachContest(
      Ports ports,
      Messenger messenger,
      Consensus consensus,
      RosterMachine roster,
      PeerTable peers,
      PathTable paths) {
    this.ports = ports;
    this.messenger = messenger;
    this.consensus = consensus;
    this.roster = roster;
    this.peers = peers;
    this.paths = paths;
    messenger.serve(ReachQuery.class, Messenger.Scope.CLUSTER, (_, query) -> answer(query));
    consensus.onLeadership(this::forget);
  }

  /** Whether the voters had better stay as they are, for a successor to judge. */
  boolean isGivingWay() {
    return roundsLost > 0 && roundsLost <= 2 * ROUNDS_TO_LOSE;
  }

  /** On the leader, at each beat. */
  void review() {
    List<String> down =
        roster.hosts().stream()
            .filter(host -> !host.up() || paths.isBroken(host))
            .map(ReachContest::name)
            .toList();
    long now = ports.scheduler().nowNanos();
    if (down.isEmpty()) {
      forget();
    } else if (!running
        && (isGivingWay() || !down.equals(missed) || now - beganNanos >= REST_NANOS)) {
      missed = down;
      beganNanos = now;
      running = true;
      int term = consensus.leadingTerm();
      boolean known = roster.hosts().stream().anyMatch(paths::isBroken);
      betterVoters(known)
          .whenDone(
              better -> conclude(term, better, known ? 1 : ROUNDS_TO_LOSE), _ -> running = false);
    }
  }

  private void forget() {
    missed = List.of();
    roundsLost = 0;
  }

  /** Unless a path is known to be broken, this host counts only if a voter finds a missed host. */
  private Async<List<Count>> betterVoters(boolean known) {
    Async<Integer> counted = known ? count(roster.hosts(), paths::reaches) : null;
    var some = new ArrayList<>(missed);
    if (some.size() > MOST_NAMED) {
      Collections.shuffle(some, ports.random());
    }
    var query =
        ReachQuery.newBuilder().addAllMissed(some.stream().limit(MOST_NAMED).toList()).build();
    List<Roster.Host> voters = roster.hosts().stream().filter(this::mayTakeOver).toList();
    return Async.each(voters, voter -> ask(voter, query))
        .then(
            counts ->
                counts.stream().allMatch(count -> count.hosts() == 0)
                    ? Async.of(List.of())
                    : requireNonNullElseGet(counted, () -> count(roster.hosts(), paths::reaches))
                        .map(own -> counts.stream().filter(count -> count.hosts() > own).toList()));
  }

  /** A drained or sick voter would hand the office on, perhaps back here. */
  private boolean mayTakeOver(Roster.Host host) {
    String name = name(host);
    return host.up()
        && !name.equals(ports.self().name())
        && consensus.hearsVoter(name, 2 * Timings.BEAT_NANOS)
        && !paths.isNarrow(host)
        && !roster.domains().isDrained(host)
        && !peers.unfit().contains(name);
  }

  private Async<Count> ask(Roster.Host voter, ReachQuery query) {
    long timeout = 3 * PROBE_NANOS + 2 * messenger.allowanceNanos();
    return messenger
        .call(voter.peer().address(), query, ReachReport.class, timeout)
        .orElse(ReachReport.getDefaultInstance())
        .map(report -> new Count(name(voter), report.getHosts()));
  }

  private void conclude(int term, List<Count> better, int roundsToLose) {
    running = false;
    roundsLost = better.isEmpty() || consensus.leadingTerm() != term ? 0 : roundsLost + 1;
    if (roundsLost >= roundsToLose) {
      String heir = Collections.max(better, Comparator.comparingInt(Count::hosts)).voter();
      LOG.warn(
          "{} gives way to {}, which reaches more hosts; check its routes to {}",
          ports.self(),
          heir,
          missed);
      ports.probe().count("controller_leader_outreached");
      consensus.handOver(heir);
    }
  }

  /** Hosts that are down are most often dead, and then the rest need not be troubled. */
  private Async<ReachReport> answer(ReachQuery query) {
    Map<Boolean, List<Roster.Host>> named =
        roster.hosts().stream()
            .collect(partitioningBy(host -> query.getMissedList().contains(name(host))));
    return count(named.getOrDefault(true, List.of()), paths::examine)
        .then(
            found ->
                found == 0
                    ? Async.of(0)
                    : count(named.getOrDefault(false, List.of()), paths::reaches)
                        .map(rest -> found + rest))
        .map(hosts -> ReachReport.newBuilder().setHosts(hosts).build());
  }

  private Async<Integer> count(
      List<Roster.Host> hosts, Function<Roster.Host, Async<Boolean>> reaches) {
    return Async.each(hosts, reaches).map(answers -> Collections.frequency(answers, true));
  }

  private static String name(Roster.Host host) {
    return host.peer().name();
  }
}
