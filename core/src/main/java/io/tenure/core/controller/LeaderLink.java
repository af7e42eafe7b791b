package io.tenure.core.controller;

import static java.util.function.Predicate.not;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.HostBeat;
import io.tenure.core.wire.HostBeatReply;
import io.tenure.core.wire.RelayedPush;
import io.tenure.core.work.Timings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every host's side of the heartbeat: finds the leader, reports to it, and notices its loss. */
final class LeaderLink {

  private static final Logger LOG = LoggerFactory.getLogger(LeaderLink.class);

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final KnownAddresses contacts;
  private final Consensus consensus;
  private final RosterMachine roster;
  private final LogFollower follower;
  private final Vetting vetting;
  private final Strain strain;
  private final PathTable paths;
  private final HostBeat constant;
  private final List<Runnable> listeners = new ArrayList<>();
  private final List<Runnable> onBeat = new ArrayList<>();
  private final Set<Address> triedThisBeat = new LinkedHashSet<>();
  private @Nullable Address leader;
  private int term;
  private @Nullable Peer lastLeader;
  private long heardNanos;
  private long allowedRestNanos;
  private long sentNanos;
  private long sentGraceNanos;
  private boolean answered;
  private boolean cutOff;
  private Roster.@Nullable DiskReading frozen;

