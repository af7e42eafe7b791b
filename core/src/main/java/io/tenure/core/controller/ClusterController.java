package io.tenure.core.controller;

import static java.util.Objects.requireNonNullElse;

import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Delays;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterRecoverReply;
import io.tenure.core.wire.ClusterRecoverRequest;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.RosterNames;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One host's controller, with the operator's commands. */
public final class ClusterController extends Controller {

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
   * @param clusterId tells it from others of its name; null until it is formed, or before 0.5.1
   * @param shards in each class; null until this host knows, or before 0.5.1
   */
  public record Status(
      boolean formed,
      @Nullable String leader,
      List<String> voters,
      int votersWanted,
      List<Member> hosts,
      @Nullable String problem,
      @Nullable String release,
      @Nullable String clusterId,
      @Nullable Integer shards) {
    /** Of a cluster that has not answered. */
    public static final Status UNKNOWN =
        new Status(false, null, List.of(), 0, List.of(), null, null, null, null);
  }

  /** A host on the roster. */
  public record Member(
      String name,
      String address,
      boolean up,
      Map<String, String> tags,
      boolean voter,
      String release) {}

  private static final String REBUILD =
      "If its cluster has no leader, see `tenure cluster recover`";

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
    super(ports, settings, messenger, tags, seeds);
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
        ports.release().toString(),
        identity.clusterId() == 0 ? null : idText(identity.clusterId()),
        shardCount() == 0 ? null : shardCount());
  }

  public static String idText(long clusterId) {
    return "%016x".formatted(clusterId);
  }

  /** The number of shards that a cluster of so many hosts gets unless its operator chooses. */
  public static int usualShards(int hosts) {
    return Formation.shardsFor(hosts);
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
}
