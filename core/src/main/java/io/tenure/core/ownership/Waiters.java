package io.tenure.core.ownership;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Timings;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.IfOwned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The claimants that wait for owned objects, in a line for each. Only the first in a line tries
 * again: when the owner lets go, and now and then, to remind the owner and to notice its death.
 *
 * <p>A new {@code take} goes to the front, but passes no take that has met an owner.
 *
 * <p>A prefetch stands behind every claimant. All prefetches look alike, so the latest takes the
 * place of the one before, as a repeat does.
 *
 * <p>Nothing here can see that a claimant at another seat has withdrawn or died. So it is sent away
 * after a short stint, or once the object is free, and its place is kept while it asks again. That
 * is only for one that has met an owner: claims that are withdrawn one after another would
 * otherwise each wait behind the place of the last, and keep a free object from everyone.
 *
 * <p>A session's claimants take turns within their client. Each says how long it queued there, and
 * stands where it would had it come then. The owner before it has that place kept as it lets go.
 *
 * <p>The line moves with its object. Were those who follow to queue again, the farthest would
 * always come last, or after the object had left once more.
 */
public final class Waiters {
  private static final long POLL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long PREFETCH_POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long BEHIND_POLL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long STINT_NANOS = Timings.TIME_TO_SAVE_NANOS / 2;

  /** Several of the longest round trips. A claimant that takes longer only loses its place. */
  private static final long PLACE_KEPT_NANOS = Duration.ofMillis(1_500).toNanos();

  private static final int MAX_WAITERS = 50_000;

  /** The rest of the room is for claimants alone. */
  private static final int MAX_WAITERS_FOR_PREFETCH = 5_000;

  /** Never shown: a claim that meets it waits until the object has an owner, or its turn comes. */
  private final Refusal behind =
      new Refusal(ErrorCode.OWNED, "the object is kept for a claimant that has waited for it");

  private final Refusal repeated =
      new Refusal(ErrorCode.UNAVAILABLE, "another copy of this claim has taken its place in line");

  private final Scheduler scheduler;
  private final Map<Name, Line> lines = new HashMap<>();
  private int waiting;

  /** One try at a claim, which is refused as {@code OWNED} while the claimant must wait. */
  public interface Attempt<T> {
    Async<T> run(IfOwned ifOwned, boolean waited);
  }

  /** Why a claim is over, though nobody has told the line; null while it is not. */
  public interface Ending {
    @Nullable Refusal reason();
  }

  private record Name(int table, int seat, String id) {}

