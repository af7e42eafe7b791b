package io.tenure.host.monitor;

import io.tenure.core.ShardLoop;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClassCount;
import java.util.List;

/** What each of a host's two threads counts for itself. */
record Meters(
    ShardLoop loop, Spotlight spotlight, Tally ofShards, ClassCounter classes, Tally ofControl) {
  /** The sum at one moment. */
  record Reading(Tally calls, Histogram syncs, Histogram signatures, List<ClassCount> classes) {}

  Meters(ShardLoop loop, Spotlight spotlight) {
    this(loop, spotlight, new Tally(), new ClassCounter(loop), new Tally());
  }

  /** On control's thread. */
  Async<Reading> read() {
    var sum = new Tally().plus(ofControl);
    return loop.read(
        () ->
            new Reading(
                sum.plus(ofShards),
                new Histogram().plus(spotlight.syncs),
                new Histogram().plus(spotlight.signatures),
                classes.counts()));
  }
}
