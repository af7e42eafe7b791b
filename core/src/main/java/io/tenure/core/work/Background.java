package io.tenure.core.work;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives all background work together about one short slice in each turn of the thread. A turn lasts
 * its fixed costs divided by the share of the thread that calls leave free. So a fixed slice
 * lengthens every turn by the same small factor, whatever the load: it is most of an idle thread,
 * and next to nothing of a full one. The most important class has the slice, and each also has its
 * {@link Work#floor floor}.
 *
 * <p>Most of a step's cost comes after it, as messages and syncs at three replicas, and clients
 * feel those however idle the thread is. So beside clients a {@link Work.Manner#GENTLE gentle}
 * class runs seldom, with several steps at a time that share them (journal/unfelt-changes.md).
 */
final class Background {
  /** How long a step should take. One that takes longer leaves more turns alone. */
  static final long SLICE_NANOS = 100_000;

  /** What a step costs beyond its own time: a message, a write, a wake-up. */
  private static final long STEP_NANOS = 30_000;

  /** Likewise for each byte that it moves, which is later sent, written and collected. */
  private static final double NANOS_PER_BYTE = 2;

  /** Even an idle thread rests for as long as it works, since the disk and the peers need time. */
  private static final double LEAST_REST = 1;

  /** A gentle class runs for so long at a time, and pays for all of it however little it did. */
  private static final long GENTLE_SLICE_NANOS = 4 * SLICE_NANOS;

  /** With no clients to feel it, a slice of parcels is long, so that many share each sync. */
  private static final long UNWATCHED_SLICE_NANOS = 40 * SLICE_NANOS;

  /** A gentle class gains its floor once more for each such time that its work has lasted. */
  private static final double GROWTH_NANOS = Duration.ofSeconds(10).toNanos();

  /** The same for an insistent class, which so has a quarter of the thread after 16 s. */
  private static final double INSISTENT_GROWTH_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * Handover then has a quarter of the thread. One that keeps a timetable has that at once, since
   * parcels that waited for a lower share would only lengthen the collections.
   */
  private static final double MOST_GROWTH = 6.25;

  /** Until a handover ends, claims cost more and data has fewer copies. So it keeps about 12%. */
  private static final double MOST_GROWTH_IN_OVERLOAD = 3;

  /**
   * A host stays gentle for so long after the last claim. A retired cluster's clients leave at
   * once, and at full speed its parcels would queue in the heir's heap and lengthen its
   * collections.
   */
  private static final long AFTER_CLAIMS_NANOS = Duration.ofMinutes(1).toNanos();

  /** A class's work has ended once there has been none for so long. */
  private static final long LULL_NANOS = Duration.ofSeconds(2).toNanos();

  /** So that one pause of the process in the middle of a step does not stop the work for long. */
  private static final long MOST_DEBT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Turns may be longer than a floor's rests, so that much unused time is made up for. */
  private static final long MOST_CREDIT_NANOS = Duration.ofMillis(20).toNanos();

  /** Each asker has a few steps waiting at most, so only a fault could come near this. */
  private static final int MOST_WAITING = 4_096;

  private static final class Lane {
    final Work kind;
    final Queue<Job> jobs = new ArrayDeque<>(0);

    /** When its floor alone would let it run again. */
    long owedAtNanos;

    long busySinceNanos;
    long lastRanNanos;

    Lane(Work kind, long now) {
      this.kind = kind;
      owedAtNanos = now;
      lastRanNanos = now - LULL_NANOS;
    }

    void noteRun(long now) {
      if (now - lastRanNanos >= LULL_NANOS) {
        busySinceNanos = now;
      }
      lastRanNanos = now;
    }

    double growth() {
      double stepNanos =
          kind.manner == Work.Manner.INSISTENT ? INSISTENT_GROWTH_NANOS : GROWTH_NANOS;
      return Math.min(MOST_GROWTH, 1 + (lastRanNanos - busySinceNanos) / stepNanos);
    }
  }

  private final Scheduler scheduler;
  private final Lag lag;
  private final Foreground clients;
  private final Timetable timetable;
  private final Map<Work, Lane> lanes = new EnumMap<>(Work.class);
  private final Refusal busy =
      new Refusal(ErrorCode.OVERLOADED, "this host has enough background work");
  private long restedAtNanos;
  private long lastClaimNanos;
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;
  private long stepBeganNanos;
  private long stepBytes;
  private boolean stepping;

  Background(Scheduler scheduler, Lag lag, Foreground clients) {
    this.scheduler = scheduler;
    this.lag = lag;
    this.clients = clients;
    timetable = new Timetable(scheduler::nowNanos, this::hasClients);
    restedAtNanos = scheduler.nowNanos();
    lastClaimNanos = restedAtNanos - AFTER_CLAIMS_NANOS;
    Arrays.stream(Work.values())
        .filter(Work::isBackground)
        .forEach(kind -> lanes.put(kind, new Lane(kind, restedAtNanos)));
  }

  <T> Async<T> run(Work kind, int bytes, long patienceNanos, Supplier<Async<T>> step) {
    Lane lane = laneOf(kind);
    if (lane.jobs.size() >= MOST_WAITING && patienceNanos != Long.MAX_VALUE) {
      return Async.refused(busy);
    }
    var job = new Job.Step<>(bytes, patienceNanos, step);
    job.queued(scheduler.nowNanos());
    lane.jobs.add(job);
    setTimer();
    return job.result;
  }

  boolean moved(long bytes) {
    stepBytes += bytes;
    return scheduler.freshNanos() - stepBeganNanos < SLICE_NANOS
        && stepBytes * NANOS_PER_BYTE < 2 * SLICE_NANOS;
  }

  Timetable timetable() {
    return timetable;
  }

  boolean hasClients() {
    return scheduler.nowNanos() - lastClaimNanos < AFTER_CLAIMS_NANOS;
  }

  boolean isAtWork(Work kind) {
    return scheduler.nowNanos() - laneOf(kind).lastRanNanos < LULL_NANOS;
  }

  void noteClaim() {
    lastClaimNanos = scheduler.nowNanos();
  }

  void charge(Work kind, long nanos) {
    long now = scheduler.nowNanos();
    Lane lane = laneOf(kind);
    boolean pressed = clients.isPressed(now);
    double growth =
        kind == Work.HANDOVER && timetable.isKeptAtEitherEnd() ? MOST_GROWTH : lane.growth();
    double most = !pressed ? MOST_GROWTH : kind == Work.HANDOVER ? MOST_GROWTH_IN_OVERLOAD : 1;
    double floor =
        kind.floor
            * (kind.manner == Work.Manner.INSISTENT
                ? growth
                : isGentle(lane) ? Math.min(growth, most) : 1);
    lane.owedAtNanos = later(lane.owedAtNanos, now - MOST_CREDIT_NANOS, now, nanos / floor);
    rest(lane, nanos, now);
  }

  /** It comes out of the time to spare, and out of no class's floor. */
  void tax(long nanos) {
    rest(laneOf(Work.URGENT), nanos, scheduler.nowNanos());
  }

  private void rest(Lane lane, long nanos, long now) {
    // While clients are turned away there is nothing to spare, and only the floors are left.
    boolean pressed = clients.isPressed(now);
    double turns = pressed ? Double.MAX_VALUE : (double) lag.nanos() / SLICE_NANOS;
    double rest =
        isUnwatched(lane, now) && !pressed
            ? LEAST_REST
            : Math.clamp(turns, LEAST_REST, 1 / lane.kind.floor);
    restedAtNanos = later(restedAtNanos, now, now, nanos * rest);
  }

  private boolean isGentle(Lane lane) {
    return lane.kind.manner == Work.Manner.GENTLE && hasClients();
  }

  /** Whether a class that goes in parcels has the host to itself. */
  private boolean isUnwatched(Lane lane, long now) {
    return (lane.kind == Work.BULK || lane.kind == Work.HANDOVER)
        && now - lastClaimNanos >= LULL_NANOS;
  }

  private static long later(long time, long notBefore, long now, double byNanos) {
    long from = time - notBefore > 0 ? time : notBefore;
    return now + (long) Math.min(from - now + byNanos, (double) MOST_DEBT_NANOS);
  }

  private void slice() {
    timer = null;
    stepping = true;
    for (Lane lane = due(); lane != null; lane = due()) {
      runSlice(lane);
    }
    stepping = false;
    setTimer();
  }

  /** A class that is under its floor, or else the most important if the shared rest is over. */
  private @Nullable Lane due() {
    long now = scheduler.nowNanos();
    Lane first = null;
    for (Lane lane : lanes.values()) {
      if (!hasWork(lane, now)) {
        continue;
      }
      if (now - lane.owedAtNanos >= 0) {
        return lane;
      }
      first = first == null && !isGentle(lane) ? lane : first;
    }
    return now - restedAtNanos >= 0 ? first : null;
  }

  /** Refuses the steps that are out of patience first. */
  private boolean hasWork(Lane lane, long now) {
    while (!lane.jobs.isEmpty() && lane.jobs.element().isLate(now)) {
      lane.jobs.remove().shed(busy);
    }
    return !lane.jobs.isEmpty();
  }

  private void runSlice(Lane lane) {
    long began = scheduler.nowNanos();
    long owedBefore = lane.owedAtNanos;
    long leastNanos = isGentle(lane) ? GENTLE_SLICE_NANOS : 0;
    long mostNanos = isUnwatched(lane, began) ? UNWATCHED_SLICE_NANOS : leastNanos;
    lane.noteRun(began);
    long spentNanos = 0;
    do {
      spentNanos += step(lane.jobs.remove());
    } while (spentNanos < mostNanos && hasWork(lane, began));
    charge(lane.kind, Math.max(spentNanos, leastNanos));
    // What a class gets beyond its floor in quiet times is no debt.
    if (began - owedBefore < 0) {
      lane.owedAtNanos = owedBefore;
    }
  }

  /** Returns what it cost. */
  private long step(Job job) {
    stepBeganNanos = scheduler.freshNanos();
    stepBytes = job.bytes();
    job.start();
    long tookNanos = scheduler.freshNanos() - stepBeganNanos;
    return tookNanos + STEP_NANOS + (long) (stepBytes * NANOS_PER_BYTE);
  }

  private void setTimer() {
    long now = scheduler.nowNanos();
    long delay = Long.MAX_VALUE;
    for (Lane lane : lanes.values()) {
      if (!lane.jobs.isEmpty()) {
        long spareIn = isGentle(lane) ? Long.MAX_VALUE : restedAtNanos - now;
        delay = Math.min(delay, Math.max(0, Math.min(spareIn, lane.owedAtNanos - now)));
      }
    }
    if (stepping || delay == Long.MAX_VALUE || (timer != null && timerDueNanos - now <= delay)) {
      return;
    }
    if (timer != null) {
      timer.cancel();
    }
    timerDueNanos = now + delay;
    timer = lag.after(delay, this::slice);
  }

  private Lane laneOf(Work kind) {
    return Objects.requireNonNull(lanes.get(kind));
  }
}