  public Waiters(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Tries at once, and then as the claim's {@code ifOwned} and {@code waitMs} say. */
  public <T> Async<T> claim(
      ServedShard served, int seat, Activate claim, Ending ending, Attempt<T> attempt) {
    return claim(served, seat, claim, attempt, null, ending);
  }

  /**
   * The same, for a claimant that may be at another seat.
   *
   * @param askAgain the answer that sends a claimant away, which a try may give too; null for one
   *     that stays
   */
  public <T> Async<T> claim(
      ServedShard served, int seat, Activate claim, Attempt<T> attempt, @Nullable T askAgain) {
    return claim(served, seat, claim, attempt, askAgain, () -> null);
  }

  private <T> Async<T> claim(
      ServedShard served,
      int seat,
      Activate claim,
      Attempt<T> attempt,
      @Nullable T askAgain,
      Ending ending) {
    var name = new Name(served.table(), seat, claim.getId());
    if (claim.getIfOwned() == IfOwned.FAIL) {
      return lastTry(attempt, false);
    }
    // One that will be turned away may have a free object, but must not press an owner.
    IfOwned first =
        Announcements.isPrefetch(claim) || hasRoom(name, claim) ? claim.getIfOwned() : IfOwned.FAIL;
    // A place that is kept during the try came with the object, which the try may just have missed.
    boolean hadPlace = placeOf(name, claim) != null;
    return Async.attempt(() -> attempt.run(first, false))
        .handle(
            value -> {
              if (hadPlace) {
                vacate(name, claim);
              }
              return Async.of(value);
            },
            refusal -> {
              if (refusal.code() == ErrorCode.OWNED) {
                return join(name, claim, attempt, askAgain, ending, refusal);
              }
              vacate(name, claim);
              throw refusal;
            });
  }

  /** The owner is letting go. */
  public void freed(ServedShard served, int seat, String id) {
    Line line = lineFor(served, seat, id);
    if (line != null) {
      line.advance();
    }
  }

  boolean hasLine(ServedShard served, int seat, String id) {
    return lineFor(served, seat, id) != null;
  }

  /** Whether anything but a prefetch waits for the object. */
  public boolean hasClaimant(ServedShard served, int seat, String id) {
    Line line = lineFor(served, seat, id);
    return line != null && line.claimants() > 0;
  }

  /** Whether no other claimant comes first. */
  public boolean isTurnOf(ServedShard served, int seat, Activate claim) {
    Line line = lineFor(served, seat, claim.getId());
    return line == null
        || line.claimants() == 0
        || line.waiters.getFirst().is(claim)
        || (claim.getIfOwned() == IfOwned.TAKE && line.placeOf(claim) == null && line.front() == 0);
  }

  /** For a try that has found the object free: has it wait, if another claimant comes first. */
  public void requireTurn(ServedShard served, int seat, Activate claim) {
    if (!isTurnOf(served, seat, claim)) {
      freed(served, seat, claim.getId());
      throw behind;
    }
  }

  /** The object leaves for this claim. Returns the other claimants, who will follow it. */
  public List<Activate> leftBehind(ServedShard served, int seat, String id, Activate leaving) {
    Line line = lineFor(served, seat, id);
    if (line == null) {
      return List.of();
    }
    List<Activate> others =
        line.waiters.stream()
            .filter(each -> !each.forSuccessor)
            .filter(each -> !each.is(leaving) && !Announcements.isPrefetch(each.claim))
            .filter(each -> each.equals(line.placeOf(each.claim)))
            .map(Waiter::toWire)
            .toList();
    // Each must now learn where it went, and no kept place may hold that up.
    line.dropKeptPlaces();
    scheduler.soon(line::advance);
    return others;
  }

  /** The object has come for this claim, and these were {@link #leftBehind}. */
  public void keepPlaces(ServedShard served, int seat, Activate claim, List<Activate> following) {
    if (following.isEmpty() || waiting + following.size() > MAX_WAITERS) {
      return;
    }
    Line line = lines.computeIfAbsent(new Name(served.table(), seat, claim.getId()), Line::new);
    int at = 0;
    for (Activate claimant : following) {
      Waiter<?> early = line.placeOf(claimant);
      if (early == null) {
        line.waiters.add(at++, keptPlace(line, claimant));
        waiting++;
      } else {
        at = Math.max(at, line.waiters.indexOf(early) + 1);
      }
    }
  }

  /** For whatever claim the session makes next, unless one of its own stands in line already. */
  public void keepPlaceForSuccessor(ServedShard served, Activate successor) {
    var name = new Name(served.table(), Ids.seatOf(successor.getSession()), successor.getId());
    if (!hasRoom(name, successor)) {
      return;
    }
    Line line = lines.computeIfAbsent(name, Line::new);
    if (line.waiters.stream()
        .noneMatch(each -> each.claim.getSession() == successor.getSession())) {
      Waiter<Done> place = keptPlace(line, successor);
      place.forSuccessor = true;
      line.insert(place);
      waiting++;
    }
  }

  private Waiter<Done> keptPlace(Line line, Activate claimant) {
    var place = new Waiter<Done>(line, claimant, (_, _) -> Async.DONE, null);
    place.metOwner = true;
    place.sendAway(Done.DONE);
    return place;
  }

  private @Nullable Line lineFor(ServedShard served, int seat, String id) {
    return lines.isEmpty() ? null : lines.get(new Name(served.table(), seat, id));
  }

  /** A refusal of this try is shown, so it must name a true owner. */
  private <T> Async<T> lastTry(Attempt<T> attempt, boolean waited) {
    return Async.attempt(() -> attempt.run(IfOwned.FAIL, waited))
        .recover(
            refusal -> {
              if (!refusal.equals(behind)) {
                throw refusal;
              }
              var again = new Async<T>();
              scheduler.after(BEHIND_POLL_NANOS, () -> lastTry(attempt, true).forwardTo(again));
              return again;
            });
  }

  /** The claim is over, so a place that was kept for it goes to the next. */
  private void vacate(Name name, Activate claim) {
    Waiter<?> kept = placeOf(name, claim);
    if (kept != null && kept.away) {
      kept.lapse();
    }
  }

  private @Nullable Waiter<?> placeOf(Name name, Activate claim) {
    Line line = lines.isEmpty() ? null : lines.get(name);
    return line == null ? null : line.placeOf(claim);
  }

  private boolean hasRoom(Name name, Activate claim) {
    Line line = lines.isEmpty() ? null : lines.get(name);
    int room = Announcements.isPrefetch(claim) ? MAX_WAITERS_FOR_PREFETCH : MAX_WAITERS;
    return line == null
        ? waiting < room
        : line.placeOf(claim) != null || (waiting < room && line.claimants() < Limits.WAITERS);
  }

  private <T> Async<T> join(
      Name name,
      Activate claim,
      Attempt<T> attempt,
      @Nullable T askAgain,
      Ending ending,
      Refusal owned) {
    Line line = lines.computeIfAbsent(name, Line::new);
    // A repeat takes the place of the call that it repeats.
    Waiter<?> earlier = line.placeOf(claim);
    if (!hasRoom(name, claim)) {
      line.advance();
      throw new Refusal(ErrorCode.OVERLOADED, "too many claimants are waiting already", 1_000);
    }
    var waiter = new Waiter<>(line, claim, attempt, askAgain);
    waiter.ending = ending;
    waiter.metOwner = !owned.equals(behind) || (earlier != null && earlier.metOwner);
    waiting++;
    if (earlier == null || earlier.forSuccessor) {
      line.insert(waiter);
    } else {
      waiter.sinceNanos = earlier.sinceNanos;
      line.waiters.add(line.waiters.indexOf(earlier) + 1, waiter);
    }
    if (earlier != null) {
      earlier.displace();
    }
    // The owner may have let go between the refusal and now.
    line.advance();
    return waiter.result;
  }

  private final class Line {
    final Name name;
    final List<Waiter<?>> waiters = new ArrayList<>();
    Scheduler.Timer poll = () -> {};
    boolean trying;
    boolean tryAgain;

    Line(Name name) {
      this.name = name;
    }

    int claimants() {
      return (int) waiters.stream().filter(each -> !Announcements.isPrefetch(each.claim)).count();
    }

    /** Puts it behind those of its kind that began to wait no later. */
    void insert(Waiter<?> waiter) {
      boolean takes = waiter.claim.getIfOwned() == IfOwned.TAKE;
      int at = takes ? front() : claimants();
      while (at > 0 && waiter.precedes(waiters.get(at - 1))) {
        at--;
      }
      waiters.add(at, waiter);
    }

    /** Where a new take stands. */
    int front() {
      int at = waiters.size();
      while (at > 0 && !waiters.get(at - 1).holdsOffTakes()) {
        at--;
      }
      return at;
    }

    /** The last, as a call that is repeated stays until its try has ended. */
    @Nullable Waiter<?> placeOf(Activate claim) {
      return waiters.reversed().stream().filter(each -> each.is(claim)).findFirst().orElse(null);
    }

    void dropKeptPlaces() {
      waiters.stream().filter(each -> each.away).toList().forEach(Waiter::leave);
    }

    void advance() {
      tryAgain = trying;
      if (trying) {
        return;
      }
      poll.cancel();
      List.copyOf(waiters).forEach(Waiter::leaveIfOver);
      if (waiters.isEmpty()) {
        lines.remove(name, this);
        return;
      }
      Waiter<?> first = waiters.getFirst();
      if (first.away) {
        return;
      }
      trying = true;
      first
          .tryNow()
          .always(
              () -> {
                trying = false;
                boolean atOnce = tryAgain || waiters.indexOf(first) != 0;
                long pause =
                    Announcements.isPrefetch(first.claim) ? PREFETCH_POLL_NANOS : POLL_NANOS;
                poll = scheduler.after(atOnce ? 0 : pause, this::advance);
              });
    }
  }

  private final class Waiter<T> {
    final Async<T> result = new Async<>();
    final Line line;
    final Activate claim;
    final Attempt<T> attempt;
    final @Nullable T askAgain;
    Scheduler.Timer deadline;
    Scheduler.Timer nudge = () -> {};
    @Nullable Async<T> trying;
    Ending ending = () -> null;
    long sinceNanos;
    boolean forSuccessor;
    boolean outOfTime;
    boolean displaced;
    boolean metOwner;

    /** It has been told to ask again, and only its place is left. */
    boolean away;

    Waiter(Line line, Activate claim, Attempt<T> attempt, @Nullable T askAgain) {
      this.line = line;
      this.claim = claim;
      this.attempt = attempt;
      this.askAgain = askAgain;
      sinceNanos =
          scheduler.nowNanos()
              - TimeUnit.MILLISECONDS.toNanos(Math.clamp(claim.getQueuedMs(), 0, Limits.WAIT_MS));
      long waitNanos = TimeUnit.MILLISECONDS.toNanos(claim.getWaitMs());
      // A prefetch disturbs nobody by staying.
      deadline =
          askAgain != null && waitNanos > STINT_NANOS && !Announcements.isPrefetch(claim)
              ? scheduler.after(STINT_NANOS, () -> sendAway(askAgain))
              : scheduler.after(waitNanos, this::giveUp);
      if (askAgain == null && claim.getIfOwned() == IfOwned.TAKE) {
        pressLater();
      }
    }

    /** Other takes may stand before this one, and all be given up before their time has come. */
    private void pressLater() {
      nudge =
          scheduler.after(
              Timings.TIME_TO_SAVE_NANOS,
              () -> {
                pressLater();
                var _ = tryNow();
              });
    }

    boolean holdsOffTakes() {
      return metOwner && claim.getIfOwned() == IfOwned.TAKE;
    }

    boolean is(Activate other) {
      return claim.getSession() == other.getSession()
          && (forSuccessor || claim.getRequest() == other.getRequest());
    }

    boolean precedes(Waiter<?> other) {
      return claim.getIfOwned() == other.claim.getIfOwned() && sinceNanos - other.sinceNanos < 0;
    }

    Activate toWire() {
      return Claimant.of(claim).toWire(claim.getIfOwned()).toBuilder()
          .setQueuedMs((int) TimeUnit.NANOSECONDS.toMillis(scheduler.nowNanos() - sinceNanos))
          .build();
    }

    Async<T> tryNow() {
      if (trying != null) {
        return trying;
      }
      // An owner is evicted only by a call that has just come.
      IfOwned ifOwned = askAgain == null ? claim.getIfOwned() : IfOwned.WAIT;
      Async<T> outcome = Async.attempt(() -> attempt.run(ifOwned, true));
      trying = outcome;
      outcome.always(
          () -> {
            trying = null;
            if (!away) {
              outcome.whenDone(this::served, this::refused);
            }
          });
      return outcome;
    }

    private void served(T value) {
      if (value.equals(askAgain) && !outOfTime) {
        sendAway(value);
      } else {
        finish(Async.of(value));
      }
    }

    private void refused(Refusal refusal) {
      if (refusal.code() != ErrorCode.OWNED) {
        finish(Async.refused(refusal));
        return;
      }
      if (!refusal.equals(behind) && !Announcements.isPrefetch(claim)) {
        line.waiters.forEach(each -> each.metOwner = true);
      }
      if (outOfTime) {
        giveUp();
      }
    }

    void leaveIfOver() {
      Refusal reason = trying == null ? ending.reason() : null;
      if (reason != null) {
        finish(Async.refused(reason));
      }
    }

    /** A try that is under way may still grant, so it is never answered over. */
    void giveUp() {
      outOfTime = true;
      if (away) {
        leave();
      } else if (trying == null) {
        finish(displaced ? Async.refused(repeated) : lastTry(attempt, true));
      }
    }

    /** Copies may arrive in any order, so its client may well be waiting for this one. */
    void displace() {
      displaced = !Announcements.isPrefetch(claim);
      giveUp();
    }

    private void sendAway(T answer) {
      away = true;
      deadline.cancel();
      deadline = scheduler.after(metOwner ? PLACE_KEPT_NANOS : 0, this::lapse);
      result.complete(answer);
    }

    void lapse() {
      leave();
      line.advance();
    }

    private void finish(Async<T> outcome) {
      leave();
      outcome.forwardTo(result);
    }

    private void leave() {
      deadline.cancel();
      nudge.cancel();
      if (line.waiters.remove(this)) {
        waiting--;
      }
    }
  }
}
