package io.tenure.core.controller;

import io.tenure.core.Settings;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.HostBeatReply;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.RosterResult;
import io.tenure.core.work.Timings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's side of the heartbeat: admits hosts, turns away impostors, marks the dead down. */
final class HostWatch {
  private static final Logger LOG = LoggerFactory.getLogger(HostWatch.class);

  /** So that a silent rack's hosts are marked down together, in few sweeps. */
  private static final long LEAST_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private static final long QUERY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A host that was marked down for being busy is also slow to answer. */
  private static final long LONGEST_QUERY_NANOS = Duration.ofSeconds(4).toNanos();

  /** What this leader has seen of the incarnation on the roster. */
  private static final class Watched {
    long patienceNanos = QUERY_NANOS;
    boolean gone;
    boolean changing;
  }

  private final Ports ports;
  private final Settings settings;
  private final Messenger messenger;
  private final Identity identity;
  private final KnownAddresses contacts;
  private final Consensus consensus;
  private final LogPublisher publisher;
  private final RosterMachine roster;
  private final LeaderLink link;
  private final PeerTable peers;
  private final ReleaseFloor floor;
  private final Silences silences;
  private final VoterKeeper voters;
  private final ReachContest contest;
  private final Function<RosterCommand, Async<RosterResult>> commit;
  private final Map<String, Watched> watched = new HashMap<>();
  private Predicate<String> servesAlone = _ -> false;
  private long beckoned;
  private Scheduler.Timer earlySweep = () -> {};

  HostWatch(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Identity identity,
      KnownAddresses contacts,
      Consensus consensus,
      LogPublisher publisher,
      RosterMachine roster,
      LeaderLink link,
      PeerTable peers,
      ReleaseFloor floor,
      PathTable paths,
      Function<RosterCommand, Async<RosterResult>> commit) {
    this.ports = ports;
    this.settings = settings;
    this.messenger = messenger;
    this.identity = identity;
    this.contacts = contacts;
    this.consensus = consensus;
    this.publisher = publisher;
    this.roster = roster;
    this.link = link;
    this.peers = peers;
    this.floor = floor;
    this.commit = commit;
    silences = new Silences(ports, messenger, roster, peers);
    voters = new VoterKeeper(ports, consensus, roster, peers, commit);
    contest = new ReachContest(ports, messenger, consensus, roster, peers, paths);
    messenger.on(HostBeat.class, Scope.GROUP, this::beat);
    messenger.onDisconnect(this::vacated);
    consensus.onLeadership(this::leadershipChanged);
    link.onBeat(this::sweep);
  }

  void servesAloneIf(Predicate<String> host) {
    servesAlone = host;
  }

  private void leadershipChanged() {
    watched.clear();
    peers.forgetBeats();
    if (consensus.leadingTerm() != 0) {
      silences.begin(link);
      ports.scheduler().soon(this::sweep);
    }
  }

  private Watched watch(String name) {
    return watched.computeIfAbsent(name, _ -> new Watched());
  }

  private void beat(Peer from, HostBeat beat) {
    if (!from.cluster().equals(ports.self().cluster())) {
      return;
    }
    var reply = HostBeatReply.newBuilder().setIncarnation(from.incarnation());
    if (consensus.leadingTerm() == 0) {
      contacts.heard(from.address());
      Address leader = link.leader();
      if (leader != null) {
        reply.setRedirect(leader.text());
      } else {
        reply.setIntroduction(contacts.anyHeard().text());
      }
      messenger.send(from.address(), reply.build());
      return;
    }
    String objection = objection(from, beat);
    if (objection != null) {
      ports.probe().count("controller_host_refused");
      messenger.send(from.address(), reply.setRefused(objection).build());
      return;
    }
    var accepted =
        HostBeatReply.Accepted.newBuilder()
            .setClusterId(identity.clusterId())
            .setEra(identity.era())
            .setTerm(consensus.leadingTerm())
            .setIndex(publisher.pushed())
            .setCutOff(peers.isCutOff(from.name()))
            .setGraceNanos(peers.commonGraceNanos());
    // A host is admitted only once its disk says which cluster and era it is of.
    if (beat.getEra() == identity.era()) {
      heard(from, beat);
      accepted.setDismissedSerial(voters.dismisses(beat) ? beat.getVoterSerial() : 0);
      accepted.setRestNanos(roster.has(from) ? silences.allowRest(from.name(), beat) : 0);
    }
    messenger.send(from.address(), reply.setAccepted(accepted).build());
  }

