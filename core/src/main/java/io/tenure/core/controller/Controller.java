package io.tenure.core.controller;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.tenure.core.Settings;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.controller.raft.Neighbours;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.Countersign;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.LeastRelease;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterResult;
import io.tenure.core.wire.RosterSnapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's Raft group, as any of its hosts sees it. It puts the controller's parts together.
 */
public abstract sealed class Controller implements VoterContacts permits ClusterController {

  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  final Ports ports;
  private final Settings settings;
  private final Messenger messenger;
  final Identity identity;
  private final StateMachines machines;
  final RosterMachine roster;
  private final ReleaseFloor floor;
  final Upgrade upgrade;
  private final Strain strain;
  private final PeerTable peers;
  private final KnownAddresses contacts;
  final Consensus consensus;
  private final Proposals proposer;
  private final Electorate electorate;
  private final RelayGroups relayGroups;
  private final Signatory signatory;
  private final PathTable paths;
  final LeaderLink link;
  private final Forwarder forwarder;
  private final Census census;
  private final HostWatch hostWatch;
  final Formation formation;
  final ClusterRecovery recovery;
  final Function<RosterCommand, Async<RosterResult>> changeRoster;
  private final RebuildMachine rebuild = new RebuildMachine();
  private final Function<PendingRebuild, Async<PendingRebuild>> noteRebuild;
  Supplier<RebuildFacts> rebuildFacts = () -> RebuildFacts.NONE;
  private @Nullable Hosts hostsInLog;
  private Runnable advanceListener = () -> {};
  private boolean confirmationDue;

  Controller(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Map<String, String> tags,
      List<Address> seeds) {
    this.ports = ports;
    this.settings = settings;
    this.messenger = messenger;
    identity = new Identity(ports, messenger);
    floor = new ReleaseFloor(ports.release());
    machines = new StateMachines(ports.scheduler(), floor);
    roster = new RosterMachine(ports.self());
    upgrade = new Upgrade(ports, roster, floor);
    strain = new Strain(ports.scheduler());
    messenger.allowGrace(strain::graceNanos);
    peers = new PeerTable(ports.scheduler(), strain, roster);
    contacts = new KnownAddresses(ports, seeds, identity, roster);
    consensus = new Consensus(ports, messenger, identity.disk(), machines, new Surroundings());
    var follower = new LogFollower(ports, messenger, identity, machines);
    paths = new PathTable(ports, messenger, roster, floor, peers);
    link =
        new LeaderLink(
            ports, messenger, tags, identity, contacts, consensus, roster, follower, strain, paths);
    electorate = new Electorate(ports.scheduler(), messenger, consensus, roster);
    relayGroups = new RelayGroups(ports.self().name(), roster, peers);
    signatory =
        new Signatory(
            ports.scheduler(),
            messenger,
            electorate,
            roster,
            this,
            new ThriftyPolls(ports, messenger, this));
    // So that a change of voters is dated when it comes, and not at the next poll.
    link.onBeat(electorate::view);
    link.onBeat(this::confirmIfCaughtUp);
    forwarder = new Forwarder(ports.scheduler(), messenger, identity, link, machines);
    changeRoster =
        register(
            RosterMachine.NAME,
            roster,
            RosterCommand.getDefaultInstance(),
            RosterResult.getDefaultInstance(),
            RosterSnapshot.getDefaultInstance());
    var none = LeastRelease.getDefaultInstance();
    var raiseFloor = register(ReleaseFloor.NAME, floor, none, none, none);
    var noRebuild = PendingRebuild.getDefaultInstance();
    noteRebuild = register(RebuildMachine.NAME, rebuild, noRebuild, noRebuild, noRebuild);
    Runnable checkRelease = () -> upgrade.stopIfTooEarly(link.followed());
    identity.onChange(() -> advanceListener.run());
    link.onChange(() -> advanceListener.run());
    machines.onApplied(() -> advanceListener.run());
    link.onChange(checkRelease);
    machines.onApplied(checkRelease);
    machines.onApplied(rebuild::announce);
    machines.onApplied(roster::announce);
    machines.onApplied(floor::announce);
    Runnable dateLosses =
        () -> {
          if (roster.admitted()) {
            identity.dateLostReplicas(machines.applied(), machines.position(), floor.get());
          }
        };
    roster.onChange(dateLosses);
    floor.onRise(dateLosses);
    link.onBeat(
        () -> {
          if (leading() && !floor.get().atLeast(roster.oldestRelease())) {
            var _ = raiseFloor.apply(ReleaseFloor.raiseTo(roster.oldestRelease()));
          }
        });
    var publisher =
        new LogPublisher(ports, messenger, identity, consensus, machines, roster, relayGroups);
    proposer =
        new Proposals(
            ports.scheduler(),
            messenger,
            identity,
            consensus,
            machines,
            roster,
            upgrade,
            publisher);
    hostWatch =
        new HostWatch(
            ports,
            settings,
            messenger,
            identity,
            contacts,
            consensus,
            publisher,
            roster,
            link,
            peers,
            floor,
            paths,
            changeRoster);
    census = new Census(ports, messenger, identity, contacts, consensus, roster, link);
    var founder = new Founder(ports, identity, consensus, roster, census);
    formation = new Formation(ports, messenger, identity, contacts, roster, census, founder);
    recovery =
        new ClusterRecovery(
            ports,
            messenger,
            identity,
            consensus,
            proposer,
            census,
            founder,
            () -> rebuildFacts.get());
  }