  LeaderLink(
      Ports ports,
      Messenger messenger,
      Map<String, String> tags,
      Identity identity,
      KnownAddresses contacts,
      Consensus consensus,
      RosterMachine roster,
      LogFollower follower,
      Strain strain,
      PathTable paths) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.contacts = contacts;
    this.consensus = consensus;
    this.roster = roster;
    this.follower = follower;
    this.strain = strain;
    this.paths = paths;
    vetting = new Vetting(ports, messenger, identity, contacts.seeds());
    constant =
        HostBeat.newBuilder()
            .setDisk(identity.disk())
            .setLock(ports.disk().lock())
            .setRelease(ports.release().number())
            .putAllTags(tags)
            .build();
    // Not limited to this cluster's id, so that a host with the wrong one is told.
    messenger.on(HostBeatReply.class, Scope.GROUP, this::replied);
    messenger.on(ControlPush.class, Scope.CLUSTER, this::pushed);
    messenger.on(RelayedPush.class, Scope.CLUSTER, (_, relayed) -> passedOn(relayed));
    messenger.onDisconnect(
        address -> {
          // Nothing would make a leader follow itself again.
          if (address.equals(leader) && consensus.leadingTerm() == 0) {
            drop();
          }
        });
    consensus.onLeadership(this::ownLeadershipChanged);
  }

  /** Has that process send the leader a beat at once. */
  static HostBeatReply summons(long incarnation, Address leader) {
    return HostBeatReply.newBuilder()
        .setIncarnation(incarnation)
        .setRedirect(leader.text())
        .build();
  }

  void start() {
    // A voter's disk gives it a roster, and so a rest, before it has sent anything.
    sentNanos = ports.scheduler().nowNanos() - Timings.SUCCESSION_NANOS;
    tick();
    ports.scheduler().every(Timings.BEAT_NANOS, this::tick);
  }

  @Nullable Address leader() {
    return leader;
  }

  /** The process that this host follows; null if there is none, or it leads itself. */
  @Nullable Peer followed() {
    return lastLeader != null && lastLeader.address().equals(leader) ? lastLeader : null;
  }

  /** As the leader last said. The log cannot tell it, since its large entries may not get here. */
  boolean isCutOff() {
    return cutOff && leader != null && consensus.leadingTerm() == 0;
  }

  /** See {@link Vetting#doubt}. */
  @Nullable String doubt() {
    return vetting.doubt();
  }

  /** For how long a host that led before this one has been silent; 0 for any other. */
  long silenceOfLastLeader(String name) {
    return lastLeader != null && name.equals(lastLeader.name())
        ? ports.scheduler().nowNanos() - heardNanos
        : 0;
  }

  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** For work that may as well share the beat's timer, since waking is most of an idle cost. */
  void onBeat(Runnable task) {
    onBeat.add(task);
  }

  /** Leaves the present leader, whose era is over. */
  void drop() {
    if (leader != null) {
      leader = null;
      listeners.forEach(Runnable::run);
    }
  }

  /** A leader shows itself to the hosts that are down, which its pushes do not reach. */
  void beckonedBy(Address caller) {
    if (leader == null) {
      tryOnce(caller);
    }
  }

  void freezeDiskReading() {
    frozen = readDisk();
  }

  private Roster.DiskReading readDisk() {
    return new Roster.DiskReading(
        ports.disk().freeBytes(), ports.disk().capacityBytes(), ports.heapBytes());
  }

  private void ownLeadershipChanged() {
    if (consensus.leadingTerm() != 0) {
      LOG.info("{} leads its controller in term {}", ports.self(), consensus.leadingTerm());
      ports.probe().count("controller_elected");
      follow(ports.self().address(), consensus.leadingTerm());
    } else {
      // Should this host be elected again, its predecessor's silence ended long ago.
      lastLeader = null;
      drop();
    }
  }

  private void tick() {
    triedThisBeat.clear();
    strain.beat();
    boolean silent =
        ports.scheduler().nowNanos() - heardNanos
            > Timings.SILENCE_NANOS + allowedRestNanos + strain.graceNanos();
    if (silent && consensus.leadingTerm() == 0) {
      drop();
    }
    if (!resting()) {
      (leader != null ? List.of(leader) : candidates()).forEach(this::tryOnce);
    }
    onBeat.forEach(Runnable::run);
  }

  private List<Address> candidates() {
    return Stream.concat(
            (awaitsSuccessor() ? contacts.likely() : contacts.some()).stream(),
            consensus.voterAddresses().stream().filter(not(ports.self().address()::equals)))
        .toList();
  }

  /** A host that has fallen behind tells its leader at once, as it may not be on time again. */
  private boolean resting() {
    long rest = restNanos();
    return rest > 0
        && ports.scheduler().nowNanos() - sentNanos < rest + Timings.BEAT_NANOS / 8
        && (leader == null || strain.ownGraceNanos() <= sentGraceNanos);
  }

  /** A beat with no answer may be lost, unless answers are known to be slow. */
  private long restNanos() {
    long longest = Silences.longestRestNanos(roster);
    if (leader == null) {
      return longest;
    }
    return answered ? allowedRestNanos : Math.min(longest, strain.graceNanos());
  }

  /**
   * A new leader announces itself to every host that is up. If they all searched at random
   * meanwhile, their dialling would hold up the election.
   */
  private boolean awaitsSuccessor() {
    return lastLeader != null
        && ports.scheduler().nowNanos() - heardNanos < Timings.SUCCESSION_NANOS;
  }

  private void tryOnce(Address candidate) {
    if (triedThisBeat.add(candidate)) {
      beat(candidate);
    }
  }

  private void beat(Address to) {
    if (identity.synced()) {
      sentNanos = ports.scheduler().nowNanos();
      sentGraceNanos = strain.ownGraceNanos();
      answered = false;
      Roster.DiskReading disk = frozen == null ? readDisk() : frozen;
      messenger.send(
          to,
          constant.toBuilder()
              .setClusterId(identity.clusterId())
              .setEra(identity.era())
              .setFreeBytes(disk.freeBytes())
              .setCapacityBytes(disk.capacityBytes())
              .setHeapBytes(disk.heapBytes())
              .setVoterSerial(consensus.serial())
              .setGraceNanos(sentGraceNanos)
              .setDeaf(isDeaf())
              .addAllBrokenPaths(paths.report())
              .build());
    }
  }

  /** A new leader's first answer ends it, so an election costs a host one beat at most. */
  private boolean isDeaf() {
    return leader == null
        && ports.scheduler().nowNanos() - heardNanos > Timings.DEAF_NANOS + strain.graceNanos();
  }

  private void replied(Peer from, HostBeatReply reply) {
    if (reply.getIncarnation() != ports.self().incarnation()) {
      return;
    }
    switch (reply.getOutcomeCase()) {
      case ACCEPTED -> accepted(from, reply.getAccepted());
      case REFUSED -> {
        if (!reply.getRefused().equals(roster.refusal())) {
          LOG.warn("{} is refused by {}: {}", ports.self(), from, reply.getRefused());
        }
        roster.refusal(reply.getRefused());
      }
      case REDIRECT -> {
        answered = false;
        tryOnce(new Address(reply.getRedirect()));
      }
      case INTRODUCTION -> contacts.introduced(new Address(reply.getIntroduction()));
      case OUTCOME_NOT_SET -> {}
    }
  }

  private void accepted(Peer from, HostBeatReply.Accepted accepted) {
    boolean foreign = identity.clusterId() != 0 && identity.clusterId() != accepted.getClusterId();
    if (foreign
        || accepted.getEra() < identity.era()
        || !vetting.allows(accepted.getClusterId(), from.address(), () -> beat(from.address()))) {
      return;
    }
    roster.refusal(null);
    if (accepted.getEra() > identity.era()) {
      drop();
      consensus.fence(accepted.getEra());
      identity.join(accepted.getClusterId(), accepted.getEra()).always(() -> beat(from.address()));
    } else if (identity.synced()) {
      consensus.dismiss(accepted.getDismissedSerial());
      heard(from, accepted.getTerm());
      if (from.address().equals(leader) && consensus.leadingTerm() == 0) {
        cutOff = accepted.getCutOff();
        strain.setClustersGrace(accepted.getGraceNanos());
        allowedRestNanos = accepted.getRestNanos();
        answered = true;
      }
      follower.leaderHas(from.address(), accepted.getIndex());
    }
  }

  private void pushed(Peer from, ControlPush push) {
    if (mayTake(push)) {
      heard(from, push.getTerm());
      follower.take(from.address(), push);
    } else if (push.getEra() >= identity.era()) {
      tryOnce(from.address());
    } else {
      consensus.heardInEra(from, push.getEra());
    }
  }

  /**
   * Its entries are committed, whoever brings them. But it does not show that the leader is near.
   */
  private void passedOn(RelayedPush relayed) {
    RelayedPush last = relayed.toBuilder().clearOnward().build();
    relayed.getOnwardList().forEach(next -> messenger.send(new Address(next), last));
    if (mayTake(relayed.getPush())) {
      follower.take(new Address(relayed.getLeader()), relayed.getPush());
    }
  }

  private boolean mayTake(ControlPush push) {
    return push.getEra() == identity.era() && identity.synced() && roster.refusal() == null;
  }

  private void heard(Peer from, int itsTerm) {
    if (consensus.leadingTerm() != 0
        || from.equals(ports.self())
        || (leader != null && itsTerm < term)) {
      return;
    }
    lastLeader = from;
    heardNanos = ports.scheduler().nowNanos();
    if (!from.address().equals(leader) || itsTerm != term) {
      follow(from.address(), itsTerm);
    }
  }

  private void follow(Address address, int itsTerm) {
    leader = address;
    term = itsTerm;
    allowedRestNanos = 0;
    identity.rememberLeader(address);
    beat(address);
    listeners.forEach(Runnable::run);
  }
}
