package io.tenure.core.controller;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.controller.raft.Voter;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterNames;
import io.tenure.core.wire.RosterResult;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the leader carry out the {@link VoterPlan}, one change at a time. */
final class VoterKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(VoterKeeper.class);

  /** Long enough for a process to restart. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  private final Ports ports;
  private final Consensus consensus;
  private final RosterMachine roster;
  private final PeerTable peers;
  private final Function<RosterCommand, Async<RosterResult>> commit;
  private final Map<String, Long> serialsHeld = new HashMap<>();
  private long watchingSinceNanos;
  private long reviewedNanos;
  private boolean changing;

  VoterKeeper(
      Ports ports,
      Consensus consensus,
      RosterMachine roster,
      PeerTable peers,
      Function<RosterCommand, Async<RosterResult>> commit) {
    this.ports = ports;
    this.consensus = consensus;
    this.roster = roster;
    this.peers = peers;
    this.commit = commit;
    watchingSinceNanos = ports.scheduler().nowNanos();
    reviewedNanos = watchingSinceNanos;
    consensus.onLeadership(serialsHeld::clear);
  }

  void heard(String name, HostBeat beat) {
    // A beat from before an appointment must not pass for the loss of the new log.
    if (!changing) {
      serialsHeld.put(name, beat.getVoterSerial());
    }
  }

  /** Whether the beat comes from a voter that is not one, and that no leader will add. */
  boolean dismisses(HostBeat beat) {
    long serial = beat.getVoterSerial();
    if (serial == 0 || changing || Voter.termOf(serial) > consensus.leadingTerm()) {
      return false;
    }
    List<Voter> voters = consensus.settledVoters();
    return voters != null && voters.stream().noneMatch(voter -> voter.serial() == serial);
  }

  void review() {
    List<Voter> voters = consensus.settledVoters();
    if (voters == null || changing) {
      return;
    }
    long now = ports.scheduler().nowNanos();
    if (now - reviewedNanos > Timings.SILENCE_NANOS) {
      // This host was paused, or did not lead, so every voter has its full time again.
      watchingSinceNanos = now;
    }
    reviewedNanos = now;
    var health = new LinkedHashMap<Voter, VoterPlan.Health>();
    voters.forEach(voter -> health.put(voter, healthOf(voter, now)));
    List<String> names = voters.stream().map(Voter::name).toList();
    switch (VoterPlan.next(roster.hosts(), health, roster.domains(), peers.brokenPaths())) {
      case VoterPlan.Add _ when !consensus.mayAdd() -> {}
      case VoterPlan.Add(var candidates) -> {
        Peer host = choose(candidates);
        LOG.info("{} adds {} to the voters {}", ports.self(), host.name(), names);
        serialsHeld.remove(host.name());
        await(consensus.add(host));
      }
      case VoterPlan.Remove(var voter) -> {
        LOG.info("{} removes {} from the voters {}", ports.self(), voter.name(), names);
        ports.probe().count("controller_voter_removed");
        await(consensus.remove(voter));
      }
      case VoterPlan.HandOver(var heir) -> consensus.handOver(heir.name());
      case VoterPlan.Stay() -> publish(names.stream().sorted().toList());
    }
  }

  /** At random, so that one host with a stuck disk does not hold up every attempt. */
  private Peer choose(List<Roster.Host> candidates) {
    List<Roster.Host> fit =
        candidates.stream().filter(host -> !peers.unfit().contains(host.peer().name())).toList();
    List<Roster.Host> best = fit.isEmpty() ? candidates : fit;
    return best.get(ports.random().nextInt(best.size())).peer();
  }

  /** By its answers in Raft, not its heartbeats: only those keep a quorum alive. */
  private VoterPlan.Health healthOf(Voter voter, long now) {
    if (voter.serial() == consensus.serial()) {
      return VoterPlan.Health.LEADING;
    }
    long silence = consensus.silenceNanos(voter);
    long watched = Math.min(silence, now - watchingSinceNanos);
    if (watched > Timings.SILENCE_NANOS && logIsGone(voter)) {
      return VoterPlan.Health.GONE;
    }
    if (watched > PATIENCE_NANOS + peers.graceBeforeDownNanos(voter.name())) {
      return VoterPlan.Health.DEFUNCT;
    }
    return silence > 2 * Timings.BEAT_NANOS ? VoterPlan.Health.SILENT : VoterPlan.Health.ANSWERING;
  }

  private boolean logIsGone(Voter voter) {
    Long held = serialsHeld.get(voter.name());
    return roster.lost(voter.name()) || (held != null && held != voter.serial());
  }

  private void publish(List<String> names) {
    if (!names.equals(roster.voters())) {
      var voters = RosterNames.newBuilder().addAllNames(names);
      await(commit.apply(RosterCommand.newBuilder().setVoters(voters).build()));
    }
  }

  private void await(Async<?> change) {
    changing = true;
    change.always(() -> changing = false);
    change.whenDone(done -> ports.scheduler().soon(this::review), refusal -> {});
  }
}