  /**
   * State machines hear nothing until the caller's step is over, so others may start after this.
   */
  public void start() {
    ports
        .scheduler()
        .soon(
            () -> {
              if (!consensus.hasLog()) {
                identity.leaveIfNeverLed();
              }
              consensus.start(identity.era());
              identity.weighDisk(
                  settings.coldStart() != Settings.ColdStart.ASK,
                  () ->
                      RosterMachine.replay(ports.self(), consensus.everything())
                          .lock(ports.self().name()));
              link.start();
            });
  }

  /**
   * Gives the group that once had a host at an address, or 0. A new host takes a silent seed of its
   * leader's group, such as a retired cluster's, as no sign of being in the wrong place.
   */
  public void vouchFor(ToLongFunction<Address> groupOnceAt) {
    census.vouchFor(groupOnceAt);
  }

  /**
   * Says whether a host may be serving something that no other takes part in. Nobody could then
   * tell it that it was replaced, so a second process waits until it must have stopped by itself.
   */
  public void servesAloneIf(Predicate<String> host) {
    hostWatch.servesAloneIf(host);
  }

  /** Completes once a rebuild is sure to hear that damage has cost this host replicas. */
  public Async<Done> noteLostReplicas() {
    return identity.noteLostReplicas();
  }

  /** An operator has told this process that its replicas of later terms were not put back. */
  public long diskDeclaredCurrentAfter() {
    return identity.declaredCurrentAfter();
  }

  /** Whether this host's folder lacks what it had synced in this boot, and is not yet confirmed. */
  public boolean diskWasPutBack() {
    return identity.wasPutBack();
  }

  /** Whether this host's folder was copied, and it has not been admitted since. */
  public boolean diskIsCopy() {
    return identity.isCopy();
  }

  /** Whether this host's disk has been known to be its latest since its machine booted. */
  public boolean hasConfirmedDisk() {
    return identity.evidence().compareTo(DiskEvidence.SAME_BOOT) >= 0;
  }

  /** The cluster's disks are the latest, and so is this host's once its log has caught up. */
  public void confirmOwnDisk() {
    confirmationDue = identity.evidence() != DiskEvidence.RAN_ON || identity.wasPutBack();
    confirmIfCaughtUp();
  }

  private void confirmIfCaughtUp() {
    if (confirmationDue && (consensus.serial() == 0 || consensus.view() != null)) {
      confirmationDue = false;
      identity.confirmDisk();
    }
  }

  /**
   * Gives the tables in which this host cannot tell whether its last records were acknowledged. A
   * rebuild from it leaves those to the operator.
   */
  public void reportUnsureTables(Supplier<Async<List<Integer>>> tables) {
    census.reportUnsureTables(tables);
  }

  /** Gives what {@code cluster recover} shows beside the roster. */
  public void reportRebuildFacts(Supplier<RebuildFacts> facts) {
    rebuildFacts = facts;
  }

