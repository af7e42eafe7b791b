package io.tenure.core.directory;

import io.tenure.core.config.change.Places;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.KeeperList;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * One try at learning, or deciding, one name's first home. While a slot changes hands, each round
 * needs a quorum of the old keepers and one of the new, who are mostly the same.
 */
final class Proposer {
  private static final DirectoryEntry NEVER_CREATED = DirectoryEntry.getDefaultInstance();

  private final Ports ports;
  private final Slot slot;
  private final int proposal;
  private final Async<DirectoryEntry> result = new Async<>();

  /** Gathers the best hint and the highest promise of all answers. */
  private final DirectoryEntry.Builder heard = DirectoryEntry.newBuilder();

  private boolean overloaded;

  /**
   * @param promised the highest ballot that an earlier try heard of. With members dark, the first
   *     round fails before any answer could tell this one
   */
  Proposer(Ports ports, Slot slot, int proposal, long promised) {
    this.ports = ports;
    this.slot = slot;
    this.proposal = proposal;
    heard.setPromised(promised);
  }

  /** Whether some keeper has turned this try away for lack of time. */
  boolean metOverload() {
    return overloaded;
  }

  /** Whether the slot has had another list since this try began, which its keepers go by. */
  boolean isOutdated() {
    return slot.hasChanged();
  }

  long promised() {
    return heard.getPromised();
  }

  /**
   * The first round is a fast ballot if the name is to be created, and otherwise a look. Either
   * way, the first member that knows a decision ends the matter.
   */
  Async<DirectoryEntry> resolve() {
    boolean fast = proposal != 0 && slot.earlier.isEmpty();
    Async<Votes> firstRound =
        fast
            ? round(Step.ACCEPT, offer(Acceptor.FAST_BALLOT, proposal), Proposer::fastQuorum)
            : round(Step.LOOK, slot.blank(), slot::quorum);
    firstRound
        .handle(
            votes -> {
              if (fast && votes.allAre(Acceptor.FAST_BALLOT, proposal)) {
                return Async.of(decide(proposal));
              }
              boolean blank = proposal == 0 && slot.earlier.isEmpty() && votes.allAre(0, 0);
              return blank ? Async.of(NEVER_CREATED) : classicBallot();
            },
            refusal -> fast && !isOutdated() ? classicBallot() : Async.refused(refusal))
        .forwardTo(result);
    return result;
  }

  /** Goes straight to a ballot, so that no vote or promise from before it can count any more. */
  Async<DirectoryEntry> settle() {
    classicBallot().forwardTo(result);
    return result;
  }

  private Async<DirectoryEntry> classicBallot() {
    if (result.isDone()) {
      return result;
    }
    ports.probe().count("directory_classic_ballot");
    long ballot = ((heard.getPromised() >>> 32) + 1) << 32 | ports.random().nextInt(1 << 30);
    return round(Step.PREPARE, offer(ballot, 0), slot::quorum)
        .then(promises -> orFromEarlier(promises.mustPropose(), 0))
        .then(
            bound -> {
              int home = bound != 0 ? bound : proposal;
              if (result.isDone()) {
                return result;
              }
              return home == 0 ? Async.of(NEVER_CREATED) : accept(ballot, home);
            });
  }

  private Async<DirectoryEntry> accept(long ballot, int home) {
    return round(Step.ACCEPT, offer(ballot, home), slot::quorum)
        .map(
            votes -> {
              if (!votes.allAre(ballot, home)) {
                throw Acceptor.outbid();
              }
              return decide(home);
            });
  }

  /** Ballots compare only within a list, so the newest list that has a value binds the proposer. */
  private Async<Integer> orFromEarlier(int bound, int next) {
    if (bound != 0 || next == slot.earlier.size() || result.isDone()) {
      return Async.of(bound);
    }
    ports.probe().count("directory_earlier_list_read");
    KeeperList list = slot.earlier.get(next);
    return Async.first(slot.quorum(list), slot.readEarlier(list))
        .then(
            entries -> {
              entries.forEach(entry -> Entries.raiseHint(heard, entry));
              return orFromEarlier(new Votes(List.of(entries)).mustPropose(), next + 1);
            });
  }

  private Async<Votes> round(
      Step step, DirectoryEntry.Builder offer, ToIntFunction<KeeperList> quorum) {
    List<List<Async<DirectoryEntry>>> answers = slot.askAll(step, offer);
    answers.forEach(ofList -> ofList.forEach(answer -> answer.whenDone(this::hear, this::hear)));
    return slot.votes(answers, quorum);
  }

  private void hear(Refusal refusal) {
    overloaded |= refusal.code() == ErrorCode.OVERLOADED;
  }

  private void hear(DirectoryEntry entry) {
    Entries.raiseHint(heard, entry).setPromised(Math.max(heard.getPromised(), entry.getPromised()));
    if (entry.getDecided()) {
      result.complete(Entries.raiseHint(entry.toBuilder(), heard.build()).build());
    }
  }

  private DirectoryEntry decide(int home) {
    DirectoryEntry.Builder decision = offer(0, home).setDecided(true);
    slot.tell(decision);
    return decision.build();
  }

  private DirectoryEntry.Builder offer(long ballot, int home) {
    return Entries.raiseHint(slot.blank(), heard.build()).setBallot(ballot).setFirstHome(home);
  }

  /** The least size at which any two fast quorums and a majority share a member: 4 of 5. */
  static int fastQuorum(KeeperList list) {
    return (2 * list.getMembersCount() - Places.majority(list)) / 2 + 1;
  }
}
