package io.tenure.core.controller.raft;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.RaftEnvelope;
import io.tenure.core.wire.VoterAnswer;
import io.tenure.core.wire.VoterAppointed;
import io.tenure.core.wire.VoterAppointment;
import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterQuestion;
import io.tenure.core.wire.VoterRun;
import io.tenure.core.wire.VoterView;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This host's part in the Raft group: none, rejoining after a restart, or voting. A host with an
 * empty disk never resumes its old place; the leader appoints it afresh.
 */
public final class Consensus {
  private static final Logger LOG = LoggerFactory.getLogger(Consensus.class);
  private static final long ASK_EVERY_NANOS = Duration.ofMillis(200).toNanos();
  private static final long FLOOR_PATIENCE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long APPOINT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BACK_OFF_ROUNDS = 10;

  private record Stated(int term, DiskEvidence evidence) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Machine machine;
  private final Neighbours neighbours;
  private final VoterLog log;
  private final Runs runs;
  private final List<Runnable> listeners = new ArrayList<>();
  private final Map<Voter, Stated> stated = new HashMap<>();
  private BooleanSupplier mayAdd = () -> true;
  private Runnable messageListener = () -> {};
  private @Nullable Rejoining rejoining;
  private @Nullable RaftMember member;
  private long fence;
  private int appointments;
  private int rejoins;
  private int starts;

  /**
   * @param disk the id of the data folder; a log written under another is not this host's
   */
  public Consensus(
      Ports ports, Messenger messenger, long disk, Machine machine, Neighbours neighbours) {
    this.ports = ports;
    this.messenger = messenger;
    this.machine = machine;
    this.neighbours = neighbours;
    log = new VoterLog(ports, disk);
    runs = new Runs(log);
    messenger.on(RaftEnvelope.class, Scope.CLUSTER, this::receive);
    messenger.on(VoterQuestion.class, Scope.CLUSTER, this::answer);
    messenger.on(VoterAnswer.class, Scope.CLUSTER, this::answered);
    messenger.serve(VoterAppointment.class, Scope.CLUSTER, this::accept);
    messenger.onDisconnect(this::suspectLeader);
  }

  /** Resumes whatever the disk holds of that era; 0 for a host that belongs to no cluster. */
  public void start(long era) {
    fence = era;
    if (era != 0 && log.era() <= era && !log.snapshot().chunks().isEmpty()) {
      machine.install(Applier.join(log.snapshot().chunks()));
    }
    Voter self = log.self();
    if (self != null && log.era() == era && !log.retired()) {
      rejoin(self);
    }
  }

  /** The voters in this host's log, if it has one. */
  public List<String> voterNames() {
    return hasLog() ? Voter.of(log.voters()).stream().map(Voter::name).toList() : List.of();
  }

  /** Where the voters in this host's log were last known to be. */
  public List<Address> voterAddresses() {
    return hasLog() ? Voter.of(log.voters()).stream().map(runs::addressOf).toList() : List.of();
  }

  /** See {@link Rejoining#awaited}; none unless this voter has restarted, and has yet to vote. */
  public List<String> awaitedVoters() {
    return rejoining == null || member != null ? List.of() : rejoining.awaited();
  }

  public void resumeWithout(List<String> absent) {
    if (rejoining != null) {
      LOG.warn("{} waits no longer for {}, for an operator", ports.self(), absent);
      rejoining.excuse(absent);
    }
  }

  public boolean hasLog() {
    return log.self() != null;
  }

  /** Takes no further part in any earlier era. */
  public void fence(long era) {
    fence = era;
    if (log.era() < era) {
      stop();
    }
  }

  public void onLeadership(Runnable listener) {
    listeners.add(listener);
  }

  /** The term in which this host leads and has applied all earlier ones; otherwise 0. */
  public int leadingTerm() {
    return member == null ? 0 : member.leadingTerm();
  }