  private @Nullable String objection(Peer from, HostBeat beat) {
    if (beat.getClusterId() != 0 && beat.getClusterId() != identity.clusterId()) {
      return ("its data folder belongs to another cluster named %s (id %016x, not %016x);"
              + " correct --join, or start it with an empty folder")
          .formatted(from.cluster(), beat.getClusterId(), identity.clusterId());
    }
    if (beat.getEra() > identity.era()) {
      return "a `cluster recover` reached it and did not finish; run that again";
    }
    boolean missedRecovery =
        beat.getEra() != 0
            && beat.getEra() < identity.era()
            && !roster.hasDisk(from.name(), beat.getDisk());
    if (missedRecovery || roster.isLost(beat.getDisk())) {
      return "an operator removed it or declared it lost; start it with an empty data folder";
    }
    var release = new Release(beat.getRelease());
    if (!release.atLeast(floor.get())) {
      return floor.tooOld(release);
    }
    if (ports.release().refuses(release)) {
      return "it runs %1$s, and its leader runs %2$s, which needs %3$s or later; start it with %2$s"
          .formatted(release, ports.release(), Release.OLDEST_PEER);
    }
    Roster.Host first = roster.host(from.name());
    if (first != null && stillThere(first.peer(), from)) {
      // If nothing listens there, this brings the refused connection that says so.
      query(first.peer().address(), QUERY_NANOS);
      return "%s is already running at %s; stop that, or give this host its own name and folder"
          .formatted(first.peer(), first.peer().address());
    }
    if (first != null && !roster.has(from) && mayStillServeAlone(first.peer(), beat)) {
      return "its last process may still be serving a shard's only replica on another machine;"
          + " this one joins once that has been silent for a host lease and a session's length";
    }
    return null;
  }

  /** A process that has lost its address is gone. A silent one may be paused, and has its lease. */
  private boolean stillThere(Peer first, Peer second) {
    if (first.address().equals(second.address())) {
      return false;
    }
    return silences.nanos(first.name())
        < (watch(first.name()).gone
            ? 2 * Timings.BEAT_NANOS
            : Settings.outwaitNanos(settings.hostLease()));
  }

  /**
   * A host goes on saving for a session's length past its lease, unless a backup stops it. A lost
   * address or connection does not prove that it has ended; only its lock does. The copy of a sole
   * voter is a cluster of its own, whatever it waits for.
   */
  private boolean mayStillServeAlone(Peer first, HostBeat second) {
    String name = first.name();
    return roster.lock(name) != 0
        && roster.lock(name) != second.getLock()
        && silences.nanos(name)
            < Settings.outwaitNanos(settings.hostLease().plus(settings.sessionTtl()))
        && !roster.voters().equals(List.of(name))
        && servesAlone.test(name);
  }

  private void heard(Peer from, HostBeat beat) {
    Watched seen = watch(from.name());
    Roster.Host host = roster.host(from.name());
    boolean current = roster.has(from);
    if (host != null && current) {
      // A host that can speak but not hear gets no lease and no new map, so it must go down.
      if (!beat.getDeaf()) {
        silences.heard(host, beat);
      }
      seen.gone = false;
      voters.heard(from.name(), beat);
      peers.heard(from.name(), beat);
    }
    roster.record(
        from.name(),
        new Roster.DiskReading(beat.getFreeBytes(), beat.getCapacityBytes(), beat.getHeapBytes()));
    // A leader of 0.2.0 admits hosts without noting their release, and one of 0.3.0 their lock.
    boolean misfiled =
        roster.release(from.name()).number() != beat.getRelease()
            || roster.lock(from.name()) != beat.getLock();
    if ((host == null || !current || !host.up() || misfiled) && !seen.changing) {
      admit(from, beat, seen);
    }
  }

