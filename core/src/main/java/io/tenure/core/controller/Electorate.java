package io.tenure.core.controller;

import com.google.protobuf.Message;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterView;
import io.tenure.core.work.Timings;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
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
  private long sinceNanos;

  /** Whether this voter's appointment is known to be committed. */
  private boolean seated;

  /** The most voters that there may have been since {@link #sinceNanos}. */
  private int most;

  Electorate(Scheduler scheduler, Messenger messenger, Consensus consensus, Roster roster) {
    this.scheduler = scheduler;
    this.messenger = messenger;
    this.consensus = consensus;
    this.roster = roster;
    consensus.onMessage(this::view);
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
    return sinceNanos;
  }

  private void follow(List<VoterId> current) {
    long added = current.stream().filter(voter -> !voters.contains(voter)).count();
    // If several changes have come at once, the additions may all have been first.
    most = Math.max(most, voters.size() + (int) added);
    voters = current;
    boolean restarted = consensus.starts() != starts;
    if (restarted || !seated || majorityOf(most) + majorityOf(current.size()) <= most) {
      starts = consensus.starts();
      seated = (seated && !restarted) || !consensus.changingVoters();
      most = current.size();
      sinceNanos = scheduler.nowNanos();
    }
  }

  private static int majorityOf(int count) {
    return count / 2 + 1;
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
          Map<Long, A> bySerial =
              alike.computeIfAbsent(
                  view.toBuilder().clearSerial().build(), _ -> new LinkedHashMap<>());
          bySerial.put(view.getSerial(), answer);
          int needed = majorityOf(view.getVotersCount());
          if (bySerial.size() >= needed) {
            onMajority.accept(new Majority<>(List.copyOf(bySerial.values()), needed));
          }
          return Async.DONE;
        };
    return Async.all(
            addresses().stream()
                .map(to -> messenger.call(to, question, answerType, Timings.RENEWAL_FORWARD_NANOS))
                .map(call -> call.handle(count, _ -> Async.DONE))
                .toList())
        .map(_ -> Done.DONE);
  }

  /** Answers of voters that agree on who votes, of which any {@code needed} are a majority. */
  public record Majority<A>(List<A> answers, int needed) {}

  private List<Address> addresses() {
    return consensus.serial() != 0
        ? consensus.voterAddresses()
        : roster.voters().stream()
            .map(roster::host)
            .filter(Objects::nonNull)
            .map(host -> host.peer().address())
            .toList();
  }
}
