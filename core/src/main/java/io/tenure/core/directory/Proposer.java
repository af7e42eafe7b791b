package io.tenure.core.directory;

import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.KeeperList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One try at learning, or deciding, one name's first home. */
final class Proposer {
  private static final DirectoryEntry NEVER_CREATED = DirectoryEntry.getDefaultInstance();

  private final Ports ports;
  private final Slot slot;
  private final int proposal;
  private final Async<DirectoryEntry> result = new Async<>();

  /** Gathers the best hint and the highest promise of all answers. */
  private final DirectoryEntry.Builder heard = DirectoryEntry.newBuilder();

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

  long promised() {
    return heard.getPromised();
  }

  /**
   * The first round is a fast ballot if the name is to be created, and otherwise a look. Either
   * way, the first member that knows a decision ends the matter.
   */
  Async<DirectoryEntry> resolve() {
    boolean fast = proposal != 0 && slot.earlier.isEmpty();
    int members = slot.current.getMembersCount();
    Async<List<DirectoryEntry>> firstRound =
        fast
            ? round(Step.ACCEPT, offer(Acceptor.FAST_BALLOT, proposal), fastQuorum(members))
            : round(Step.LOOK, DirectoryEntry.newBuilder(), majority(slot.current));
    firstRound
        .handle(
            votes -> {
              if (fast && allAre(votes, Acceptor.FAST_BALLOT, proposal)) {
                return Async.of(decide(proposal));
              }
              boolean blank = proposal == 0 && slot.earlier.isEmpty() && allAre(votes, 0, 0);
              return blank ? Async.of(NEVER_CREATED) : classicBallot();
            },
            refusal -> fast ? classicBallot() : Async.refused(refusal))
        .forwardTo(result);
    return result;
  }

  private Async<DirectoryEntry> classicBallot() {
    if (result.isDone()) {
      return result;
    }
    ports.probe().count("directory_classic_ballot");
    long ballot = ((heard.getPromised() >>> 32) + 1) << 32 | ports.random().nextInt(1 << 30);
    return round(Step.PREPARE, offer(ballot, 0), majority(slot.current))
        .then(promises -> orFromEarlier(mustPropose(promises), 0))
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
    return round(Step.ACCEPT, offer(ballot, home), majority(slot.current))
        .map(
            votes -> {
              if (!allAre(votes, ballot, home)) {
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
    return Async.first(majority(list), slot.readEarlier(list))
        .then(
            entries -> {
              entries.forEach(entry -> Acceptor.raiseHint(heard, entry));
              return orFromEarlier(mustPropose(entries), next + 1);
            });
  }

  /**
   * The one value that a majority's answers leave possibly chosen, or 0. A fast quorum is large
   * enough that a value chosen by it is the commonest in any majority.
   */
  private static int mustPropose(List<DirectoryEntry> entries) {
    long highest = entries.stream().mapToLong(Proposer::rank).max().orElse(0);
    List<Integer> homes =
        entries.stream().filter(e -> rank(e) == highest).map(DirectoryEntry::getFirstHome).toList();
    return Collections.max(homes, Comparator.comparingInt(h -> Collections.frequency(homes, h)));
  }

  private static long rank(DirectoryEntry entry) {
    return entry.getDecided() ? Long.MAX_VALUE : entry.getBallot();
  }

  private Async<List<DirectoryEntry>> round(Step step, DirectoryEntry.Builder offer, int quorum) {
    List<Async<DirectoryEntry>> answers = slot.askAll(step, offer);
    answers.forEach(answer -> answer.whenDone(this::hear, unreachable -> {}));
    return Async.first(quorum, answers);
  }

  private void hear(DirectoryEntry entry) {
    Acceptor.raiseHint(heard, entry)
        .setPromised(Math.max(heard.getPromised(), entry.getPromised()));
    if (entry.getDecided()) {
      result.complete(Acceptor.raiseHint(entry.toBuilder(), heard.build()).build());
    }
  }

  private DirectoryEntry decide(int home) {
    DirectoryEntry.Builder decision = offer(0, home).setDecided(true);
    slot.tell(decision);
    return decision.build();
  }

  private DirectoryEntry.Builder offer(long ballot, int home) {
    return Acceptor.raiseHint(DirectoryEntry.newBuilder(), heard.build())
        .setBallot(ballot)
        .setFirstHome(home);
  }

  private static boolean allAre(List<DirectoryEntry> votes, long ballot, int home) {
    return votes.stream().allMatch(v -> v.getBallot() == ballot && v.getFirstHome() == home);
  }

  private static int majority(KeeperList list) {
    return list.getMembersCount() / 2 + 1;
  }

  /** The least size at which any two fast quorums and a majority share a member: 4 of 5. */
  private static int fastQuorum(int members) {
    return (2 * members - (members / 2 + 1)) / 2 + 1;
  }
}