  /** The voter that this host is, or is rejoining as; otherwise 0. */
  public long serial() {
    Voter self = log.self();
    return self != null && (member != null || rejoining != null) ? self.serial() : 0;
  }

  /** Null unless this host votes, and has all that it may have forgotten in a restart. */
  public @Nullable VoterView view() {
    Voter self = log.self();
    ControlMark applied = machine.applied();
    if (member == null
        || self == null
        || member.isBelowFloor()
        || applied.getEra() != log.era()
        || applied.getIndex() < log.snapshot().mark().getIndex()) {
      return null;
    }
    List<VoterId> voters =
        log.voters().getVotersList().stream()
            .sorted(Comparator.comparingLong(VoterId::getSerial))
            .toList();
    return voters.contains(self.toId())
        ? VoterView.newBuilder()
            .setEra(log.era())
            .addAllVoters(voters)
            .addAllRuns(runs.all())
            .setSerial(self.serial())
            .build()
        : null;
  }

  /** Whether a leader of this voter's term has committed, and is not overdue with a heartbeat. */
  public boolean hearsLeader() {
    return member != null
        && member.hearsLeader()
        && machine.applied().getTerm() == log.ballot().getTerm();
  }

  /** Told after each message of Raft, which may have changed the {@link #view}. */
  public void onMessage(Runnable listener) {
    messageListener = listener;
  }

  /** Whether the voters in this host's log are not yet known to be committed. */
  public boolean changingVoters() {
    return member == null || member.changingVoters();
  }

  /** On a leader: what each voter has said of its disk in this term, and so in its present run. */
  public List<DiskEvidence> evidence() {
    return Voter.of(log.voters()).stream().map(this::evidenceOf).toList();
  }

  private DiskEvidence evidenceOf(Voter voter) {
    if (voter.equals(log.self())) {
      return neighbours.evidence();
    }
    Stated last = stated.get(voter);
    return last != null && last.term() == log.ballot().getTerm()
        ? last.evidence()
        : DiskEvidence.NO_EVIDENCE;
  }

  public List<VoterRun> runs() {
    return runs.all();
  }

  /** How often this process has begun to vote. A clone may have had its place in between. */
  public int starts() {
    return starts;
  }

  /** The commands in this voter's log that have not been applied. */
  public List<ControlCommand> unapplied() {
    long applied = machine.applied().getIndex();
    return log.entries().reversed().stream()
        .takeWhile(entry -> entry.getIndex() > applied)
        .flatMap(entry -> entry.getBatch().getCommandsList().stream())
        .toList();
  }

  /** For how long this leader has had no answer from a voter. */
  public long silenceNanos(Voter voter) {
    return member == null ? 0 : member.silenceNanos(voter);
  }

  /** Whether a voter of that name has answered this leader so lately. */
  public boolean hearsVoter(String name, long withinNanos) {
    return member != null
        && member.voters().stream()
            .anyMatch(voter -> voter.name().equals(name) && silenceNanos(voter) < withinNanos);
  }

  /** The leader says that this voter was removed. Its log stays, to answer those who ask. */
  public void dismiss(long serial) {
    if (serial != 0 && serial == serial()) {
      LOG.info("{} is no longer a voter", ports.self());
      stop();
    }
  }

  /** The later of the log's end and what has been applied. */
  public ControlMark knows() {
    return log.last().getIndex() == 0 || log.era() > fence
        ? machine.applied()
        : Marks.later(log.last(), machine.applied());
  }

  /** All that this host {@link #knows}, committed or not. */
  public ControlImage everything() {
    ControlMark applied = machine.applied();
    if (knows().equals(applied)) {
      return machine.image();
    }
    boolean behindSnapshot = applied.getIndex() < log.snapshot().mark().getIndex();
    var image =
        (behindSnapshot ? Applier.join(log.snapshot().chunks()) : machine.image()).toBuilder();
    log.entries().stream().filter(ControlEntry::hasBatch).forEach(image::addTail);
    return image.build();
  }