  public RebuildMachine rebuild() {
    return rebuild;
  }

  /** On the leader: lets the shards open, and sessions begin, after the rebuild of that era. */
  public Async<Done> endRebuild(long era) {
    var over = PendingRebuild.newBuilder().setEra(era).setOver(true).build();
    return noteRebuild.apply(over).map(_ -> Done.DONE);
  }

  /** On the leader: notes that the survivors of that rebuild are from an earlier day. */
  public Async<Done> distrustRebuild(long era) {
    var outdated = PendingRebuild.newBuilder().setEra(era).setRolledBack(true).build();
    return noteRebuild.apply(outdated).map(_ -> Done.DONE);
  }

  /** Notes an operator's word that the hosts which that rebuild lost are off. */
  public Async<Done> noteSwitchedOff(long era) {
    var off = PendingRebuild.newBuilder().setEra(era).setSinceSwitchedOff(true).build();
    return noteRebuild.apply(off).map(_ -> Done.DONE);
  }

  /** That of the state that this host has applied. Founding and each rebuild begin one. */
  public long era() {
    return machines.era();
  }

  /** Takes no further part in the controller as it was before the rebuild that began that era. */
  public void leaveErasBefore(long era) {
    if (era > identity.era()) {
      ports.probe().count("controller_left_behind");
      census.fence(era);
    }
  }

  /**
   * Stops this host until a rebuild, as its controller's state is known to be false.
   *
   * @param why the rest of a sentence that begins with the host's name
   */
  public void halt(String why) {
    if (!isLeftBehind()) {
      LOG.error("{} {}", ports.self(), why);
      leaveErasBefore(machines.era() + 1);
    }
  }

  /**
   * Whether this host knows of a rebuild that its copy of the controller's state is from before.
   */
  public boolean isLeftBehind() {
    return machines.era() != 0 && machines.era() < identity.era();
  }

  public Roster roster() {
    return roster;
  }

  /**
   * Adds a state machine, before the controller starts. The name is stored, so it never changes.
   *
   * <p>A command given while this host is {@link #leading} commits in that term or never, so a
   * deposed leader's decision cannot take effect late. Any other is forwarded, and tried again for
   * a few seconds. After a refusal the command may still have been committed.
   *
   * @return commits a command from any host; the result arrives once this host has applied it too
   */
  public <C extends Message, R extends Message, S extends Message> Function<C, Async<R>> register(
      String name,
      StateMachine<C, R, S> machine,
      C commandSample,
      R resultSample,
      S snapshotSample) {
    machines.add(name, machine, commandSample, snapshotSample);
    Parser<R> results = StateMachines.parserOf(resultSample);
    return command -> {
      var named =
          ControlCommand.newBuilder().setMachine(name).setBody(command.toByteString()).build();
      return (leading() ? proposer.submit(named) : forwarder.submit(named))
          .map(result -> Formats.parse(results, result));
    };
  }

  /** Random, and chosen by {@code cluster init}; 0 until this host belongs to a cluster. */
  public long clusterId() {
    return identity.clusterId();
  }

  /** Shards in each class, fixed by {@code cluster init}; 0 until known. */
  public int shardCount() {
    return machines.shardCount();
  }

  /** The latest release of which {@link #clusterRuns} is true. */
  public Release leastRelease() {
    return floor.get();
  }

  /**
   * Whether every host of this cluster, up or down, runs that release or a later one. Once true it
   * stays true, since older hosts are refused from then on. Hosts learn it with the log, so after a
   * start it is false until this host has caught up. Read what is new regardless; only send it or
   * store it if this is true.
   */
  public boolean clusterRuns(Release release) {
    return leastRelease().atLeast(release);
  }

  /** Called when {@link #clusterRuns} has become true of a later release. */
  public void onUpgrade(Runnable listener) {
    floor.onRise(listener);
  }

  /** The last position that this host has applied. */
  public long position() {
    return machines.position();
  }

  /**
   * Called after each entry or image, before anybody else hears of it, and whenever the {@link
   * #leader}, the {@link #clusterId} or {@link #isLeftBehind} may have changed. There is one
   * listener.
   */
  public void onAdvance(Runnable listener) {
    advanceListener = listener;
  }

