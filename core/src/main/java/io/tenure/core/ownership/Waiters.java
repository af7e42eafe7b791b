package io.tenure.core.ownership;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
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

/**
 * The claimants that wait for owned objects, in a line for each. Only the first in a line tries
 * again: when the owner lets go, and now and then, to remind the owner and to notice its death.
 *
 * <p>A prefetch stands behind every claimant. All prefetches look alike, so the latest takes the
 * place of the one before, as a repeat does.
 */
public final class Waiters {
  private static final long POLL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long PREFETCH_POLL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_WAITERS = 50_000;

  /** The rest of the room is for claimants alone. */
  private static final int MAX_WAITERS_FOR_PREFETCH = 5_000;

  private final Scheduler scheduler;
  private final Map<Name, Line> lines = new HashMap<>();
  private int waiting;

  /** One try at a claim, which is refused as {@code OWNED} while the claimant must wait. */
  public interface Attempt<T> {
    Async<T> run(IfOwned ifOwned, boolean waited);
  }

  private record Name(int table, int seat, String id) {}

  public Waiters(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Tries at once, and then as the claim's {@code ifOwned} and {@code waitMs} say. */
  public <T> Async<T> claim(ServedShard served, int seat, Activate claim, Attempt<T> attempt) {
    if (claim.getIfOwned() == IfOwned.FAIL) {
      return attempt.run(IfOwned.FAIL, false);
    }
    return attempt
        .run(claim.getIfOwned(), false)
        .recover(
            refusal ->
                refusal.code() == ErrorCode.OWNED
                    ? join(new Name(served.table(), seat, claim.getId()), claim, attempt)
                    : Async.refused(refusal));
  }

  /** The owner is letting go. */
  public void freed(ServedShard served, int seat, String id) {
    Line line = lines.isEmpty() ? null : lines.get(new Name(served.table(), seat, id));
    if (line != null) {
      line.advance();
    }
  }

  /** Whether anything but a prefetch waits for the object. */
  public boolean hasClaimant(ServedShard served, int seat, String id) {
    Line line = lines.get(new Name(served.table(), seat, id));
    return line != null && line.claimants() > 0;
  }

  private <T> Async<T> join(Name name, Activate claim, Attempt<T> attempt) {
    Line line = lines.computeIfAbsent(name, Line::new);
    // A repeat takes the place of the call that it repeats.
    Waiter<?> earlier = line.waiters.stream().filter(w -> w.is(claim)).findAny().orElse(null);
    int room = Announcements.isPrefetch(claim) ? MAX_WAITERS_FOR_PREFETCH : MAX_WAITERS;
    if (earlier == null && (line.claimants() >= Limits.WAITERS || waiting >= room)) {
      line.advance();
      throw new Refusal(ErrorCode.OVERLOADED, "too many claimants are waiting already", 1_000);
    }
    var waiter = new Waiter<>(line, claim, attempt);
    waiting++;
    if (claim.getIfOwned() == IfOwned.TAKE) {
      line.waiters.addFirst(waiter);
    } else if (earlier != null) {
      line.waiters.add(line.waiters.indexOf(earlier) + 1, waiter);
    } else {
      line.waiters.add(line.claimants(), waiter);
    }
    if (earlier != null) {
      earlier.giveUp();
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

    void advance() {
      tryAgain = trying;
      if (trying) {
        return;
      }
      poll.cancel();
      if (waiters.isEmpty()) {
        lines.remove(name, this);
        return;
      }
      Waiter<?> first = waiters.getFirst();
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
    final Scheduler.Timer deadline;
    boolean trying;
    boolean outOfTime;

    Waiter(Line line, Activate claim, Attempt<T> attempt) {
      this.line = line;
      this.claim = claim;
      this.attempt = attempt;
      deadline = scheduler.after(TimeUnit.MILLISECONDS.toNanos(claim.getWaitMs()), this::giveUp);
    }

    boolean is(Activate other) {
      return claim.getSession() == other.getSession() && claim.getRequest() == other.getRequest();
    }

    Async<T> tryNow() {
      trying = true;
      Async<T> outcome = Async.attempt(() -> attempt.run(claim.getIfOwned(), true));
      outcome.whenDone(
          value -> finish(outcome),
          refusal -> {
            trying = false;
            if (refusal.code() != ErrorCode.OWNED) {
              finish(outcome);
            } else if (outOfTime) {
              giveUp();
            }
          });
      return outcome;
    }

    /** A try that is under way may still grant, so it is never answered over. */
    void giveUp() {
      outOfTime = true;
      if (!trying) {
        trying = true;
        finish(Async.attempt(() -> attempt.run(IfOwned.FAIL, true)));
      }
    }

    private void finish(Async<T> outcome) {
      deadline.cancel();
      line.waiters.remove(this);
      waiting--;
      outcome.forwardTo(result);
    }
  }
}