  /** Begins the fenced era as its only voter, from everything known and then the batch. */
  public void found(ControlBatch.Builder first) {
    stop();
    long index = (knows().getIndex() / RaftMember.SNAPSHOT_EVERY + 1) * RaftMember.SNAPSHOT_EVERY;
    var entry = ControlEntry.newBuilder().setIndex(index).setBatch(first.setNewTerm(1));
    ControlImage image = everything().toBuilder().addTail(entry).build();
    var self = new Voter(ports.self().name(), Voter.serial(1, 0), ports.self().address().text());
    ControlMark mark = Marks.of(fence, 1, index);
    log.restart(
        self,
        new VoterLog.Snapshot(
            mark, Voter.toSet(List.of(self), index), Applier.split(image.toByteString())));
    vote(self, mark);
  }

  public Async<List<ByteString>> replicate(ControlBatch batch) {
    return asLeader(leader -> leader.replicate(batch));
  }

  public Async<Done> confirmLeadership() {
    return asLeader(RaftMember::confirmLeadership);
  }

  /** Null unless this host leads and no change of voters is under way. */
  public @Nullable List<Voter> settledVoters() {
    return member == null || member.leadingTerm() == 0 || member.changingVoters()
        ? null
        : member.voters();
  }

  public void addOnlyIf(BooleanSupplier allowed) {
    mayAdd = allowed;
  }

  public boolean mayAdd() {
    return mayAdd.getAsBoolean();
  }

  /** The host makes its log first, so that the group never waits on one that has none. */
  public Async<Done> add(Peer host) {
    return asLeader(
        leader -> {
          int term = leader.leadingTerm();
          var voter =
              new Voter(host.name(), Voter.serial(term, ++appointments), host.address().text());
          var voters = new ArrayList<>(leader.voters());
          var appointment =
              VoterAppointment.newBuilder()
                  .setEra(fence)
                  .setVoter(voter.toId())
                  .setVoters(Voter.toSet(voters, 0))
                  .addAllRuns(runs.all());
          voters.add(voter);
          return messenger
              .call(host.address(), appointment.build(), VoterAppointed.class, APPOINT_NANOS)
              .then(
                  ready ->
                      leader.leadingTerm() == term
                          ? leader.changeVoters(voters)
                          : Async.refused(notLeading()));
        });
  }

  public Async<Done> remove(Voter voter) {
    return asLeader(
        leader ->
            leader.changeVoters(
                leader.voters().stream().filter(other -> !other.equals(voter)).toList()));
  }

  private <T> Async<T> asLeader(Function<RaftMember, Async<T>> step) {
    return member != null && member.leadingTerm() != 0
        ? step.apply(member)
        : Async.refused(notLeading());
  }

  public Refusal notLeading() {
    return new Refusal(ErrorCode.UNAVAILABLE, ports.self() + " does not lead its controller", 100);
  }

  private Async<VoterAppointed> accept(Peer from, VoterAppointment appointment) {
    Voter voter = Voter.of(appointment.getVoter());
    Voter held = log.self();
    if (appointment.getEra() != fence
        || !voter.name().equals(ports.self().name())
        || (held != null && log.era() == fence && held.serial() >= voter.serial())) {
      throw new Refusal(ErrorCode.CONFLICT, "the appointment is out of date");
    }
    LOG.info("{} is appointed a voter by {}", ports.self(), from);
    stop();
    runs.merge(appointment.getRunsList());
    ControlMark empty = Marks.of(fence, 0, 0);
    log.restart(voter, new VoterLog.Snapshot(empty, appointment.getVoters(), List.of()));
    vote(voter, empty);
    var synced = new Async<VoterAppointed>();
    log.afterSync(() -> synced.complete(VoterAppointed.getDefaultInstance()));
    return synced;
  }

