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
 * and next to nothing of a full one. The most important class has the slice, and each also has the
 * share that {@link Headroom} finds for it.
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

  /** A class that has only the gaps rests at most so many times as long as it has worked. */
  private static final double MOST_REST = 25;

  /**
   * Work that has to end takes up to so much even if clients feel it (journal/handover-race.md).
   */
  private static final double MOST_FELT = 1.0 / 8;

  /** A host stays gentle for so long after the last sign of clients. */
  private static final long AFTER_CLAIMS_NANOS = Duration.ofSeconds(5).toNanos();

  /** A class's work has ended once there has been none for so long. */
  private static final long LULL_NANOS = Duration.ofSeconds(2).toNanos();

  /** So that one pause of the process in the middle of a step does not stop the work for long. */
  private static final long MOST_DEBT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Turns may be longer than a share's rests, so the lag and that much more are made up for. */
  private static final long CREDIT_NANOS = Duration.ofMillis(20).toNanos();

  /** Each asker has a few steps waiting at most, so only a fault could come near this. */
  private static final int MOST_WAITING = 4_096;

  private static final class Lane {
    final Work kind;
    final Queue<Job> jobs = new ArrayDeque<>(0);

    /** When its share alone would let it run again. */
    long owedAtNanos;

    long lastRanNanos;

    Lane(Work kind, long now) {
      this.kind = kind;
      owedAtNanos = now;
      lastRanNanos = now - LULL_NANOS;
    }
  }

  private final Scheduler scheduler;
  private final Lag lag;
  private final Foreground clients;
  private final Headroom headroom;
  private final Map<Work, Lane> lanes = new EnumMap<>(Work.class);
  private final Refusal busy =
      new Refusal(ErrorCode.OVERLOADED, "this host has enough background work");
  private long restedAtNanos;
  private long lastClaimNanos;
  private long clientsAfarNanos;
  private boolean queuedAfar;
  private Scheduler.@Nullable Timer timer;
  private long timerDueNanos;

  /** How late the present slices began. Work that has to end makes up for it. */
  private long stalledNanos;

  private long stepBeganNanos;
  private long stepBytes;
  private boolean stepping;

  Background(Scheduler scheduler, Lag lag, Foreground clients) {
    this.scheduler = scheduler;
    this.lag = lag;
    this.clients = clients;
    headroom = new Headroom(scheduler);
    restedAtNanos = scheduler.nowNanos();
    lastClaimNanos = restedAtNanos - AFTER_CLAIMS_NANOS;
    clientsAfarNanos = lastClaimNanos;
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

  Headroom headroom() {
    return headroom;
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

  void noteClientsAfar(boolean queued) {
    clientsAfarNanos = scheduler.nowNanos();
    queuedAfar = queued;
    if (queued) {
      headroom.noteFeltAfar();
    }
  }

  boolean isQueuedAfar() {
    return queuedAfar && scheduler.nowNanos() - clientsAfarNanos < CREDIT_NANOS;
  }

  /** Whether clients could feel the class's work, here or where it is sent. */
  boolean isGentle(Work kind) {
    return kind.manner != Work.Manner.PRESSING
        && (hasClients() || scheduler.nowNanos() - clientsAfarNanos < AFTER_CLAIMS_NANOS);
  }

  /** What the class gets however few gaps there are. */
  double share(Work kind) {
    double room =
        switch (kind.manner) {
          case CALL, PRESSING -> headroom.spare();
          case GENTLE -> headroom.unfelt();
          // With no clients of its own, the receivers' eighths set the pace.
          case DUE ->
              hasClients()
                  ? Math.max(headroom.unfelt(), Math.min(headroom.spare(), MOST_FELT))
                  : kind.share * headroom.spare() / Headroom.MOST_SPARE;
        };
    return Math.clamp(room, kind.floor, kind.share);
  }

  /** Whether the class has work, and clients leave it little more than its floor. */
  boolean isHeldBack(Work kind) {
    return !laneOf(kind).jobs.isEmpty()
        && hasClients()
        && share(kind) < kind.floor + 2 * Headroom.LEAST;
  }

  void charge(Work kind, long nanos) {
    long now = scheduler.nowNanos();
    Lane lane = laneOf(kind);
    boolean gentle = isGentle(kind);
    headroom.noteWork(gentle ? nanos : 0, clients.isStrained(now));
    long lateNanos = Math.max(lag.nanos(), kind.manner == Work.Manner.DUE ? stalledNanos : 0);
    long notBefore = now + (gentle ? headroom.pauseLeftNanos() : 0) - CREDIT_NANOS - lateNanos;
    lane.owedAtNanos = later(lane.owedAtNanos, notBefore, now, nanos / share(kind));
    rest(kind, nanos, now);
  }

  /** It comes out of the gaps, and out of no class's share. */
  void tax(long nanos) {
    rest(Work.URGENT, nanos, scheduler.nowNanos());
  }

  private void rest(Work kind, long nanos, long now) {
    double rest;
    if (clients.isPressed(now)) {
      // While clients are turned away there are no gaps, and only the shares are left.
      rest = 1 / Headroom.LEAST;
    } else if (isUnwatched(kind)) {
      rest = LEAST_REST;
    } else {
      rest = Math.clamp((double) lag.nanos() / SLICE_NANOS, LEAST_REST, MOST_REST);
    }
    restedAtNanos = later(restedAtNanos, now, now, nanos * rest);
  }

  /** Whether a class that goes in parcels has the host to itself. */
  private boolean isUnwatched(Work kind) {
    return (kind == Work.BULK || kind == Work.HANDOVER) && !hasClients() && !isGentle(kind);
  }

  private static long later(long time, long notBefore, long now, double byNanos) {
    long from = time - notBefore > 0 ? time : notBefore;
    return now + (long) Math.min(from - now + byNanos, (double) MOST_DEBT_NANOS);
  }

  private void slice() {
    timer = null;
    stepping = true;
    stalledNanos = Math.min(scheduler.nowNanos() - timerDueNanos, Lag.MOST_NANOS);
    for (Lane lane = due(); lane != null; lane = due()) {
      runSlice(lane);
    }
    stepping = false;
    stalledNanos = 0;
    setTimer();
  }

  /** A class that is under its share, or else the most important if the shared rest is over. */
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
      first = first == null && !isGentle(lane.kind) ? lane : first;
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
    long leastNanos = isGentle(lane.kind) ? GENTLE_SLICE_NANOS : 0;
    long mostNanos = isUnwatched(lane.kind) ? UNWATCHED_SLICE_NANOS : leastNanos;
    lane.lastRanNanos = began;
    long spentNanos = 0;
    do {
      spentNanos += step(lane.jobs.remove());
    } while (spentNanos < mostNanos && hasWork(lane, began));
    charge(lane.kind, Math.max(spentNanos, leastNanos));
    // What a class gets beyond its share in quiet times is no debt.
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
        long spareIn = isGentle(lane.kind) ? Long.MAX_VALUE : restedAtNanos - now;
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