  /** The beat may be a dead process's, delayed, or come from one that nothing can reach. */
  private void admit(Peer from, HostBeat beat, Watched seen) {
    int term = consensus.leadingTerm();
    seen.changing = true;
    long patienceNanos = seen.patienceNanos;
    seen.patienceNanos = Math.min(2 * patienceNanos, LONGEST_QUERY_NANOS);
    query(from.address(), patienceNanos)
        .then(
            report -> {
              seen.patienceNanos = QUERY_NANOS;
              if (report.getIncarnation() != from.incarnation()
                  || consensus.leadingTerm() != term) {
                return Async.of(RosterResult.getDefaultInstance());
              }
              LOG.info("{} is up at {}", from, from.address());
              silences.end(from.name());
              seen.gone = false;
              var host =
                  named(from)
                      .setAddress(from.address().text())
                      .putAllTags(beat.getTagsMap())
                      .setDisk(beat.getDisk())
                      .setLock(beat.getLock())
                      .setRelease(beat.getRelease())
                      .setUp(true);
              return commit.apply(RosterCommand.newBuilder().setAdmit(host).build());
            })
        .always(() -> seen.changing = false);
  }

  private Async<HostReport> query(Address address, long patienceNanos) {
    Async<HostReport> answer =
        messenger.call(address, HostQuery.getDefaultInstance(), HostReport.class, patienceNanos);
    answer.whenDone(report -> vacated(address, report.getIncarnation()), refusal -> {});
    return answer;
  }

  private void vacated(Address address) {
    vacated(address, null);
  }

  /** No process is at that address, or none but the occupant. */
  private void vacated(Address address, @Nullable Long occupant) {
    if (consensus.leadingTerm() == 0) {
      return;
    }
    for (Roster.Host host : roster.hosts()) {
      Peer peer = host.peer();
      if (peer.address().equals(address) && (occupant == null || occupant != peer.incarnation())) {
        watch(peer.name()).gone = true;
        markDown(host, "its process no longer listens at " + address);
      }
    }
  }

  /** Runs at each of this host's own beats, and between them when a host's time runs out. */
  private void sweep() {
    earlySweep.cancel();
    if (consensus.leadingTerm() == 0) {
      return;
    }
    peers.reviewGrace();
    long soonest = silences.sweep(this::silent);
    for (Roster.Host host : roster.hosts()) {
      if (watch(host.peer().name()).gone) {
        markDown(host, "its process is gone");
      }
    }
    if (soonest < Timings.BEAT_NANOS) {
      earlySweep = ports.scheduler().after(Math.max(soonest, LEAST_GAP_NANOS), this::sweep);
    }
    contest.review();
    if (!contest.isGivingWay()) {
      voters.review();
    }
    beckon();
  }

  /** Without a majority the entry could only commit once an outage is over, and prolong it. */
  private void silent(Roster.Host host) {
    if (!host.up()) {
      return;
    }
    List<String> names = consensus.voterNames();
    long lately = 2 * Timings.BEAT_NANOS + peers.commonGraceNanos();
    long heard =
        names.stream()
            .filter(name -> name.equals(ports.self().name()) || consensus.hearsVoter(name, lately))
            .count();
    if (heard >= Electorate.majorityOf(names.size())) {
      markDown(host, "its heartbeats have stopped");
    }
  }

  /**
   * Shows itself to one host that is down, in turn. A restarted host knows only its seeds and a few
   * past leaders, and those may all be as lost as it is.
   */
  private void beckon() {
    List<Roster.Host> down = roster.hosts().stream().filter(host -> !host.up()).toList();
    if (!down.isEmpty()) {
      Address next = down.get((int) (beckoned++ % down.size())).peer().address();
      messenger.send(next, HostQuery.newBuilder().setClusterId(identity.clusterId()).build());
    }
  }

  private void markDown(Roster.Host host, String reason) {
    Watched seen = watch(host.peer().name());
    if (host.up() && !seen.changing) {
      LOG.info("{} is down: {}", host.peer(), reason);
      ports.probe().count("controller_host_down");
      seen.changing = true;
      commit
          .apply(RosterCommand.newBuilder().setDown(named(host.peer())).build())
          .always(() -> seen.changing = false);
    }
  }

  private static RosterHost.Builder named(Peer peer) {
    return RosterHost.newBuilder().setName(peer.name()).setIncarnation(peer.incarnation());
  }
}