  private RaftMember vote(Voter self, ControlMark floor) {
    // A new cluster numbers its voters afresh, so a run that a blank host heard of from an earlier
    // one can have this voter's serial, and would send the others to an old address.
    if (!runs.addressOf(self).equals(ports.self().address())) {
      runs.begin(ports.self(), self);
    }
    var started =
        new RaftMember(
            ports,
            self,
            log,
            machine,
            floor,
            neighbours::graceNanos,
            this::send,
            () -> listeners.forEach(Runnable::run));
    rejoining = null;
    member = started;
    starts++;
    started.start();
    return started;
  }

  private void stop() {
    RaftMember running = member;
    rejoining = null;
    member = null;
    stated.clear();
    if (running != null) {
      running.stop();
    }
  }

  private void send(Voter to, RaftEnvelope.Builder envelope) {
    Address address = runs.addressOf(to).of(ports.self().cluster(), to.name());
    RaftEnvelope message =
        envelope
            .setEra(log.era())
            .addAllRuns(runs.all())
            .setEvidence(neighbours.evidence())
            .build();
    if (log.voters().getVotersCount() > 2) {
      messenger.send(address, message);
      return;
    }
    // A sole voter that crashed having sent more than it had synced would pass for a restored disk.
    log.flush();
    log.afterSync(() -> messenger.send(address, message));
  }

  /** Stops a voter that a recovery left behind, before it and its like run a second controller. */
  public void heardInEra(Peer from, long era) {
    if (era < machine.applied().getEra()) {
      tell(from, era);
    }
  }

  private void receive(Peer from, RaftEnvelope envelope) {
    heardInEra(from, envelope.getEra());
    if (envelope.getEra() != fence || !Voter.of(envelope.getTo()).equals(log.self())) {
      return;
    }
    learn(envelope.getRunsList());
    if (runs.outdates(envelope.getRunsList(), from.name())) {
      // If that process still runs, a clone has taken its place, and it must ask for it back.
      tell(from, fence);
    } else if (member != null) {
      stated.put(
          Voter.of(envelope.getFrom()), new Stated(envelope.getTerm(), envelope.getEvidence()));
      member.receive(envelope);
      messageListener.run();
    }
  }

  /** Does nothing unless this host leads, and the other is a voter. */
  public void handOver(String name) {
    RaftMember leader = member;
    if (leader != null && leader.leadingTerm() != 0) {
      leader.voters().stream().filter(voter -> voter.name().equals(name)).forEach(leader::handOver);
    }
  }

  /** Does nothing unless that is where this voter's leader is. */
  public void suspectLeader(Address address) {
    Voter leader = member == null ? null : member.leader();
    if (member != null && leader != null && runs.addressOf(leader).equals(address)) {
      member.suspectLeader(leader);
    }
  }

  private void learn(List<VoterRun> others) {
    List<String> restarted = runs.merge(others);
    Voter self = log.self();
    if (self != null && serial() != 0 && restarted.contains(self.name())) {
      ports.probe().count("controller_run_superseded");
      rejoin(self);
    } else if (member != null && !restarted.isEmpty()) {
      member.stepDown();
    }
  }

  private void rejoin(Voter self) {
    stop();
    runs.begin(ports.self(), self);
    Rejoining attempt = beginAsking(self);
    // A host and its clone would otherwise take the place from each other at every round trip.
    long backOff = Math.clamp(rejoins++ - 1L, 0, MAX_BACK_OFF_ROUNDS) * ASK_EVERY_NANOS;
    log.afterSync(
        () -> ports.scheduler().after(ports.random().nextLong(backOff + 1), () -> ask(attempt)));
  }

  private Rejoining beginAsking(Voter self) {
    rejoining =
        new Rejoining(
            ports.self().address(), self, log, runs, () -> neighbours.othersIn(everything()));
    return rejoining;
  }

