package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.Settings;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Milestone;
import io.tenure.core.wire.MilestoneCommand;
import io.tenure.core.wire.MilestoneState;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.core.wire.VoteCommand;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds a cluster whose every disk was put back. Before a renewal of standing, a cluster that has
 * done any work logs a <em>milestone</em>. The request reports that entry's position, and the other
 * clusters keep it in their own logs. A leader that lacks a reported milestone stops its cluster.
 *
 * <p>The end of the log would not do in its place: saves do not move it, and a restart does, so a
 * cluster that was put back would soon pass what it had reported. New milestones pass it too, so
 * each names its <em>run</em>, which tells one history from another.
 */
final class Rollbacks {
  /** Added to a milestone's position, so that no log's end can stand in for one. */
  private static final long PAST_EVERY_LOG = 1L << 62;

  /** A cluster's last report. Only a sole voter of 0.4.1 names its lock. */
  private record Report(long era, long lock, long atNanos) {}

  private final Parts parts;
  private final Map<String, Report> reports = new TreeMap<>();
  private final VersionAcceptor acceptor;
  private final MilestoneMachine logged = new MilestoneMachine();
  private final Milestones heard = new Milestones();

  /** Of this cluster, by the answers to this host's reports. */
  private final Milestones remembered = new Milestones();

  private final Function<MilestoneCommand, Async<Empty>> commit;
  private Async<?> committing = Async.DONE;
  private boolean shardsCommitted;

  /** That of the last milestone which this process proposed. */
  private long ownRun;

  Rollbacks(Parts parts, VersionAcceptor acceptor) {
    this.parts = parts;
    this.acceptor = acceptor;
    commit =
        parts
            .controller()
            .register(
                "milestones",
                logged,
                MilestoneCommand.getDefaultInstance(),
                Empty.getDefaultInstance(),
                MilestoneState.getDefaultInstance());
  }

  /** The position to report. It is the log's end until the cluster has logged a milestone. */
  long position() {
    return logged.position() == 0
        ? parts.controller().position()
        : PAST_EVERY_LOG + logged.position();
  }

  /** By the wall clock; zero if there has been none. */
  long lastMilestoneMs() {
    return logged.timestampMs();
  }

  /** Some shard has committed, which the controller's log does not show. */
  void noteShardCommit() {
    shardsCommitted = true;
  }

  /** Asks a cluster for standing. Refused if it has heard of a later milestone than this host. */
  Async<StandingReply> report(long cluster, long version) {
    return send(StandingRequest.newBuilder().setTo(cluster).setVersion(version));
  }

  /** The same from disks that are in doubt. It is not noted, and see {@link #isContradicted}. */
  Async<StandingReply> inquire(long cluster) {
    return send(StandingRequest.newBuilder().setTo(cluster).setInquiry(true));
  }

  private Async<StandingReply> send(StandingRequest.Builder question) {
    var request =
        question
            .setEra(parts.controller().era())
            .setPosition(position())
            .setRun(logged.run())
            .addAllHeard(known().furthest())
            .build();
    return parts
        .calls()
        .renew(request.getTo(), request, StandingReply.class)
        .map(
            reply -> {
              var theirs = new ArrayList<>(reply.getRememberedList());
              theirs.add(
                  Milestone.newBuilder()
                      .setEra(request.getEra())
                      .setPosition(reply.getFurthest())
                      .build());
              theirs.forEach(remembered::add);
              if (theirs.stream().anyMatch(this::isBehind) && !request.getInquiry()) {
                throw new Refusal(ErrorCode.UNAVAILABLE, "another cluster remembers later work");
              }
              return reply;
            });
  }

  /** Whether this host lacks a milestone that any cluster has answered a report with. */
  boolean isContradicted() {
    return remembered.all().stream().anyMatch(this::lacks);
  }

  /** Gives how far the asker's controller is known to have come in its era. */
  StandingReply note(StandingRequest request) {
    var reported =
        Milestone.newBuilder()
            .setCluster(request.getCluster())
            .setEra(request.getEra())
            .setPosition(request.getPosition())
            .setRun(request.getRun())
            .build();
    if (!request.getInquiry()) {
      // Its only witness may be dark when a cluster starts again, so they tell each other.
      Stream.concat(Stream.of(reported), request.getHeardList().stream())
          .filter(each -> !each.getCluster().equals(parts.ports().self().cluster()))
          .forEach(heard::add);
      if (!hasTwin(request) && !isFromNamesake(request)) {
        reports.put(
            request.getCluster(),
            new Report(request.getEra(), request.getSoleLock(), parts.nowNanos()));
      }
    }
    List<Milestone> its = known().beside(reported);
    return StandingReply.newBuilder()
        .addAllRemembered(its)
        .setFurthest(its.isEmpty() ? 0 : its.getLast().getPosition())
        .build();
  }

