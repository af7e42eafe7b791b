package io.tenure.archive;

import io.tenure.core.wire.Booking;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Outbound;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.wire.ObjectRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Leaves out of a moment each step of a transfer whose cause is not in it, with that object's later
 * changes. Steps show as differences between envelopes. Wrong clocks then shift a moment, but never
 * split a transfer.
 */
final class Causes {
  private enum Stage {
    PREPARED,
    SURE,
    DECIDED,
    ALL_SURE,
    BOOKED,
    NOTED
  }

  /** An object's envelope has a ticket at a stage. */
  private record Fact(ObjectRef object, Stage stage, long ticket) {}

  /** An object's change needs a fact to have begun, or else to be over. */
  private record Need(ObjectRef object, int change, Fact fact, boolean over) {}

  private record Loaded(ObjectRef object, long ticket) {}

  private final Predicate<ObjectRef> isOutside;
  private final Set<Loaded> loaded = new HashSet<>();
  private final Map<Fact, Integer> begun = new HashMap<>();
  private final Map<Fact, Integer> ended = new HashMap<>();
  private final Map<ObjectRef, Set<Long>> excused = new HashMap<>();
  private final List<Need> needs = new ArrayList<>();
  private final Map<ObjectRef, Integer> firstLeftOut = new HashMap<>();

  /**
   * Begins with no object.
   *
   * @param isOutside whether the moment has nothing of an object's, so that none waits for it
   */
  Causes(Predicate<ObjectRef> isOutside) {
    this.isOutside = isOutside;
  }

  /** An object's changes count from 1. Its envelope in the base is change 0, and needs nothing. */
  void add(ObjectRef object, int change, Envelope before, Envelope after, boolean isNewVersion) {
    Set<Fact> was = facts(object, before);
    Set<Fact> is = facts(object, after);
    note(change, was, is);
    if (change > 0 && !(was.isEmpty() && is.isEmpty())) {
      var step = new Step(object, change, was, is);
      step.inAtomicWrites(before, after, isNewVersion);
      step.inLetters(before, after);
    }
  }

  /**
   * For an import or a restore, which is no step and needs nothing. The other sides of the tickets
   * that it brings may never come, so the object's later steps do not wait for them to begin.
   */
  void addLoaded(ObjectRef object, int change, Envelope before, Envelope after) {
    Set<Fact> is = facts(object, after);
    note(change, facts(object, before), is);
    is.forEach(fact -> loaded.add(new Loaded(object, fact.ticket())));
  }

  private void note(int change, Set<Fact> was, Set<Fact> is) {
    is.forEach(fact -> begun.putIfAbsent(fact, change));
    was.stream().filter(fact -> !is.contains(fact)).forEach(fact -> ended.put(fact, change));
  }

  /** Once all are added: the objects that lack a step which another's step follows. */
  Set<ObjectRef> withMissingSteps() {
    return needs.stream()
        .filter(this::isMissing)
        .map(need -> need.fact().object())
        .collect(Collectors.toSet());
  }

  /** Nothing waits for the object's missing steps, except under these tickets. */
  void excuse(ObjectRef object, Set<Long> awaited) {
    excused.put(object, awaited);
  }

  private boolean isMissing(Need need) {
    return !need.over() && !begun.containsKey(need.fact());
  }

  static List<Long> ticketsIn(Envelope envelope) {
    return facts(ObjectRef.getDefaultInstance(), envelope).stream().map(Fact::ticket).toList();
  }

  /** Once all are added. Gives the number of objects that it has set back. */
  int settle() {
    for (boolean again = true; again; ) {
      again = false;
      for (Need need : needs) {
        if (has(need.object(), need.change()) && !isMet(need)) {
          firstLeftOut.put(need.object(), need.change());
          again = true;
        }
      }
    }
    return firstLeftOut.size();
  }

  boolean has(ObjectRef object, int change) {
    return change < firstLeftOut.getOrDefault(object, Integer.MAX_VALUE);
  }

  /** A fact that is in neither the base nor a change was over before the base. */
  private boolean isMet(Need need) {
    Fact fact = need.fact();
    boolean hasBegun = has(fact.object(), begun.getOrDefault(fact, Integer.MAX_VALUE));
    boolean hasEnded = has(fact.object(), ended.getOrDefault(fact, Integer.MAX_VALUE));
    Set<Long> awaited = excused.get(fact.object());
    return (need.over() ? !hasBegun || hasEnded : hasBegun)
        || isOutside.test(fact.object())
        || awaitsReplacedPart(need)
        || (awaited != null && isMissing(need) && !awaited.contains(fact.ticket()));
  }

