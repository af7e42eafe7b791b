package io.tenure.core.transfer;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The rules for atomic writes: two-phase commit with presumed abort. The decider's own primary
 * gathers the parts, so while it may still decide a ticket, only its memory need say so. Any later
 * primary, and any heir, has fenced it off.
 */
@SuppressWarnings("StaticAssignmentOfThrowable") // A refusal has no stack trace.
final class Tickets {
  private static final int RETRY_MS = 30;

  static final Refusal OPEN =
      new Refusal(
          ErrorCode.UNAVAILABLE, "an atomic write of the object is still being finished", RETRY_MS);

  static final Refusal LETTERS_UNDER_WAY =
      new Refusal(
          ErrorCode.UNAVAILABLE,
          "letters from or to the object are under way; delete it once they are delivered or returned",
          RETRY_MS);

  static final Refusal IN_DOUBT =
      new Refusal(
          ErrorCode.LOST,
          "the object was in an atomic write whose first object was lost or went back, and either of its states"
              + " may duplicate an item; an export has both, and acceptLoss starts it again, empty");

  private final Set<Long> undecided = new HashSet<>();

  /** Whether the object was reached, and only waits for its courier. */
  static boolean isOpen(Refusal refusal) {
    return refusal.failure().equals(OPEN.failure())
        || refusal.failure().equals(LETTERS_UNDER_WAY.failure());
  }

  /** The ticket can be decided until the work ends, and never after. */
  <T> Async<T> whileUndecided(long ticket, Supplier<Async<T>> work) {
    undecided.add(ticket);
    Async<T> result = Async.attempt(work);
    result.always(() -> undecided.remove(ticket));
    return result;
  }

  /** At the decider: whether the prepared part is to be applied, or else dropped. */
  boolean verdict(Draft draft, long ticket) {
    DecidedWrite decided = draft.envelope.getDecided();
    boolean known = decided.getTicket() == ticket;
    if (known ? !decided.getAllSure() : undecided.contains(ticket)) {
      throw OPEN;
    }
    return known;
  }

  /** Nobody may see or replace a state that an atomic write may already have replaced. */
  static void requireSettled(Draft draft) {
    requireNotLost(draft);
    if (draft.envelope.hasPrepared()) {
      throw OPEN;
    }
  }

  static void requireNotLost(Draft draft) {
    if (draft.envelope.getPrepared().getInDoubt()) {
      throw IN_DOUBT;
    }
  }

  /** If the decider is lost the others undo their parts, so until then it passes nothing on. */
  static void requireNoDecision(Draft draft) {
    if (draft.envelope.hasDecided()) {
      throw OPEN;
    }
  }

  /** At a prepared object, which does nothing if it has another ticket or none. */
  static void hear(Draft draft, long ticket, boolean allSure) {
    PreparedWrite part = draft.envelope.getPrepared();
    if (part.getTicket() != ticket) {
      return;
    }
    if (allSure) {
      Mail.consume(draft, part.getConsumeList());
      draft.applyPrepared();
    } else {
      draft.envelope.setPrepared(part.toBuilder().setSure(true));
    }
  }

  static boolean isSure(Draft draft, long ticket) {
    PreparedWrite part = draft.envelope.getPrepared();
    return part.getTicket() == ticket && part.getSure();
  }

  /** At a prepared object whose part cannot be applied, unless it has heard more since it asked. */
  static void drop(Draft draft, PreparedWrite asked) {
    PreparedWrite part = draft.envelope.getPrepared();
    if (part.getTicket() != asked.getTicket() || part.getSure() != asked.getSure()) {
      return;
    }
    if (part.getSure()) {
      draft.envelope.setPrepared(part.toBuilder().setInDoubt(true));
    } else {
      draft.envelope.clearPrepared();
    }
  }

  /** Neither state is kept, nor a letter that the new one had taken in. */
  static void acceptLoss(Draft draft) {
    Mail.consume(draft, draft.envelope.getPrepared().getConsumeList());
    draft.envelope.clearPrepared();
    draft.startAfresh();
  }

  /** At the decider, once every other object has heard the decision as it stands. */
  static void noteHeard(Draft draft, DecidedWrite heard) {
    if (!draft.envelope.getDecided().equals(heard)) {
      return;
    }
    if (heard.getAllSure()) {
      draft.envelope.clearDecided();
    } else {
      draft.envelope.setDecided(heard.toBuilder().setAllSure(true));
    }
  }
}
