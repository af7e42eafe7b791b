package io.tenure.core.config;

import com.google.protobuf.Empty;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Milestone;
import io.tenure.core.wire.MilestoneCommand;
import io.tenure.core.wire.MilestoneState;
import io.tenure.core.wire.Seat;
import io.tenure.core.wire.StandingReply;
import io.tenure.core.wire.StandingRequest;
import io.tenure.core.wire.VoteCommand;
import java.util.function.Function;

/**
 * Finds a cluster whose every disk was put back. Before a renewal of standing, a cluster that has
 * done any work logs a <em>milestone</em>. The request reports that entry's position, and the other
 * clusters keep it in their own logs. A leader that lacks a reported milestone stops its cluster.
 *
 * <p>The end of the log would not do in its place: saves do not move it, and a restart does, so a
 * cluster that was put back would soon pass what it had reported.
 */
final class Rollbacks {
  /** Added to a milestone's position, so that no log's end can stand in for one. */
  private static final long PAST_EVERY_LOG = 1L << 62;

  private final Parts parts;
  private final VersionAcceptor acceptor;
  private final MilestoneMachine logged = new MilestoneMachine();
  private final Milestones heard = new Milestones();

  /** Of this cluster, by the answers to this host's reports. */
  private final Milestones remembered = new Milestones();

  private final Function<MilestoneCommand, Async<Empty>> commit;
  private Async<?> committing = Async.DONE;
  private boolean shardsCommitted;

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
  Async<StandingReply> report(Seat seat, long version) {
    var request =
        StandingRequest.newBuilder()
            .setTo(seat.getClusterId())
            .setVersion(version)
            .setEra(parts.controller().era())
            .setPosition(position())
            .build();
    return parts
        .calls()
        .renew(seat.getClusterId(), request, StandingReply.class)
        .map(
            reply -> {
              remembered.add(
                  Milestone.newBuilder()
                      .setEra(request.getEra())
                      .setPosition(reply.getFurthest())
                      .build());
              if (isBehind(request.getEra(), reply.getFurthest())) {
                throw Round.objection(seat, "has heard of later commits");
              }
              return reply;
            });
  }

  /** Whether this host lacks a milestone that any cluster has answered a report with. */
  boolean isContradicted() {
    return remembered.all().stream().anyMatch(each -> lacks(each.getEra(), each.getPosition()));
  }

  /** Gives the furthest position that the asker's controller has reported in its era. */
  long note(StandingRequest request) {
    var reported =
        Milestone.newBuilder()
            .setCluster(request.getCluster())
            .setEra(request.getEra())
            .setPosition(request.getPosition())
            .build();
    if (!request.getCluster().equals(parts.ports().self().cluster())) {
      heard.add(reported);
    }
    return Math.max(heard.furthestOf(reported), logged.others().furthestOf(reported));
  }

  /**
   * On the leader, at a renewal: logs all that is new in one entry, just in time for the next.
   *
   * @param checked whether the cluster is known to have had standing. Until then it may have been
   *     put back, and a milestone would hide that
   */
  void tick(boolean checked) {
    parts.scheduler().after(parts.renewalNanos() * 7 / 8, () -> log(checked));
  }

  private void log(boolean checked) {
    if (!committing.isDone()
        || !parts.controller().leading()
        || !parts.controller().clusterRuns(Release.V0_4)) {
      return;
    }
    var command = MilestoneCommand.newBuilder();
    heard.all().stream().filter(logged.others()::lacks).forEach(command::addOthers);
    boolean worked = shardsCommitted || !logged.isIdleAt(parts.controller().position());
    if (worked && checked && !parts.witnesses(acceptor.configuration()).isEmpty()) {
      shardsCommitted = false;
      command.setTimestampMs(parts.scheduler().wallMillis());
    }
    if (command.hasTimestampMs() || command.getOthersCount() > 0) {
      committing = commit.apply(command.build());
      committing.whenDone(_ -> {}, _ -> shardsCommitted |= command.hasTimestampMs());
    }
  }

  /**
   * Whether this host lacks a position that another host has heard of. A deposed leader may; one
   * that still leads has forgotten commits, and so stops its cluster.
   */
  boolean isBehind(long era, long reported) {
    if (!lacks(era, reported)) {
      return false;
    }
    parts
        .controller()
        .confirmLeadership()
        .whenDone(leading -> stopIfStillBehind(era, reported), deposed -> {});
    return true;
  }

  private boolean lacks(long era, long position) {
    return parts.controller().era() == era && position() < position;
  }

  private void stopIfStillBehind(long era, long reported) {
    if (lacks(era, reported) && parts.controller().leading()) {
      parts.count("controller_behind_its_report");
      var _ = acceptor.commit(VoteCommand.newBuilder().setRolledBack(true));
    }
  }
}
