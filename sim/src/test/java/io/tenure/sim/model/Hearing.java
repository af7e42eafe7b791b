package io.tenure.sim.model;

import static io.tenure.sim.model.Group.NOBODY;

import io.tenure.sim.model.Group.Loss;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** One seat's candidate before every seat's answer, as the core's {@code Verification} has it. */
final class Hearing {
  private final Group group;
  private final Rule rule;
  private final int seat;
  private final List<Shown> all;
  private final Shown own;
  private final Head head;

  Hearing(State state, int seat, List<Shown> all) {
    group = state.group;
    rule = state.rule();
    this.seat = seat;
    this.all = all;
    own = all.get(seat);
    head = own.head();
  }

  /**
   * What the seat inherits in its candidate's place: empty if it must wait, and {@link Head#NONE}
   * if it is left to salvage.
   */
  Optional<Head> verdict() {
    if (others().anyMatch(this::mustGoFirst)) {
      return Optional.empty();
    }
    boolean unmade = head.isCarrying() && headOf(head.to()).generation() < head.generation();
    int latest = latest(_ -> true);
    int later =
        latest != NOBODY && headOf(latest).generation() >= head.generation() + (unmade ? 0 : 1)
            ? latest
            : NOBODY;
    if (group.seat(seat).loss != Loss.NOTHING && later != NOBODY && headOf(later).leadsTo(seat)) {
      return Optional.of(Head.NONE);
    }
    int rival = orCarrier(latest(this::isRival));
    if (isUnconfirmed() && rival != NOBODY) {
      return Optional.of(pointerTo(rival));
    }
    if ((later == NOBODY || headOf(later).hasMoved())
        && seats().anyMatch(other -> all.get(other).isRefusal() && !mayDoWithout(other))) {
      return Optional.empty();
    }
    if (later != NOBODY) {
      Head pointer = pointerTo(later);
      boolean isNews = head.isHeld() || pointer.generation() > head.generation() - (unmade ? 1 : 0);
      return Optional.of(isNews ? pointer : head);
    }
    if (!head.isHeld() && !unmade) {
      return Optional.of(head);
    }
    int alive = orCarrier(last(other -> all.get(other).isSure() && headOf(other).isHeld()));
    if (rule.hasSecondLine() && alive != NOBODY) {
      return Optional.of(pointerTo(alive));
    }
    return awaitsWord() ? Optional.empty() : Optional.of(kept());
  }

  /** A survey has such a seat inherit, or reach its own verdict, first. */
  private boolean mustGoFirst(int id) {
    Shown other = all.get(id);
    if (!other.isCandidate()) {
      return other.answer() == Shown.Answer.UNINHERITED;
    }
    boolean isLower = ranks().compare(id, seat) < 0;
    if (isUnconfirmed()) {
      return other.head().isHeld() ? isLower : isInMidMove(other.head());
    }
    return (own.fenced() || own.unconfirmed()) && isLower && other.head().hasState();
  }

  private Comparator<Integer> ranks() {
    return Comparator.<Integer>comparingInt(id -> headOf(id).generation())
        .thenComparingInt(id -> rule == Rule.ERA ? 0 : heldUntil(id))
        .thenComparingInt(id -> id);
  }

  private int heldUntil(int id) {
    int removedIn = group.seat(group.seat(id).lists.get(all.get(id).list()).holder).removedIn;
    return removedIn == 0 ? Integer.MAX_VALUE : removedIn;
  }

  private boolean isUnconfirmed() {
    return own.unconfirmed() && rule != Rule.ERA;
  }

  private boolean isRival(int id) {
    Head other = headOf(id);
    boolean isSure = all.get(id).isSure();
    boolean isAsLate = other.generation() >= head.generation();
    return other.isHeld()
        ? isSure || isAsLate
        : isSure && other.isCarrying() && isAsLate && !other.leadsTo(seat);
  }

  private int orCarrier(int found) {
    return found != NOBODY ? found : last(id -> all.get(id).isSure() && isInMidMove(headOf(id)));
  }

  private boolean isInMidMove(Head sent) {
    int receiver = sent.to();
    return sent.isCarrying()
        && receiver != seat
        && !all.get(receiver).isCandidate()
        && headOf(receiver).generation() < sent.generation()
        && group.seat(receiver).loss == Loss.NOTHING
        && group.rebuildsSince(receiver, 0) == 0;
  }

  private boolean mayDoWithout(int id) {
    if (own.unconfirmed() || mayHaveGoneTo(id, !rule.goesByController())) {
      return false;
    }
    if (!rule.hasSecondLine()) {
      return true;
    }
    Group.Seat other = group.seat(id);
    // Or two fenced seats could each do without the other.
    if (own.fenced() && other.removedIn >= group.seat(seat).removedIn) {
      return false;
    }
    return all.get(id).answer() == Shown.Answer.STRANDED
        && other.unfinished().stream()
            .filter(list -> group.cluster(group.siteOf(list)).abandonedIn == 0)
            .filter(list -> group.siteOf(list) != group.siteOf(other.current()))
            .allMatch(group::isFenced);
  }

  private boolean mayHaveGoneTo(int id, boolean evenIfItJoinedLater) {
    Group.Seat other = group.seat(id);
    return group.among(own.rebuilds()).stream()
        .filter(rebuild -> evenIfItJoinedLater || other.joinedIn < rebuild.version())
        .map(rebuild -> rule.goesByController() ? rebuild.knownVersion() : wholeIn())
        .anyMatch(whole -> other.removedIn == 0 || other.removedIn > whole);
  }

  /** A mark counts only after one rebuild, of the very log that has it. */
  private int wholeIn() {
    if (rule == Rule.SECOND_LINE) {
      return group.version;
    }
    int last = group.lastRebuildOf(group.siteOf(group.seat(seat).current()));
    return last != NOBODY && own.rebuilds() == 1 << last ? group.rebuilds.get(last).wholeIn() : 0;
  }

  private boolean awaitsWord() {
    return !group.areLossesAgreed(own.rebuilds())
        && seats()
            .filter(id -> id != seat && !head.leadsTo(id))
            .anyMatch(id -> group.seat(id).loss == Loss.SHARD && mayHaveGoneTo(id, false));
  }

  /** The candidate, above all that the rebuilds may have forgotten. */
  private Head kept() {
    List<Group.Rebuild> rebuilds = group.among(own.rebuilds());
    boolean trusted = rebuilds.stream().anyMatch(rebuild -> rebuild.trustedIn() > 0);
    boolean mayHaveArrived = head.hasMoved() && all.get(head.to()).isRefusal();
    if ((trusted || rule == Rule.ERA) && !mayHaveArrived) {
      return head.at(Math.max(head.generation(), Head.generationOfEra(group.era)));
    }
    int stride = 2 + all.size();
    return head.isHeld() ? head.at(head.generation() + rebuilds.size() * stride) : head;
  }

  private Head pointerTo(int id) {
    return Head.pointer(id, headOf(id).generation() - (headOf(id).isHeld() ? 0 : 1));
  }

  private int latest(IntPredicate counts) {
    return others()
        .filter(counts)
        .reduce((one, other) -> headOf(other).lateness() > headOf(one).lateness() ? other : one)
        .orElse(NOBODY);
  }

  private int last(IntPredicate counts) {
    return others().filter(counts).max().orElse(NOBODY);
  }

  /** The other seats that have a record. */
  private IntStream others() {
    return seats().filter(id -> id != seat && !headOf(id).isNone());
  }

  private IntStream seats() {
    return IntStream.range(0, all.size());
  }

  private Head headOf(int id) {
    return all.get(id).head();
  }
}