  /** Whether an entry or image is partly applied, so that the state machines may disagree. */
  public boolean isApplying() {
    return machines.isApplying();
  }

  /** Completes once this host has applied the position, or is refused after a short while. */
  public Async<Done> catchUp(long position) {
    if (relayGroups.carryTheLog()) {
      forwarder.askIfOverdue(position);
    }
    return machines.catchUp(position);
  }

  @Override
  public @Nullable Address leader() {
    return link.leader();
  }

  /** Whether this host believes that it leads, and has applied everything from earlier leaders. */
  public boolean leading() {
    return consensus.leadingTerm() != 0;
  }

  /**
   * Called whenever {@link #leading} or {@link #leader} changes, and when a leader is re-elected.
   */
  @Override
  public void onLeadership(Runnable listener) {
    link.onChange(listener);
  }

  /** Completes if a quorum, asked after this call, still has this host as leader. Batched. */
  public Async<Done> confirmLeadership() {
    return proposer.confirmLeadership();
  }

  @Override
  public List<Address> voters() {
    return electorate.addresses();
  }

  @Override
  public List<Address> relays() {
    return relayGroups.own();
  }

  @Override
  public int hostCount() {
    return roster.hosts().size();
  }

  @Override
  public Async<Countersign> signAtOnce(CountersignRequest question) {
    return Async.attempt(() -> Async.of(signatory.sign(ports.self(), question, consensus.view())));
  }

  public Electorate electorate() {
    return electorate;
  }

  /** Whether callers had better go elsewhere, as this host can pass no state on. */
  public boolean isCutOff() {
    return link.isCutOff();
  }

  public PeerTable peers() {
    return peers;
  }

  public PathTable paths() {
    return paths;
  }

  /**
   * The roster; or for a restarted voter that has no leader yet, the one that its log ends with.
   */
  public Hosts lastKnownHosts() {
    if (roster.admitted() || link.leader() != null || !consensus.hasLog()) {
      return roster.frozen();
    }
    if (hostsInLog == null) {
      hostsInLog = RosterMachine.replay(ports.self(), consensus.everything()).frozen();
    }
    return hostsInLog;
  }

  /** On the leader: each voter, and whether it has answered in Raft since this call. */
  public Async<Map<String, Boolean>> callVoters() {
    return new VoterRollCall(ports.scheduler(), consensus).call();
  }

  /**
   * How much longer than usual to wait for an answer, because this host, the leader or much of the
   * cluster is short of CPU. Zero while they keep up.
   */
  @Override
  public long graceNanos() {
    return strain.graceNanos();
  }

  /** That part of {@link #graceNanos()} which is due to this host's own lag. */
  public long ownGraceNanos() {
    return strain.ownGraceNanos();
  }

  /** The shard loop's lag counts as this host's. */
  public void noteShardsGrace(long nanos) {
    strain.setShardsGrace(nanos);
  }

  /** Told at each beat, and whenever {@link #graceNanos()} has been set. */
  public void onGrace(Runnable listener) {
    strain.onChange(listener);
  }

  /** On a voter: stands for election soon, unless that leader is heard from first. */
  public void suspectLeader(Address leader) {
    consensus.suspectLeader(leader);
  }

  /** On the leader: invites a voter to take over. */
  public void handOver(String voter) {
    consensus.handOver(voter);
  }

  private final class Surroundings implements Neighbours {
    @Override
    public long graceNanos() {
      return messenger.allowanceNanos();
    }

    @Override
    public DiskEvidence evidence() {
      return identity.evidence();
    }

    @Override
    public List<Peer> othersIn(ControlImage image) {
      return RosterMachine.replay(ports.self(), image).hosts().stream()
          .map(Roster.Host::peer)
          .filter(peer -> !peer.name().equals(ports.self().name()))
          .toList();
    }

    @Override
    public List<Address> some() {
      return contacts.some();
    }

    @Override
    public boolean mayBeClone(Peer peer) {
      Roster.Host known = roster.host(peer.name());
      return link.leader() != null
          && known != null
          && !known.peer().address().equals(peer.address());
    }
  }
}
