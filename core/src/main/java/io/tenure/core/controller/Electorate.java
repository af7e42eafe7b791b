package io.tenure.core.controller;

import com.google.protobuf.Message;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterRun;
import io.tenure.core.wire.VoterView;
import io.tenure.core.work.Timings;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets any host put a question to a majority of the voters, with or without a leader. Between them,
 * such a majority's logs have all that was committed before it was asked. And one of them took part
 * in any earlier poll, unless that began before its {@link #sinceNanos}.
 */
public final class Electorate {
  private final Scheduler scheduler;
  private final Messenger messenger;
  private final Consensus consensus;
  private final Roster roster;
  private int starts;
  private List<VoterId> voters = List.of();
  private final Overlap ofMajority = new Overlap(Electorate::majorityOf);
  private final Overlap ofAll = new Overlap(count -> count);
  private long unchangedSinceNanos;
  private Runnable startListener = () -> {};
  private Runnable evidenceListener = () -> {};

  /** Whether this voter's appointment is known to be committed. */
  private boolean seated;

  /** Since when a quorum of the present voters meets every majority that there has been. */
  private static final class Overlap {
    final IntUnaryOperator quorumOf;
    long sinceNanos;

    /** The most voters that there may have been since then. */
    int most;

    Overlap(IntUnaryOperator quorumOf) {
      this.quorumOf = quorumOf;
    }

    void follow(int atMost, int current, boolean afresh, long now) {
      most = Math.max(most, atMost);
      if (afresh || majorityOf(most) + quorumOf.applyAsInt(current) <= most) {
        most = current;
        sinceNanos = now;
      }
    }
  }

  Electorate(Scheduler scheduler, Messenger messenger, Consensus consensus, Roster roster) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.consensus = consensus;
    this.roster = roster;
    consensus.onMessage(
        () -> {
          view();
          evidenceListener.run();
        });
  }

  /** Tells when the leader may appoint another voter. */
  public void addVotersOnlyIf(BooleanSupplier allowed) {
    consensus.addOnlyIf(allowed);
  }

  /** See {@link Consensus#evidence}. */
  public List<DiskEvidence> evidence() {
    return consensus.evidence();
  }

  /** Told when the {@link #evidence} may have changed. */
  public void onEvidence(Runnable listener) {
    evidenceListener = listener;
  }

  /** What this host's answer must carry; null if it may give none. */
  public @Nullable VoterView view() {
    VoterView view = consensus.view();
    if (view != null) {
      follow(view.getVotersList());
    }
    return view;
  }

  /**
   * From when this voter has been in every set of voters, and none was so large that a majority of
   * it could miss a majority of the last {@link #view}. So replacing a voter does not move it.
   */
  public long sinceNanos() {
    return ofMajority.sinceNanos;
  }

  /** The same for the word of all voters, which going from five to three does not move either. */
  public long sinceIfAllNanos() {
    return ofAll.sinceNanos;
  }

  /** From when this voter has voted with just those of the last {@link #view}. */
  public long unchangedSinceNanos() {
    return unchangedSinceNanos;
  }

  /** Told when this host has begun to vote, and has a {@link #view}. */
  public void onStart(Runnable listener) {
    startListener = listener;
  }

  private void follow(List<VoterId> current) {
    long added = current.stream().filter(voter -> !voters.contains(voter)).count();
    // If several changes have come at once, the additions may all have been first.
    int atMost = voters.size() + (int) added;
    long now = scheduler.nowNanos();
    boolean restarted = consensus.starts() != starts;
    boolean afresh = restarted || !seated;
    ofMajority.follow(atMost, current.size(), afresh, now);
    ofAll.follow(atMost, current.size(), afresh, now);
    if (afresh || !current.equals(voters)) {
      unchangedSinceNanos = now;
    }
    voters = current;
    starts = consensus.starts();
    seated = !afresh || !consensus.changingVoters();
    if (restarted) {
      startListener.run();
    }
  }

  static int majorityOf(int count) {
    return count / 2 + 1;
  }

  /** The latest run that this host knows of each voter that has restarted. It needs no log. */
  public List<VoterRun> runs() {
    return consensus.runs();
  }

  /** Whether this voter leads, or has just heard from a leader that has taken office. */
  public boolean hearsLeader() {
    return consensus.hearsLeader();
  }

  /** What this voter's log has beyond the state machines. It may have been committed. */
  public List<ControlCommand> unapplied() {
    return consensus.unapplied();
  }

  /**
   * Asks every voter, and completes once all have answered or been given up.
   *
   * @param onMajority given the answers so far, each time that one makes or adds to a majority
   */
  public <A extends Message> Async<Done> poll(
      Message question,
      Class<A> answerType,
      Function<A, VoterView> viewOf,
      Consumer<Majority<A>> onMajority) {
    var alike = new HashMap<VoterView, Map<Long, A>>();
    Function<A, Async<Done>> count =
        answer -> {
          VoterView view = viewOf.apply(answer);
          VoterView shared = view.toBuilder().clearSerial().build();
          Map<Long, A> bySerial = alike.computeIfAbsent(shared, _ -> new LinkedHashMap<>());
          bySerial.put(view.getSerial(), answer);
          if (bySerial.size() >= majorityOf(view.getVotersCount())) {
            onMajority.accept(new Majority<>(shared, List.copyOf(bySerial.values())));
          }
          return Async.DONE;
        };
    return Async.each(
            addresses(),
            to ->
                messenger
                    .call(to, question, answerType, Timings.POLL_PATIENCE_NANOS)
                    .handle(count, _ -> Async.DONE))
        .map(_ -> Done.DONE);
  }

  /** Answers of voters that agree on who votes, and are a majority or more. */
  public record Majority<A>(VoterView view, List<A> answers) {
    /** The most that a majority of the voters have each said. */
    public long atLeast(ToLongFunction<A> figure) {
      long[] rising = answers.stream().mapToLong(figure).sorted().toArray();
      return rising[rising.length - majorityOf(view.getVotersCount())];
    }

    /** The most that every voter has said; 0 if one has not answered. */
    public long allAtLeast(ToLongFunction<A> figure) {
      return answers.size() < view.getVotersCount()
          ? 0
          : answers.stream().mapToLong(figure).min().orElseThrow();
    }
  }

  /**
   * A new voter's log names the voters of long ago until it has caught up, so the roster's are
   * asked too.
   */
  List<Address> addresses() {
    var all = new LinkedHashSet<>(consensus.serial() != 0 ? consensus.voterAddresses() : List.of());
    for (String name : roster.voters()) {
      Roster.Host host = roster.host(name);
      if (host != null) {
        all.add(host.peer().address().forAnyHost());
      }
    }
    return List.copyOf(all);
  }
}
