package io.tenure.core.controller;

import static java.util.Objects.requireNonNullElse;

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
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRecoverReply;
import io.tenure.core.wire.ClusterRecoverRequest;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.Countersign;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.LeastRelease;
import io.tenure.core.wire.PendingRebuild;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.RosterNames;
import io.tenure.core.wire.RosterResult;
import io.tenure.core.wire.RosterSnapshot;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One host's controller: puts the parts together, and takes the operator's commands. */
public final class ClusterController implements Controller {

  /** A cluster that {@link #init} has made. */
  public record Formed(
      String cluster, String clusterId, int shards, List<String> hosts, List<String> voters) {}

  /**
   * What a recovery would do, or did.
   *
   * @param lost hosts on the roster that do not answer
   * @param rebuild whether the controller has no leader, and so is rebuilt
   * @param source the host whose knowledge the cluster goes on from
   * @param tags by host, as the source last knew them
   * @param facts absent, as {@code tags} is, in the answer of a host before 0.4.0
   * @param coldStart what an operator must decide, if the cluster waits for word of its disks
   * @param awaitedVoters those that a restarted majority waits for; absent before 0.4.1
   */
  public record RecoveryPlan(
      String cluster,
      List<String> survivors,
      List<String> lost,
      boolean rebuild,
      String source,
      Map<String, Map<String, String>> tags,
      @Nullable RebuildFacts facts,
      @Nullable String coldStart,
      @Nullable List<String> awaitedVoters) {
    public RecoveryPlan withColdStart(@Nullable String question) {
      return new RecoveryPlan(
          cluster, survivors, lost, rebuild, source, tags, facts, question, awaitedVoters);
    }
  }

  /**
   * The cluster as this host sees it. See {@link #problem}.
   *
   * @param release this host's own; one before 0.3.1 gives none
   */
  public record Status(
      boolean formed,
      @Nullable String leader,
      List<String> voters,
      int votersWanted,
      List<Member> hosts,
      @Nullable String problem,
      @Nullable String release) {}

  /** A host on the roster. */
  public record Member(
      String name,
      String address,
      boolean up,
      Map<String, String> tags,
      boolean voter,
      String release) {}

  private static final Logger LOG = LoggerFactory.getLogger(ClusterController.class);
  private static final String REBUILD =
      "If its cluster has no leader, see `tenure cluster recover`";

  private final Ports ports;
  private final Settings settings;
  private final Messenger messenger;
  private final Identity identity;
  private final StateMachines machines;
  private final RosterMachine roster;
  private final ReleaseFloor floor;
  private final Upgrade upgrade;
  private final Strain strain;
  private final Graces graces;
  private final KnownAddresses contacts;
  private final Consensus consensus;
  private final Proposals proposer;
  private final Electorate electorate;
  private final RelayGroups relayGroups;
  private final Signatory signatory;
  private final PathTable paths;
  private final LeaderLink link;
  private final Forwarder forwarder;
  private final Census census;
  private final HostWatch hostWatch;
  private final Formation formation;
  private final ClusterRecovery recovery;
  private final Function<RosterCommand, Async<RosterResult>> changeRoster;
  private final RebuildMachine rebuild = new RebuildMachine();
  private final Function<PendingRebuild, Async<PendingRebuild>> noteRebuild;
  private Supplier<RebuildFacts> rebuildFacts = () -> RebuildFacts.NONE;
  private @Nullable Hosts hostsInLog;
  private Runnable advanceListener = () -> {};
  private boolean confirmationDue;

