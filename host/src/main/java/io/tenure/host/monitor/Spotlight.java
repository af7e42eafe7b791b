package io.tenure.host.monitor;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.protocol.Limits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The probe of a thread that serves shards, which finds its hottest objects and explains its
 * slowest calls. A quick call pays for two counts and a comparison. Only {@link #count} is for any
 * thread.
 */
public final class Spotlight implements Probe {
  /** Calls are rationed by class, kind and outcome, so that a flood of one hides no other. */
  private static final int RATIONS = 64;

  private static final int EXPLAINED_EACH_SECOND = 4;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  final Histogram syncs = new Histogram();
  final Histogram signatures = new Histogram();

  private final String cluster;
  private final Scheduler clock;
  private final Probe counters;
  private final HotObjects hot;
  private final LastHour lastHour;
  private final Pauses pauses;
  private final LateWaits waits = new LateWaits();
  private final Explainer explainer;
  private final SlowLog log;
  private final int[] explained = new int[RATIONS];
  private final long[] longestNanos = new long[RATIONS];
  private LongSupplier stuckNanos = () -> 0;
  private long secondNanos;
  private int untilSample;
  private int open;

  public Spotlight(Peer self, Scheduler clock, Probe counters) {
    this(self, clock, counters, LoggerFactory.getLogger(SlowLog.class)::info);
  }

  Spotlight(Peer self, Scheduler clock, Probe counters, Consumer<String> lines) {
    cluster = self.cluster();
    this.clock = clock;
    this.counters = counters;
    hot = new HotObjects(clock);
    lastHour = new LastHour(self.name(), clock);
    pauses = new Pauses(clock, () -> open > 0, lastHour::paused);
    explainer = new Explainer(self.name(), clock, waits, pauses);
    log = new SlowLog(clock, lines);
    secondNanos = clock.nowNanos();
  }

  /** The reading is for how long the disk has been over its present write. */
  void watchDisk(LongSupplier reading) {
    stuckNanos = reading;
  }

  @Override
  public void count(String event) {
    counters.count(event);
  }

  @Override
  public void admitted() {
    open++;
    pauses.watch();
  }

  @Override
  public void answered(Call call) {
    open--;
    if (call.kind().equals("DUE")) {
      return; // It is meant to wait, and is about no object.
    }
    if (--untilSample < 0) {
      untilSample = HotObjects.SAMPLED_ONE_IN - 1;
      String object = nameOf(call);
      if (object != null && call.passedTo().isEmpty()) {
        hot.sample(object);
      }
    }
    long nanos = clock.nowNanos() - call.admittedNanos();
    if (nanos >= LONG_NANOS && isWorthExplaining(call, nanos)) {
      explain(call);
    }
  }

  @Override
  public void waited(Awaited what, long sinceNanos) {
    long now = clock.nowNanos();
    long nanos = now - sinceNanos;
    if (nanos >= LONG_NANOS) {
      waitedLong(new Wait(what, "", sinceNanos, 0, _ -> true));
      nanos -= pauses.nanosWithin(sinceNanos, now);
    }
    if (what == Awaited.DISK) {
      pauses.watch();
      syncs.add(nanos);
      lastHour.synced(nanos);
      log.sync(nanos);
    } else {
      signatures.add(nanos);
    }
  }

  @Override
  public void waitedLong(Wait wait) {
    waits.add(wait, clock.nowNanos());
  }

  Top top(long spanMs) {
    noteStuckDisk();
    return new Top(
        cluster, hot.hottest(), lastHour.slowest(spanMs), lastHour.minutes(spanMs), List.of());
  }

  /** Past its ration, a call must be a quarter slower than any before it. */
  private boolean isWorthExplaining(Call call, long nanos) {
    if (clock.nowNanos() - secondNanos >= SECOND_NANOS) {
      secondNanos = clock.nowNanos();
      Arrays.fill(explained, 0);
      Arrays.fill(longestNanos, 0);
    }
    int hash =
        (int) (call.shard() >>> 32) + call.kind().hashCode() + 31 * call.outcome().hashCode();
    int ration = hash & (RATIONS - 1);
    long longest = longestNanos[ration];
    if (explained[ration] >= EXPLAINED_EACH_SECOND && nanos < longest + longest / 4) {
      return false;
    }
    explained[ration]++;
    longestNanos[ration] = Math.max(longest, nanos);
    return true;
  }

  private void explain(Call call) {
    String object = nameOf(call);
    if (object != null) {
      noteStuckDisk();
      Top.Slow slow = explainer.explain(call, object);
      lastHour.add(slow);
      log.call(slow);
    }
  }

  /** A sync that hangs never reports itself. */
  private void noteStuckDisk() {
    long now = clock.nowNanos();
    long stuck = stuckNanos.getAsLong();
    if (stuck >= LONG_NANOS) {
      waitedLong(new Wait(Awaited.DISK, "", now - stuck, 0, _ -> true));
      lastHour.syncing(stuck - pauses.nanosWithin(now - stuck, now));
    }
  }

  /** None for a call that was shed or malformed. */
  private static @Nullable String nameOf(Call call) {
    return call.id().isEmpty()
            || call.className().length() + call.id().length() > 2 * Limits.ID_BYTES
        ? null
        : call.className() + "/" + call.id();
  }
}
