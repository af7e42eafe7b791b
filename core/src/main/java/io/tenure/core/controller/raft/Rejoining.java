package io.tenure.core.controller.raft;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.VoterAnswer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a restarted voter has heard from the others. Its disk may be an old copy, so it takes no
 * part until it has answers from enough of them to overlap any quorum that it was once in.
 */
final class Rejoining {
  /** How often a sole voter asks other hosts whether it is still that, before it believes so. */
  private static final int ROUNDS_WHEN_ALONE = 5;

  private static final int ROUNDS_WHEN_REMOVED = 10;

  private final Address here;
  private final Voter self;
  private final Runs runs;
  private final Map<String, VoterAnswer> answers = new TreeMap<>();
  private final boolean aloneOnDisk;
  private final boolean truncated;

  /** Hosts that a sole voter may have made voters since this disk was copied. */
  private final List<Peer> successors;

  private final ControlMark ownLast;
  private ControlMark bestLog;

  /** By the best log reported, since this disk's list may be long out of date. */
  private List<Voter> voters;

  private ControlMark floor;
  private int term;
  private int rounds;
  private boolean askedAround;
  private List<String> excused = List.of();

  Rejoining(Address here, Voter self, VoterLog log, Runs runs, Supplier<List<Peer>> otherHosts) {
    this.here = here;
    this.self = self;
    this.runs = runs;
    ownLast = log.last();
    bestLog = ownLast;
    voters = Voter.of(log.voters());
    aloneOnDisk = voters.equals(List.of(self));
    // Every voter may have lost the same entries, so their answers alone could set it too low.
    floor = aloneOnDisk ? ownLast : log.furthest();
    successors = aloneOnDisk ? otherHosts.get() : List.of();
    truncated = log.truncated();
    term = log.ballot().getTerm();
  }

  Voter self() {
    return self;
  }

  void add(String host, VoterAnswer answer) {
    answers.put(host, answer);
    term = Math.max(term, Math.max(answer.getTerm(), answer.getApplied().getTerm()));
    floor = Marks.later(floor, Marks.later(answer.getLast(), answer.getApplied()));
    if (Marks.before(bestLog, answer.getLast())) {
      bestLog = answer.getLast();
      voters = Voter.of(answer.getVoters());
    }
  }

  /** Whom to ask now. Other hosts are tried too once it seems that voters have moved. */
  Set<Address> nextRound(List<Address> others) {
    var targets = new LinkedHashSet<Address>();
    voters.forEach(voter -> targets.add(runs.addressOf(voter)));
    successors.forEach(host -> targets.add(host.address()));
    if (rounds > 0 || aloneOnDisk) {
      targets.addAll(others);
    }
    targets.remove(here);
    askedAround = targets.isEmpty() || rounds >= ROUNDS_WHEN_ALONE;
    rounds++;
    return targets;
  }

  int rounds() {
    return rounds;
  }

  List<Address> silentVoters() {
    return silent().map(runs::addressOf).toList();
  }

  private Stream<Voter> silent() {
    return voters.stream().filter(voter -> !voter.equals(self) && !hasAnswered(voter));
  }

  boolean hopeless() {
    return aloneOnDisk && !floor.equals(ownLast);
  }

  /**
   * Whether the answers have long shown this voter as removed. That change may never have been
   * committed, and its leader may be gone since. The others then need this voter.
   */
  boolean stuckAsRemoved() {
    return rounds >= ROUNDS_WHEN_REMOVED && !voters.contains(self);
  }

  boolean complete() {
    if (aloneOnDisk) {
      // The library would elect it at once, so there must be no sign of any later history.
      return askedAround
          && !truncated
          && !hopeless()
          && successors.stream().allMatch(host -> answers.containsKey(host.name()));
    }
    long answered = voters.stream().filter(this::hasAnswered).count();
    // For an even group this is one more than half of the others: the quorum that this voter forgot
    // may have been of the next, larger group.
    int needed = Math.min(voters.size() / 2 + 1, voters.size() - 1);
    if (truncated) {
      // Others may have lost the same entries, and the one that it does not hear from kept them.
      needed = voters.size() - 1;
    }
    List<String> awaited = awaited();
    return (voters.contains(self) && answered >= needed)
        || (!awaited.isEmpty() && excused.containsAll(awaited));
  }

  /** The silent voters, if the rest are a majority and so would do, were this disk the latest. */
  List<String> awaited() {
    List<String> silent = silent().map(Voter::name).sorted().toList();
    return voters.contains(self) && !truncated && 2 * silent.size() < voters.size()
        ? silent
        : List.of();
  }

  /** An operator says that this disk is the latest. That holds for this attempt alone. */
  void excuse(List<String> absent) {
    excused = List.copyOf(absent);
  }

  /**
   * An answer lapses when its sender restarts. This host's own, sent to an address it took, is
   * none.
   */
  private boolean hasAnswered(Voter voter) {
    VoterAnswer answer = answers.get(voter.name());
    return answer != null
        && !voter.name().equals(self.name())
        && !runs.outdates(answer.getRunsList(), voter.name());
  }

  ControlMark floor() {
    return floor;
  }

  int term() {
    return term;
  }
}