  /**
   * Throws a refusal if the disk is another host's, or of an unknown format.
   *
   * @param seeds where to look for the cluster; hosts of other clusters among them are ignored
   */
  public ClusterController(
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
    graces = new Graces(ports.scheduler(), strain, roster);
    contacts = new KnownAddresses(ports, seeds, identity, roster);
    consensus = new Consensus(ports, messenger, identity.disk(), machines, new Surroundings());
    var follower = new LogFollower(ports, messenger, identity, machines);
    paths = new PathTable(ports, messenger, roster, floor);
    link =
        new LeaderLink(
            ports, messenger, tags, identity, contacts, consensus, roster, follower, strain, paths);
    electorate = new Electorate(ports.scheduler(), messenger, consensus, roster);
    relayGroups = new RelayGroups(ports.self().name(), roster);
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
            graces,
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

  @Override
  public void vouchFor(ToLongFunction<Address> groupOnceAt) {
    census.vouchFor(groupOnceAt);
  }

  @Override
  public void servesAloneIf(Predicate<String> host) {
    hostWatch.servesAloneIf(host);
  }

  @Override
  public void avoid(Set<String> unfit) {
    roster.avoid(unfit);
  }

  /** Completes once a rebuild is sure to hear that damage has cost this host replicas. */
  public Async<Done> noteLostReplicas() {
    return identity.noteLostReplicas();
  }

  @Override
  public long diskDeclaredCurrentAfter() {
    return identity.declaredCurrentAfter();
  }

  @Override
  public void confirmOwnDisk() {
    confirmationDue = identity.evidence() != DiskEvidence.RAN_ON;
    confirmIfCaughtUp();
  }

  private void confirmIfCaughtUp() {
    if (confirmationDue && (consensus.serial() == 0 || consensus.view() != null)) {
      confirmationDue = false;
      identity.confirmDisk();
    }
  }

  @Override
  public void reportUnsureTables(Supplier<Async<List<Integer>>> tables) {
    census.reportUnsureTables(tables);
  }

  @Override
  public void reportRebuildFacts(Supplier<RebuildFacts> facts) {
    rebuildFacts = facts;
  }

  @Override
  public RebuildMachine rebuild() {
    return rebuild;
  }

  @Override
  public Async<Done> endRebuild(long era) {
    var over = PendingRebuild.newBuilder().setEra(era).setOver(true).build();
    return noteRebuild.apply(over).map(_ -> Done.DONE);
  }

  @Override
  public Async<Done> distrustRebuild(long era) {
    var outdated = PendingRebuild.newBuilder().setEra(era).setRolledBack(true).build();
    return noteRebuild.apply(outdated).map(_ -> Done.DONE);
  }

  @Override
  public Async<Done> noteSwitchedOff(long era) {
    var off = PendingRebuild.newBuilder().setEra(era).setSinceSwitchedOff(true).build();
    return noteRebuild.apply(off).map(_ -> Done.DONE);
  }

  @Override
  public long era() {
    return machines.era();
  }

  @Override
  public void leaveErasBefore(long era) {
    if (era > identity.era()) {
      ports.probe().count("controller_left_behind");
      census.fence(era);
    }
  }

  @Override
  public void halt(String why) {
    if (!isLeftBehind()) {
      LOG.error("{} {}", ports.self(), why);
      leaveErasBefore(machines.era() + 1);
    }
  }

  @Override
  public boolean isLeftBehind() {
    return machines.era() != 0 && machines.era() < identity.era();
  }

  public Roster roster() {
    return roster;
  }

  public Status status() {
    Address leader = link.leader();
    return new Status(
        identity.clusterId() != 0,
        roster.hosts().stream()
            .filter(host -> host.up() && host.peer().address().equals(leader))
            .map(host -> host.peer().name())
            .findFirst()
            .orElse(null),
        roster.voters(),
        VoterPlan.wanted(roster.hosts(), roster.domains()),
        roster.hosts().stream().map(this::describe).toList(),
        problem(),
        ports.release().toString());
  }

  private Member describe(Roster.Host host) {
    String name = host.peer().name();
    return new Member(
        name,
        host.peer().address().text(),
        host.up(),
        host.tags(),
        roster.voters().contains(name),
        roster.release(name).toString());
  }

  /** For labs: heartbeats repeat the present reading from now on. */
  public void freezeDiskReading() {
    link.freezeDiskReading();
  }

  /** Why this host is not a working member of its cluster, for an operator; null if it is. */
  public @Nullable String problem() {
    if (roster.refusal() != null) {
      return ports.self() + " is refused by its cluster: " + roster.refusal();
    } else if (identity.clusterId() == 0) {
      return ports.self()
          + " "
          + requireNonNullElse(
              link.doubt(), "has found no cluster; check --join, or run `tenure cluster init`");
    } else if (isLeftBehind()) {
      return "%s serves nothing, as its controller was rolled back or is from before a rebuild. If it was declared lost, start it with an empty folder. %s"
          .formatted(ports.self(), REBUILD);
    } else if (link.leader() == null && !consensus.awaitedVoters().isEmpty()) {
      return ("%1$s reaches no leader of its cluster's controller, as it has restarted and waits for %2$s."
              + " Start them; or, if no running host's disk was put back, run `tenure cluster recover --resume-without %2$s`")
          .formatted(ports.self(), String.join(",", consensus.awaitedVoters()));
    } else if (link.leader() == null) {
      return ports.self()
          + " reaches no leader of its cluster's controller; if that lasts, see `tenure cluster recover`";
    } else if (!roster.admitted()) {
      return ports.self() + " is joining its cluster";
    }
    return upgrade.isUnfinished() ? upgrade.obstacle() : null;
  }

  /**
   * Forms a cluster from the running hosts, unless any of them belongs to one.
   *
   * @param shards in each class; null to go by the number of hosts
   */
  public Async<Formed> init(@Nullable Integer shards) {
    return formation.init(shards);
  }

  /** Takes hosts that hold nothing off the roster. Their disks are refused from then on. */
  public Async<?> remove(List<String> hosts) {
    var names = RosterNames.newBuilder().addAllNames(hosts);
    return changeRoster.apply(RosterCommand.newBuilder().setLose(names).build());
  }

  /** Changes nothing. */
  public Async<RecoveryPlan> planRecovery() {
    return recovery.recover(ClusterRecoverRequest.getDefaultInstance()).map(this::describe);
  }

  /**
   * Declares hosts lost for good, provided that the plan is still what the operator agreed to.
   * While the controller works, any of the plan's lost hosts may be named; otherwise all must be.
   */
  public Async<RecoveryPlan> recover(
      List<String> lost, boolean rebuild, RecoveryOption... options) {
    return recover(lost, rebuild, 0, options);
  }

  /** The same, for disks that were put back: the group's next era is to be above that one. */
  public Async<RecoveryPlan> recover(
      List<String> lost, boolean rebuild, int aboveEra, RecoveryOption... options) {
    List<RecoveryOption> given = List.of(options);
    var request =
        ClusterRecoverRequest.newBuilder()
            .setConfirmed(true)
            .addAllLost(lost)
            .setRebuild(rebuild)
            .setAboveEra(aboveEra)
            .setGather(
                given.contains(RecoveryOption.GATHER)
                    || (given.contains(RecoveryOption.PUT_BACK) && !rebuild))
            .setPutBack(given.contains(RecoveryOption.PUT_BACK))
            .setUnchanged(given.contains(RecoveryOption.UNCHANGED))
            .setSwitchedOff(given.contains(RecoveryOption.SWITCHED_OFF));
    return recovery.recover(request.build()).map(this::describe);
  }

  /** Has a restarted majority of the voters go on without the others. Completes with a leader. */
  public Async<Done> resumeWithout(List<String> absent) {
    return recovery
        .resumeWithout(absent)
        .then(
            _ -> Delays.until(ports.scheduler(), Timings.SUCCESSION_NANOS, () -> leader() != null))
        .map(
            led -> {
              if (!led) {
                throw new Refusal(
                    ErrorCode.UNKNOWN,
                    "the voters have your word, but no leader yet; see `tenure status`");
              }
              return Done.DONE;
            });
  }

  private RecoveryPlan describe(ClusterRecoverReply reply) {
    return new RecoveryPlan(
        ports.self().cluster(),
        List.copyOf(reply.getSurvivorsList()),
        List.copyOf(reply.getLostList()),
        reply.getRebuild(),
        reply.getSource(),
        reply.getHostsList().stream()
            .collect(Collectors.toMap(RosterHost::getName, RosterHost::getTagsMap)),
        rebuildFacts.get(),
        null,
        List.copyOf(reply.getAwaitedVotersList()));
  }

  @Override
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

  @Override
  public long clusterId() {
    return identity.clusterId();
  }

  @Override
  public int shardCount() {
    return machines.shardCount();
  }

  @Override
  public Release leastRelease() {
    return floor.get();
  }

  @Override
  public void onUpgrade(Runnable listener) {
    floor.onRise(listener);
  }

  @Override
  public long position() {
    return machines.position();
  }

  @Override
  public void onAdvance(Runnable listener) {
    advanceListener = listener;
  }

  @Override
  public boolean isApplying() {
    return machines.isApplying();
  }

  @Override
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

  @Override
  public boolean leading() {
    return consensus.leadingTerm() != 0;
  }

  @Override
  public void onLeadership(Runnable listener) {
    link.onChange(listener);
  }

  @Override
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

  @Override
  public Electorate electorate() {
    return electorate;
  }

  @Override
  public PathTable paths() {
    return paths;
  }

  @Override
  public Hosts lastKnownHosts() {
    if (roster.admitted() || link.leader() != null || !consensus.hasLog()) {
      return roster.frozen();
    }
    if (hostsInLog == null) {
      hostsInLog = RosterMachine.replay(ports.self(), consensus.everything()).frozen();
    }
    return hostsInLog;
  }

  @Override
  public Async<Map<String, Boolean>> callVoters() {
    return new VoterRollCall(ports.scheduler(), consensus).call();
  }

  @Override
  public long graceNanos() {
    return strain.graceNanos();
  }

  @Override
  public long ownGraceNanos() {
    return strain.ownGraceNanos();
  }

  @Override
  public void noteShardsGrace(long nanos) {
    strain.setShardsGrace(nanos);
  }

  @Override
  public void onGrace(Runnable listener) {
    strain.onChange(listener);
  }

  @Override
  public void suspectLeader(Address leader) {
    consensus.suspectLeader(leader);
  }

  @Override
  public void handOver(String voter) {
    consensus.handOver(voter);
  }

  @Override
  public long graceNanos(String host) {
    return graces.beforeBlameNanos(host);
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
