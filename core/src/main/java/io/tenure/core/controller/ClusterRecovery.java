package io.tenure.core.controller;

import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.controller.raft.Marks;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRecoverReply;
import io.tenure.core.wire.ClusterRecoverRequest;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlFounding;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.RosterNames;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code cluster recover}. A working leader just strikes the lost hosts off. Without one, the host
 * that knows most fences the survivors into a new era and founds that on what it knows.
 */
final class ClusterRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterRecovery.class);
  private static final long CALL_NANOS = Duration.ofSeconds(40).toNanos();

  /** Eras are about 2³² apart, and a cluster's 511 rebuilds must fit into 2³⁹ positions. */
  private static final long ERAS_TO_A_POSITION = 16;

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final Consensus consensus;
  private final Proposals proposer;
  private final Census census;
  private final Founder founder;
  private final Supplier<RebuildFacts> facts;

  ClusterRecovery(
      Ports ports,
      Messenger messenger,
      Identity identity,
      Consensus consensus,
      Proposals proposer,
      Census census,
      Founder founder,
      Supplier<RebuildFacts> facts) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.consensus = consensus;
    this.proposer = proposer;
    this.census = census;
    this.founder = founder;
    this.facts = facts;
    var once = new Once<ClusterRecoverReply>();
    messenger.serve(
        ClusterRecoverRequest.class,
        Scope.CLUSTER,
        (from, request) -> once.run(request.getId(), () -> conduct(from.address(), request)));
  }

  Async<ClusterRecoverReply> recover(ClusterRecoverRequest asked) {
    ClusterRecoverRequest request = asked.toBuilder().setId(ports.random().nextLong()).build();
    return census
        .take(HostQuery.newBuilder(), List.of())
        .then(
            found -> {
              requireAbleTo(request, found);
              var source = new Address(source(found).getAddress());
              return messenger.call(source, request, ClusterRecoverReply.class, CALL_NANOS);
            });
  }

  /** The voters that a restarted majority waits for; none unless that is why there is no leader. */
  private Async<List<String>> awaitedVoters() {
    return census.take(HostQuery.newBuilder(), List.of()).map(ClusterRecovery::awaited);
  }

  private static List<String> awaited(Census.Result found) {
    return found.hosts().stream().anyMatch(HostReport::getLeading)
        ? List.of()
        : found.hosts().stream()
            .flatMap(host -> host.getAwaitedVotersList().stream())
            .filter(name -> !found.names().contains(name))
            .distinct()
            .sorted()
            .toList();
  }

  /** An operator's word that the running voters have their latest disks. */
  Async<Done> resumeWithout(List<String> absent) {
    return awaitedVoters()
        .then(
            awaited -> {
              if (awaited.isEmpty() || !Set.copyOf(awaited).equals(new HashSet<>(absent))) {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    "nothing was changed, as %s; `cluster recover` shows what is needed"
                        .formatted(
                            awaited.isEmpty()
                                ? "no majority of the voters waits for others"
                                : "the voters wait for " + String.join(",", awaited)));
              }
              return census.take(
                  HostQuery.newBuilder()
                      .setClusterId(identity.clusterId())
                      .addAllResumeWithout(awaited),
                  List.of());
            })
        .map(_ -> Done.DONE);
  }

  /** The leader, if there is one that every host can follow; else the host that knows most. */
  private static HostReport source(Census.Result found) {
    List<HostReport> members =
        found.hosts().stream().filter(host -> host.getKnows().getIndex() != 0).toList();
    if (members.isEmpty()) {
      throw new Refusal(
          ErrorCode.UNAVAILABLE,
          found.hosts().stream().allMatch(host -> host.getClusterId() == 0)
              ? "no running host belongs to a cluster; start one of its voters, or use `cluster init`"
                  + " if it was never formed"
              : "no running host has the controller's state; start one of the cluster's voters. If"
                  + " that state is lost on all of them, start every host with an empty folder, run"
                  + " `cluster init`, and restore a backup or add the new cluster to its group");
    }
    if (members.stream().map(HostReport::getClusterId).distinct().count() > 1) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the hosts "
              + found.names()
              + " belong to several clusters of one name; stop the strays");
    }
    return members.stream()
        .max(
            Comparator.comparing((HostReport host) -> works(host, found))
                .thenComparing(HostReport::getKnows, Marks.ORDER))
        .orElseThrow();
  }

  private static boolean works(HostReport host, Census.Result found) {
    return host.getLeading() && latestEra(found) == host.getEra();
  }

  private static long latestEra(Census.Result found) {
    return found.hosts().stream().mapToLong(HostReport::getEra).max().orElse(0);
  }

  private Async<ClusterRecoverReply> conduct(Address asker, ClusterRecoverRequest request) {
    List<Address> hints = addresses(asker);
    return census
        .take(HostQuery.newBuilder(), hints)
        .then(
            found -> {
              HostReport source = source(found);
              ClusterRecoverReply plan =
                  plan(request, found, request.getGather() || !works(source, found));
              if (!request.getConfirmed()) {
                return Async.of(plan);
              }
              requireAgreed(request, plan);
              if (!plan.getRebuild()) {
                return strikeOff(request, plan);
              }
              requireAbleTo(request, found);
              requireNoSecondCluster(request, withoutDisks(plan, found));
              boolean worked = works(source, found);
              return rebuild(request, hints, worked, founder.eraAfter(latestEra(found)));
            });
  }

  private List<Address> addresses(Address asker) {
    var known = roster().hosts().stream();
    return Stream.concat(Stream.of(asker), known.map(host -> host.peer().address())).toList();
  }

  private ClusterRecoverReply plan(
      ClusterRecoverRequest request, Census.Result found, boolean rebuild) {
    List<String> survivors = found.names();
    var plan =
        ClusterRecoverReply.newBuilder()
            .addAllSurvivors(survivors)
            .setRebuild(rebuild)
            .addAllAwaitedVoters(awaited(found))
            .setSource(ports.self().name());
    RosterMachine roster = roster();
    roster.hosts().forEach(host -> plan.addHosts(roster.stored(host.peer().name())));
    // The survivors may have been away when a host was added, so an operator may name more.
    Stream.concat(
            roster.hosts().stream().map(host -> host.peer().name()),
            rebuild ? request.getLostList().stream() : Stream.empty())
        .distinct()
        .filter(name -> !survivors.contains(name))
        .forEach(plan::addLost);
    return plan.build();
  }

  private RosterMachine roster() {
    return RosterMachine.replay(ports.self(), consensus.everything());
  }

  /** An earlier release would take no notice of the operator's options. */
  private void requireAbleTo(ClusterRecoverRequest request, Census.Result found) {
    if (request.getRebuild() || request.getGather()) {
      found.requireNoneRefusedBy(ports.release());
    }
    if (request.getAboveEra() != 0
        && found.hosts().stream().anyMatch(host -> host.getRelease() < Release.V0_5.number())) {
      throw new Refusal(
          ErrorCode.CHANGE_PENDING,
          "naming an era needs every running host on 0.5.0; upgrade them first");
    }
  }

  /** A working controller may lose some of its missing hosts; a rebuilt one must lose them all. */
  private static void requireAgreed(ClusterRecoverRequest request, ClusterRecoverReply plan) {
    if (request.getGather()) {
      requireNoneMissing(plan);
    } else if (request.getRebuild() != plan.getRebuild()) {
      throw changed(
          plan.getRebuild() ? "the controller is not working" : "the controller is working");
    }
    for (String name : request.getLostList()) {
      if (!plan.getLostList().contains(name)) {
        throw changed(
            name + (plan.getSurvivorsList().contains(name) ? " is running" : " is on no roster"));
      }
    }
    if (plan.getRebuild() && !request.getLostList().containsAll(plan.getLostList())) {
      throw changed("the hosts that do not answer are " + plan.getLostList());
    }
  }

  /**
   * A rebuild must doubt whatever its lost hosts could have saved alone. Hosts that a working
   * controller has struck off leave no such doubt.
   */
  private static void requireNoneMissing(ClusterRecoverReply plan) {
    if (plan.getLostCount() > 0) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "gathering needs every host, and gives none up; start %1$s, or first run `cluster recover --lose %1$s`"
              .formatted(String.join(",", plan.getLostList())));
    }
  }

  private void requireNoSecondCluster(ClusterRecoverRequest request, List<RosterHost> lost) {
    if (!request.getSwitchedOff() && !lost.isEmpty() && facts.get().standsAlone()) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          ("nothing was changed. In a group of one or two clusters, lost hosts that are only cut off would serve"
                  + " for ever as a second cluster. Make sure that the machines with the old disks of %s are off, and repeat this with --switched-off")
              .formatted(String.join(", ", lost.stream().map(RosterHost::getName).toList())));
    }
  }

  private static Refusal changed(String how) {
    return new Refusal(
        ErrorCode.CONFLICT, how + ", so no host was given up; `cluster recover` shows what is");
  }

  private Async<ClusterRecoverReply> strikeOff(
      ClusterRecoverRequest request, ClusterRecoverReply plan) {
    if (consensus.leadingTerm() == 0) {
      throw consensus.notLeading();
    }
    LOG.warn("{} declares {} lost, for an operator", ports.self(), request.getLostList());
    return proposer
        .submit(lose(request.getLostList()))
        .map(done -> plan.toBuilder().clearLost().addAllLost(request.getLostList()).build());
  }

  private Async<ClusterRecoverReply> rebuild(
      ClusterRecoverRequest request, List<Address> hints, boolean worked, long era) {
    return census
        .take(HostQuery.newBuilder().setClusterId(identity.clusterId()).setFence(era), hints)
        .then(
            fenced -> {
              ClusterRecoverReply plan = plan(request, fenced, true);
              requireAbleTo(request, fenced);
              requireAgreed(request, plan);
              if (latestEra(fenced) != era
                  || Marks.before(consensus.knows(), source(fenced).getKnows())) {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    "the cluster changed meanwhile; run `cluster recover` again");
              }
              LOG.warn("{} rebuilds its controller without {}", ports.self(), plan.getLostList());
              ports.probe().count("controller_recovered");
              return founder
                  .found(
                      identity.clusterId(),
                      founding(era),
                      firstBatch(request, plan, fenced, worked, era),
                      fenced)
                  .map(done -> plan);
            });
  }

  private ControlBatch.Builder firstBatch(
      ClusterRecoverRequest request,
      ClusterRecoverReply plan,
      Census.Result found,
      boolean worked,
      long era) {
    List<RosterHost> diskless = withoutDisks(plan, found);
    boolean keepsVote =
        worked && diskless.isEmpty() && found.hosts().stream().noneMatch(HostReport::getCopied);

    ControlBatch.Builder batch =
        ControlBatch.newBuilder()
            .addCommands(ReleaseFloor.command(Release.OLDEST_PEER))
            .addCommands(
                RebuildMachine.begin(
                    era, request, diskless, forgetful(found), found.hosts(), keepsVote))
            .addCommands(lose(plan.getLostList()));
    return request.getPutBack()
        ? batch.addCommands(RebuildMachine.putBack(era, request.getAboveEra()))
        : batch;
  }

  /**
   * Positions rise with eras, so that this rebuild deals out none that an earlier one has, of which
   * these survivors know nothing.
   */
  private ControlFounding founding(long era) {
    long skip = (era - consensus.knows().getEra()) / ERAS_TO_A_POSITION;
    return ControlFounding.newBuilder().setEra(era).setFurtherSkip(skip).build();
  }

  /** The lost hosts, and those that run from another folder than the roster has for them. */
  private List<RosterHost> withoutDisks(ClusterRecoverReply plan, Census.Result found) {
    RosterMachine roster = roster();
    Stream<String> replaced =
        found.hosts().stream()
            .filter(host -> roster.host(host.getName()) != null)
            .filter(host -> !roster.hasDisk(host.getName(), host.getDisk()))
            .map(HostReport::getName);
    return Stream.concat(plan.getLostList().stream(), replaced).map(roster::stored).toList();
  }

  /**
   * The survivors whose lost replicas may have been the only trace of a term. A sole survivor is
   * left out, since no other has an older copy that could be taken for the latest. Nor is a term
   * forgotten while most of the voters that committed it have their own logs.
   */
  private List<RosterHost> forgetful(Census.Result found) {
    List<String> voters = consensus.voterNames();
    long remembering =
        found.hosts().stream()
            .filter(host -> voters.contains(host.getName()) && !host.getCopied())
            .filter(host -> roster().hasDisk(host.getName(), host.getDisk()))
            .filter(host -> host.getKnows().getIndex() != 0)
            .count();
    if (found.hosts().size() == 1 || remembering > voters.size() / 2) {
      return List.of();
    }
    return found.hosts().stream()
        .filter(host -> Marks.before(consensus.knows(), host.getForgotBefore()))
        .map(HostReport::getName)
        .map(roster()::stored)
        .toList();
  }

  private static ControlCommand lose(List<String> names) {
    return RosterMachine.command(
        RosterCommand.newBuilder().setLose(RosterNames.newBuilder().addAllNames(names)));
  }
}
