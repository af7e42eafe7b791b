package io.tenure.cli.load;

import io.tenure.client.Holding;
import io.tenure.client.Loss;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Judges and times one driver's calls in one cluster. Only waits due inside the window count. */
final class Meter {
  /** A refused call counts as this late, so that refusing cannot improve a percentile. */
  static final long REFUSED_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final Tally tally = Tally.empty();
  private final Map<String, Measure> atHome = new HashMap<>();
  private Timing timing = new Timing(0, 0, 0);
  private Tally.@Nullable Second second;
  private long secondAt;

  /** The measured window, and the second of the Unix epoch at which it starts. */
  record Timing(long fromNanos, long toNanos, long fromEpochSecond) {
    boolean covers(long nanos) {
      return nanos - fromNanos >= 0 && nanos - toNanos < 0;
    }

    long epochSecond(long nanos) {
      return fromEpochSecond + TimeUnit.NANOSECONDS.toSeconds(nanos - fromNanos);
    }
  }

  Tally tally() {
    return tally;
  }

  void measure(Timing timing) {
    this.timing = timing;
  }

  /** How to count a refused activation at home. Only grants say whether a class is protected. */
  Measure atHome(String className) {
    return atHome.getOrDefault(className, Measure.LOCAL);
  }

  void done(Measure measure, long due) {
    long now = System.nanoTime();
    if (measure.activation() && timing.covers(now)) {
      second(now).served++;
    }
    if (timing.covers(due)) {
      record(measure, due, now - due);
      if (measure.activation()) {
        second(due).granted++;
      }
    }
  }

  void refused(Measure measure, long due, Failure failure) {
    if (timing.covers(due)) {
      tally.incident(measure.label + " " + failure.getCode());
      // No store could serve such an object, so it would only hide what the others wait.
      if (measure.activation() && failure.getCode() == ErrorCode.STRANDED) {
        second(due).stranded++;
        return;
      }
      record(measure, due, Math.max(REFUSED_NANOS, System.nanoTime() - due));
      if (measure.activation()) {
        second(due).refused++;
      }
    }
    if (failure.getCode() == ErrorCode.WRONG_VERSION) {
      tally.wrongAnswer("the next version was refused: " + failure.getMessage());
    }
  }

  void lost(Loss loss) {
    tally.incident("lost " + loss);
    long now = System.nanoTime();
    if (timing.covers(now)) {
      second(now).lost++;
    }
  }

  /** A grant must show whole, genuine bytes, no older than a write that was acknowledged. */
  void checkGrant(Holding holding, long acknowledgedVersion) {
    atHome.put(holding.className(), Measure.atHome(holding.grant()));
    Contents contents = holding.contents();
    long version = contents.getVersion();
    if (!States.genuine(holding.id(), version, contents.getState())) {
      wrong(holding, "has bytes that were never written as version " + version);
    } else if (version < acknowledgedVersion) {
      wrong(holding, "came back at version " + version + " after " + acknowledgedVersion);
    }
  }

  void wrong(Holding holding, String what) {
    tally.wrongAnswer(holding.className() + "/" + holding.id() + " " + what);
  }

  private Tally.Second second(long due) {
    long epochSecond = timing.epochSecond(due);
    if (second == null || epochSecond != secondAt) {
      secondAt = epochSecond;
      second = tally.second(epochSecond);
    }
    return second;
  }

  private void record(Measure measure, long due, long nanos) {
    tally.of(measure).record(nanos);
    switch (measure) {
      case LOCAL -> second(due).local.record(nanos);
      case PROTECTED -> second(due).withStandby.record(nanos);
      case CONTENDED -> second(due).contended.record(nanos);
      case ROAMING, FIRST_EVER, MINTED, TAKE_OVER -> second(due).otherFree.record(nanos);
      case WRITE -> second(due).write.record(nanos);
      case LAG -> second(due).lag.record(nanos);
      case RELEASE, CYCLE -> {}
    }
  }
}
