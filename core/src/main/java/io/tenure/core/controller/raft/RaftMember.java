package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.exception.RaftException;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.transport.Transport;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.work.Timings;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One running MicroRaft node. Stepping down and calling an election early are not in the library's
 * interface, so this class uses its implementation.
 */
final class RaftMember {
  /** Snapshots must fall on multiples of this, or the library mislays the start of its log. */
  static final int SNAPSHOT_EVERY = 256;

  private static final long STAGGER_NANOS = Duration.ofMillis(40).toNanos();

  /** Time for the other voters to miss the leader too, or they would refuse the first to stand. */
  private static final long FIRST_TURN_NANOS = Duration.ofMillis(15).toNanos();

  /** Two heartbeats, and a little more. */
  private static final long OVERDUE_NANOS = Duration.ofMillis(600).toNanos();

  private static final long HANDOVER_NANOS = Duration.ofMillis(200).toNanos();
  private static final long AFTER_VOTING_NANOS = Duration.ofMillis(300).toNanos();

  /** A split vote or two is usual. More suggest that votes take longer than they are given. */
  private static final int USUAL_ELECTIONS = 3;

  private static final long GRACE_PER_ELECTION_NANOS = Duration.ofSeconds(1).toNanos();

  /** In the library's time, in which a second is 250 ms. */
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(RaftLoop.SPEED)
          .setLeaderElectionTimeoutMillis(1_000)
          .setCommitCountToTakeSnapshot(SNAPSHOT_EVERY)
          .setMaxPendingLogEntryCount(1_024)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .setRaftNodeReportPublishPeriodSecs(3_600)
          .build();

  private final Ports ports;
  private final Voter self;
  private final VoterLog log;
  private final ControlMark floor;
  private final BiConsumer<Voter, RaftEnvelope.Builder> outlet;
  private final Runnable onLeadership;
  private final RaftLoop loop;
  private final RaftNodeImpl node;
  private final Set<Async<?>> open = new LinkedHashSet<>();
  private final Map<Voter, Long> answeredNanos = new HashMap<>();
  private @Nullable Voter heir;
  private int appliedTerm;
  private int leadingTerm;

  /** The last that is known to have had a leader. */
  private int ledTerm;

  private long quietUntilNanos;
  private long appendAskedNanos;
  private boolean stopped;