  /**
   * Reports go by name, and a retired cluster or a spare may have that of a joined one. Only a
   * joined cluster asks another for standing, so theirs can be told, and must not pass for its.
   */
  private boolean isFromNamesake(StandingRequest request) {
    Configuration held = parts.held().get();
    if (request.getVersion() != Standing.NO_STANDING || Seats.of(held, parts.clusterId()) == null) {
      return false;
    }
    List<KnownCluster> named =
        KnownCluster.all(held, parts.knowledge().cards()).stream()
            .filter(cluster -> cluster.name().equals(request.getCluster()))
            .toList();
    return named.size() > 1 && named.stream().anyMatch(cluster -> cluster.state().equals("joined"));
  }

  /**
   * Whether knowing of no later milestone says anything of the asker's disks. It does not while
   * another leader of that cluster still reports, as the asker is then a copy.
   */
  boolean canVouchFor(StandingRequest inquiry) {
    Report last = reports.get(inquiry.getCluster());
    return (last == null || ageNanos(last) > parts.renewalNanos() * 3 / 2)
        && follows(inquiry.getCluster(), inquiry.getEra());
  }

  boolean follows(String cluster, long era) {
    Report last = reports.get(cluster);
    return logged.follows(cluster, era) || (last != null && last.era() == era);
  }

  /** A sole voter of 0.4.1 has no other check that it is not running beside its original. */
  boolean hasTwin(StandingRequest request) {
    Report last = reports.get(request.getCluster());
    return request.getSoleLock() != 0
        && last != null
        && last.era() == request.getEra()
        && last.lock() != 0
        && last.lock() != request.getSoleLock()
        && ageNanos(last) < Settings.outwaitNanos(parts.settings().standing());
  }

  private long ageNanos(Report report) {
    return parts.nowNanos() - report.atNanos();
  }

  private Milestones known() {
    logged.others().all().forEach(heard::add);
    return heard;
  }

  /**
   * On the leader, at a renewal: logs all that is new in one entry, just in time for the next.
   *
   * @param checked whether the disks are known to be the latest. A milestone would hide that they
   *     are not
   */
  void tick(boolean checked) {
    parts.scheduler().after(parts.renewalNanos() * 7 / 8, () -> log(checked));
  }

  private void log(boolean checked) {
    if (!committing.isDone() || !parts.controller().leading()) {
      return;
    }
    var command = MilestoneCommand.newBuilder();

    heard.all().stream().filter(logged.others()::lacks).forEach(command::addOthers);
    reports.forEach(
        (cluster, last) -> {
          if (parts.controller().clusterRuns(Release.V0_5)
              && ageNanos(last) < 2 * parts.renewalNanos()
              && !cluster.equals(parts.ports().self().cluster())
              && !logged.follows(cluster, last.era())) {
            command.putFollowed(cluster, last.era());
          }
        });

    boolean worked = shardsCommitted || !logged.isIdleAt(parts.controller().position());
    if (worked && checked && !Witnesses.of(parts).names().isEmpty()) {
      shardsCommitted = false;
      command.setTimestampMs(parts.scheduler().wallMillis());
      ownRun =
          ownRun != 0 && ownRun == logged.run()
              ? ownRun
              : parts.ports().self().incarnation() + parts.controller().position();
      command.setRun(ownRun);
    }
    if (command.hasTimestampMs() || command.getOthersCount() + command.getFollowedCount() > 0) {
      committing = commit.apply(command.build());
      committing.whenDone(_ -> {}, _ -> shardsCommitted |= command.hasTimestampMs());
    }
  }

  /**
   * Whether this host lacks a position that another host has heard of. A deposed leader may; one
   * that still leads has forgotten commits, and so stops its cluster.
   */
  boolean isBehind(long era, long reported) {
    return isBehind(Milestone.newBuilder().setEra(era).setPosition(reported).build());
  }

  private boolean isBehind(Milestone reported) {
    if (!lacks(reported)) {
      return false;
    }
    parts
        .controller()
        .confirmLeadership()
        .whenDone(leading -> stopIfStillBehind(reported), deposed -> {});
    return true;
  }

  private boolean lacks(Milestone milestone) {
    return parts.controller().era() == milestone.getEra()
        && (position() < milestone.getPosition()
            || logged.lacks(milestone.getRun(), milestone.getPosition() - PAST_EVERY_LOG));
  }

  private void stopIfStillBehind(Milestone reported) {
    if (lacks(reported) && parts.controller().leading()) {
      parts.count("controller_behind_its_report");
      var _ = acceptor.commit(VoteCommand.newBuilder().setRolledBack(true));
    }
  }
}