  private void ask(Rejoining attempt) {
    if (attempt.equals(rejoining) && member != null && member.leader() != null) {
      rejoining = null;
    }
    if (!attempt.equals(rejoining)) {
      return;
    }
    if (attempt.stuckAsRemoved()) {
      // Forgetting the answers is safe, since a restart does the same.
      ask(beginAsking(attempt.self()));
      return;
    }
    Set<Address> targets = attempt.nextRound(neighbours.some());
    if (attempt.complete()) {
      resume(attempt);
      return;
    }
    var question = VoterQuestion.newBuilder().setEra(fence).addAllRuns(runs.all()).build();
    targets.forEach(target -> messenger.send(target, question));
    for (Address silent : attempt.silentVoters()) {
      messenger.noteSilence(silent, VoterQuestion.class, (attempt.rounds() - 1) * ASK_EVERY_NANOS);
    }
    ports.scheduler().after(ASK_EVERY_NANOS, () -> ask(attempt));
  }

  private void answer(Peer from, VoterQuestion question) {
    heardInEra(from, question.getEra());
    if (question.getEra() < fence
        || from.name().equals(ports.self().name())
        || neighbours.mayBeClone(from)) {
      return;
    }
    learn(question.getRunsList());
    tell(from, question.getEra());
  }

  private void tell(Peer to, long era) {
    var answer = VoterAnswer.newBuilder().setApplied(machine.applied()).addAllRuns(runs.all());
    if (log.era() == era) {
      answer.setTerm(log.ballot().getTerm()).setLast(log.last()).setVoters(log.voters());
    }
    log.afterSync(() -> messenger.send(to.address(), answer.build()));
  }

  private void answered(Peer from, VoterAnswer answer) {
    if (answer.getApplied().getEra() > log.era() && serial() != 0) {
      LOG.warn("{} stops voting: {} says that the cluster was recovered", ports.self(), from);
      ports.probe().count("controller_voter_retired");
      stop();
      log.retire();
    }
    learn(answer.getRunsList());
    Rejoining attempt = rejoining;
    if (attempt == null || runs.outdates(answer.getRunsList(), ports.self().name())) {
      return;
    }
    attempt.add(from.name(), answer);
    if (attempt.hopeless()) {
      LOG.warn("{} has a disk from when it voted alone, and waits to be replaced", ports.self());
      stop();
    } else if (attempt.complete()) {
      resume(attempt);
    }
  }

  private void resume(Rejoining attempt) {
    stop();
    int term = Math.max(attempt.term(), log.ballot().getTerm());
    LOG.info("{} votes again, from term {}", ports.self(), term);
    ports.probe().count("controller_voter_rejoined");
    // It may have voted in that term and forgotten, so the vote counts as spent.
    log.vote(term, attempt.self());
    watchFloor(attempt, vote(attempt.self(), attempt.floor()), 0);
  }

  /**
   * The best log reported may have had a tail that was never committed, and its host may be gone
   * since. Then no candidate can reach the floor, and only asking again finds a lower one. The
   * voter has forgotten nothing since it last asked, so it goes on voting meanwhile.
   */
  private void watchFloor(Rejoining attempt, RaftMember resumed, long waitedNanos) {
    Runnable check =
        () -> {
          if (resumed.equals(member) && Marks.before(log.last(), attempt.floor())) {
            // The disk's speed is read afresh each time, as one sync that met a pause says nothing
            // of it.
            boolean due = waitedNanos + FLOOR_PATIENCE_NANOS / 2 >= 10 * log.lastSyncNanos();
            watchFloor(attempt, resumed, due ? 0 : waitedNanos + FLOOR_PATIENCE_NANOS);
            if (due && resumed.leader() == null && rejoining == null) {
              ports.probe().count("controller_floor_out_of_reach");
              ask(beginAsking(attempt.self()));
            }
          }
        };
    ports.scheduler().after(FLOOR_PATIENCE_NANOS, check);
  }
}