  /** A base that has a decision has its parts too, unless a restore had replaced their objects. */
  private boolean awaitsReplacedPart(Need need) {
    Fact fact = need.fact();
    return fact.stage() == Stage.SURE
        && begun.getOrDefault(new Fact(need.object(), Stage.DECIDED, fact.ticket()), 1) == 0
        && !begun.containsKey(new Fact(fact.object(), Stage.PREPARED, fact.ticket()));
  }

  private static Set<Fact> facts(ObjectRef object, Envelope envelope) {
    var facts = new HashSet<Fact>();
    PreparedWrite part = envelope.getPrepared();
    DecidedWrite decided = envelope.getDecided();
    facts.add(new Fact(object, Stage.PREPARED, part.getTicket()));
    facts.add(new Fact(object, Stage.SURE, part.getSure() ? part.getTicket() : 0));
    facts.add(new Fact(object, Stage.DECIDED, decided.getTicket()));
    facts.add(new Fact(object, Stage.ALL_SURE, decided.getAllSure() ? decided.getTicket() : 0));
    envelope
        .getBookingsList()
        .forEach(each -> facts.add(new Fact(object, Stage.BOOKED, each.getTicket())));
    envelope
        .getOutboxList()
        .forEach(each -> facts.add(new Fact(object, Stage.NOTED, each.getTicket())));
    facts.removeIf(fact -> fact.ticket() == 0);
    return facts;
  }

  private final class Step {
    private final ObjectRef object;
    private final int change;
    private final Set<Fact> was;
    private final Set<Fact> is;

    Step(ObjectRef object, int change, Set<Fact> was, Set<Fact> is) {
      this.object = object;
      this.change = change;
      this.was = was;
      this.is = is;
    }

    void inAtomicWrites(Envelope before, Envelope after, boolean isNewVersion) {
      DecidedWrite decided = after.getDecided();
      for (ObjectRef other : decided.getOthersList()) {
        if (begins(Stage.DECIDED, decided.getTicket())) {
          follows(other, Stage.PREPARED, decided.getTicket());
        } else if (begins(Stage.ALL_SURE, decided.getTicket())) {
          follows(other, Stage.SURE, decided.getTicket());
        }
      }
      PreparedWrite part = after.getPrepared();
      if (begins(Stage.SURE, part.getTicket())) {
        follows(part.getDecider(), Stage.DECIDED, part.getTicket());
      }
      PreparedWrite applied = before.getPrepared();
      if (ends(Stage.PREPARED, applied.getTicket()) && isNewVersion) {
        follows(applied.getDecider(), Stage.ALL_SURE, applied.getTicket());
      }
      DecidedWrite forgotten = before.getDecided();
      if (ends(Stage.DECIDED, forgotten.getTicket())) {
        forgotten
            .getOthersList()
            .forEach(other -> followsEnd(other, Stage.PREPARED, forgotten.getTicket()));
      }
    }

    void inLetters(Envelope before, Envelope after) {
      for (Outbound letter : after.getOutboxList()) {
        if (begins(Stage.NOTED, letter.getTicket())) {
          follows(letter.getTo(), Stage.BOOKED, letter.getTicket());
        }
      }
      for (Booking booking : before.getBookingsList()) {
        if (ends(Stage.BOOKED, booking.getTicket())
            && after.getInboxList().stream()
                .anyMatch(each -> each.getId() == booking.getTicket())) {
          follows(booking.getFrom(), Stage.NOTED, booking.getTicket());
        }
      }
      for (Outbound letter : before.getOutboxList()) {
        if (ends(Stage.NOTED, letter.getTicket())) {
          followsEnd(letter.getTo(), Stage.BOOKED, letter.getTicket());
        }
      }
    }

    private boolean begins(Stage stage, long ticket) {
      var fact = new Fact(object, stage, ticket);
      return is.contains(fact) && !was.contains(fact);
    }

    private boolean ends(Stage stage, long ticket) {
      var fact = new Fact(object, stage, ticket);
      return was.contains(fact) && !is.contains(fact);
    }

    private void follows(ObjectRef other, Stage stage, long ticket) {
      if (!loaded.contains(new Loaded(object, ticket))) {
        needs.add(new Need(object, change, new Fact(other, stage, ticket), false));
      }
    }

    private void followsEnd(ObjectRef other, Stage stage, long ticket) {
      needs.add(new Need(object, change, new Fact(other, stage, ticket), true));
    }
  }
}