  /**
   * @param floor no candidate is backed whose log ends before this, this voter included
   */
  RaftMember(
      Ports ports,
      Voter self,
      VoterLog log,
      Machine machine,
      ControlMark floor,
      LongSupplier graceNanos,
      BiConsumer<Voter, RaftEnvelope.Builder> outlet,
      Runnable onLeadership) {
    this.ports = ports;
    this.self = self;
    this.log = log;
    this.floor = floor.toBuilder().clearEra().build();
    this.outlet = outlet;
    this.onLeadership = onLeadership;
    quietUntilNanos = ports.scheduler().nowNanos();
    ledTerm = log.ballot().getTerm();
    loop =
        new RaftLoop(ports, log, () -> shareOf(Math.max(graceNanos.getAsLong(), backOffNanos())));
    var store = new BlockingStore(log);
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP)
                .setRestoredState(store.restore(self))
                .setConfig(CONFIG)
                .setExecutor(loop)
                .setClock(loop.clock())
                .setRandom(new Random(ports.random().nextLong()))
                .setStore(store)
                .setTransport(new Outbox())
                .setStateMachine(new Applier(loop, log, store, machine, this::termApplied))
                .setRaftNodeReportListener(report -> loop.emit(() -> reported(report)))
                .build();
    loop.serve(node);
    store.beforeTruncation(index -> Internals.skipTo(node.state().log(), index));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure to start is reported as fatal.
  void start() {
    loop.enter(node::start);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void stop() {
    stopped = true;
    loop.enter(node::terminate);
    checkLeadership();
  }

  /** The term in which this voter leads and has applied all earlier ones; otherwise 0. */
  int leadingTerm() {
    return leadingTerm;
  }

  @Nullable Voter leader() {
    return (Voter) node.getLeaderEndpoint();
  }

  boolean hearsLeader() {
    return leadingTerm != 0
        || (leader() != null && ports.scheduler().nowNanos() - appendAskedNanos < OVERDUE_NANOS);
  }

  List<Voter> voters() {
    return Voter.unpadded(node.getEffectiveMembers().getMembers());
  }

  /** Whether its log may lack what it once acknowledged. */
  boolean isBelowFloor() {
    return Marks.before(log.last().toBuilder().clearEra().build(), floor);
  }

  boolean changingVoters() {
    return node.getEffectiveMembers().getLogIndex() != node.getCommittedMembers().getLogIndex();
  }

  Async<List<ByteString>> replicate(ControlBatch batch) {
    if (heir != null) {
      return Async.refused(deposed());
    }
    return outcome(() -> node.<Async<List<ByteString>>>replicate(batch)).then(results -> results);
  }

  Async<Done> changeVoters(List<Voter> voters) {
    return outcome(() -> node.replicate(RaftCodec.change(voters))).map(members -> Done.DONE);
  }

  Async<Done> confirmLeadership() {
    return outcome(
        () -> node.query(Done.DONE, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
  }

  /** Counts from the first time that it is asked, for a voter that has never answered. */
  long silenceNanos(Voter voter) {
    long now = ports.scheduler().nowNanos();
    return now - answeredNanos.computeIfAbsent(voter, first -> now);
  }

  void receive(RaftEnvelope envelope) {
    if (envelope.hasAppendedThrough()
        || envelope.hasAppendFailedAt()
        || envelope.hasChunkRequest()) {
      answeredNanos.put(Voter.of(envelope.getFrom()), ports.scheduler().nowNanos());
    }
    if (envelope.hasAppend()) {
      appendAskedNanos = ports.scheduler().nowNanos();
    }
    if (envelope.getPreVoteGranted() && envelope.getTerm() <= node.getTerm().getTerm()) {
      // The library would count it toward the next term, and stand against the one that it backed.
      return;
    }
    if (envelope.hasPreVoteGranted()) {
      // The library ignores a later term here, and so a voter with the longer log and one with the
      // later term can refuse each other for ever.
      loop.execute(
          () -> {
            if (envelope.getTerm() > node.getTerm().getTerm() + 1) {
              node.toFollower(envelope.getTerm());
            }
          });
    }
    RaftMessage message = RaftCodec.decode(steppedBack(envelope));
    if (message != null && !belowFloor(envelope.toBuilder())) {
      loop.enter(() -> node.handle(message));
    }
    if (envelope.hasAppendedThrough()) {
      loop.execute(() -> sendWhatWaited(Voter.of(envelope.getFrom())));
    }
    if (heir != null) {
      loop.execute(this::inviteHeir);
    }
  }

  /** The library keeps an entry that came during a lease's round until its next heartbeat. */
  private void sendWhatWaited(Voter to) {
    LeaderState leader = node.state().leaderState();
    FollowerState follower = leader == null || stopped ? null : leader.getFollowerStateOrNull(to);
    if (follower != null
        && !follower.isRequestBackoffSet()
        && follower.matchIndex() < node.state().log().lastLogOrSnapshotIndex()) {
      node.sendAppendEntriesRequest(to);
    }
  }

  /**
   * The library steps back by one entry for each failed append, and a new voter that a quorum needs
   * would hold up every commit for as many round trips. So all but the last step are taken here.
   */
  private RaftEnvelope steppedBack(RaftEnvelope answer) {
    LeaderState leader = node.state().leaderState();
    FollowerState follower =
        leader == null || !answer.hasLastIndex() || answer.getTerm() != node.getTerm().getTerm()
            ? null
            : leader.getFollowerStateOrNull(Voter.of(answer.getFrom()));
    if (follower == null || answer.getAppendFailedAt() != follower.nextIndex()) {
      return answer;
    }
    long firstLacked = Math.max(answer.getLastIndex(), follower.matchIndex()) + 1;
    follower.nextIndex(Math.min(follower.nextIndex(), firstLacked + 1));
    return answer.toBuilder().setAppendFailedAt(follower.nextIndex()).build();
  }

  /** Gives up the votes and acknowledgements counted so far, and stands again. */
  void stepDown() {
    loop.execute(
        () -> {
          RaftRole role = node.state().role();
          if (role == RaftRole.LEADER || role == RaftRole.CANDIDATE) {
            ports.probe().count("controller_stepped_down");
            node.toFollower(node.getTerm().getTerm());
            node.runPreVote();
          }
        });
  }

  /**
   * Takes no commands for a moment, so that the heir's log can be the longest, and invites it to
   * stand. The library's own transfer waits a heartbeat whenever an entry is uncommitted, and fails
   * if the heir stops being a voter meanwhile.
   */
  void handOver(Voter next) {
    ports.probe().count("controller_handed_over");
    heir = next;
    ports.scheduler().after(HANDOVER_NANOS + 3 * log.usualSyncNanos(), () -> heir = null);
    loop.execute(this::inviteHeir);
  }

  /** The heir ignores this unless it has the whole log, so it is repeated at each answer. */
  private void inviteHeir() {
    BaseLogEntry last = node.state().log().lastLogOrSnapshotEntry();
    if (heir != null && leadingTerm != 0 && node.state().commitIndex() == last.getIndex()) {
      new Outbox()
          .send(heir, RaftCodec.invitation(self, leadingTerm, last.getTerm(), last.getIndex()));
    }
  }

  /**
   * The leader's connection broke, or it fails a probe, so its timeout is taken as over. Voters
   * stand in turn, to spare a split vote. If the leader lives, the others refuse the pre-vote and
   * nothing changes.
   */
  void suspectLeader(Voter leader) {
    loop.skipLeaderTimeout();
    int term = node.getTerm().getTerm();
    int turn = voters().stream().filter(voter -> !voter.equals(leader)).toList().indexOf(self);
    Runnable stand =
        () -> {
          if (!stopped
              && node.state().role() == RaftRole.FOLLOWER
              && node.getTerm().getTerm() == term
              && node.state().preCandidateState() == null
              && node.isLeaderHeartbeatTimeoutElapsed()) {
            ports.probe().count("controller_early_election");
            node.leader(null);
            node.runPreVote();
          }
        };
    ports.scheduler().after(FIRST_TURN_NANOS + turn * STAGGER_NANOS, () -> loop.execute(stand));
  }

  /**
   * A voter waits for half of the grace, since a dead leader must be replaced within a lease. A
   * leader takes all of it before it resigns: it may stall before it asks, and again before it
   * reads the answers. Each message also waits at its sender for the sync under way, and for the
   * next. So a voter allows for two syncs, and a leader, even one that has yet to commit, for four.
   */
  private long shareOf(long graceNanos) {
    long oneWay = 2 * log.usualSyncNanos();
    return node != null && node.state().role() == RaftRole.LEADER
        ? graceNanos + 2 * oneWay
        : graceNanos / 2 + oneWay;
  }

  private long backOffNanos() {
    int term = log.ballot().getTerm();
    if (node != null && leader() != null) {
      ledTerm = term;
    }
    int unusual = term - ledTerm - USUAL_ELECTIONS;
    return Math.clamp(unusual * GRACE_PER_ELECTION_NANOS, 0, Timings.MOST_GRACE_NANOS);
  }

  private boolean belowFloor(RaftEnvelope.Builder envelope) {
    boolean below =
        (envelope.hasPreVoteRequest() && Marks.before(envelope.getPreVoteRequest(), floor))
            || (envelope.hasVoteRequest() && Marks.before(envelope.getVoteRequest(), floor));
    if (below) {
      ports.probe().count("controller_candidate_below_floor");
    }
    return below;
  }

  private <T> Async<T> outcome(Supplier<CompletableFuture<Ordered<T>>> call) {
    var result = new Async<T>();
    open.add(result);
    result.always(() -> open.remove(result));
    loop.enter(() -> forward(call.get(), result));
    return result;
  }

  private <T> void forward(CompletableFuture<Ordered<T>> future, Async<T> result) {
    var _ =
        future.whenComplete(
            (ordered, failure) -> {
              if (failure == null) {
                loop.emitAfterSync(() -> result.complete(ordered.getResult()));
              } else if (isInternal(failure)) {
                loop.emit(
                    () -> {
                      throw new IllegalStateException("Raft failed", failure);
                    });
              } else {
                loop.emit(() -> result.refuse(deposed()));
              }
            });
  }

  /** What the library expects has a subclass of its own. Anything else it wraps in this one. */
  private static boolean isInternal(Throwable failure) {
    return failure.getClass() == RaftException.class && failure.getCause() != null;
  }

  private Refusal deposed() {
    return new Refusal(ErrorCode.UNKNOWN, ports.self() + " stopped leading its controller");
  }

  private void termApplied(int term) {
    appliedTerm = term;
    checkLeadership();
  }

  private void reported(RaftNodeReport report) {
    if (report.getReason() == RaftNodeReport.RaftNodeReportReason.FATAL_FAILURE) {
      throw new IllegalStateException("Raft failed: " + report);
    }
    checkLeadership();
  }

  private void checkLeadership() {
    int term = node.getTerm().getTerm();
    int now = !stopped && self.equals(leader()) && appliedTerm == term ? term : 0;
    if (now != leadingTerm) {
      List<Async<?>> orphans = List.copyOf(open);
      leadingTerm = now;
      onLeadership.run();
      orphans.forEach(orphan -> orphan.refuse(deposed()));
    }
  }

  private void transmit(Voter to, RaftMessage message) {
    RaftEnvelope.Builder envelope = RaftCodec.encode(message);
    long now = ports.scheduler().nowNanos();
    if (envelope.hasAppendFailedAt()) {
      envelope.setLastIndex(log.last().getIndex());
    }
    if (envelope.getVoteGranted()) {
      // The library would stand at its next tick, against the candidate that it just backed.
      quietUntilNanos = now + AFTER_VOTING_NANOS + log.usualSyncNanos() + loop.grace();
    }
    boolean tooSoon = envelope.hasPreVoteRequest() && now - quietUntilNanos < 0;
    if (!stopped && !tooSoon && !belowFloor(envelope)) {
      outlet.accept(to, envelope.setFrom(self.toId()).setTo(to.toId()));
    }
  }

  private final class Outbox implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      if (!target.equals(Voter.ABSENTEE) && !log.backlogged()) {
        loop.emitAfterSync(() -> transmit((Voter) target, message));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
