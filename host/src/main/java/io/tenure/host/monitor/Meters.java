package io.tenure.host.monitor;

import io.tenure.core.ShardLoop;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClassCount;
import java.util.List;
import java.util.TreeMap;

/** What each of a host's threads counts for itself. */
record Meters(List<OfLoop> ofLoops, Tally ofControl) {
  /** The sum at one moment. */
  record Reading(Tally calls, Histogram syncs, Histogram signatures, List<ClassCount> classes) {}

  record OfLoop(ShardLoop loop, Spotlight spotlight, Tally calls, ClassCounter classes) {
    OfLoop(ShardLoop loop, Spotlight spotlight) {
      this(loop, spotlight, new Tally(), new ClassCounter(loop));
      spotlight.watchDisk(loop.store()::stuckNanos);
    }

    Async<Reading> read() {
      return loop.read(
          () ->
              new Reading(
                  new Tally().plus(calls),
                  new Histogram().plus(spotlight.syncs),
                  new Histogram().plus(spotlight.signatures),
                  classes.counts()));
    }
  }

  /** On control's thread. */
  Async<Reading> read() {
    return Async.all(ofLoops.stream().map(OfLoop::read).toList()).map(this::sum);
  }

  private Reading sum(List<Reading> readings) {
    var calls = new Tally().plus(ofControl);
    var syncs = new Histogram();
    var signatures = new Histogram();
    var classes = new TreeMap<Integer, ClassCount>();
    for (Reading each : readings) {
      calls.plus(each.calls());
      syncs.plus(each.syncs());
      signatures.plus(each.signatures());
      each.classes().forEach(count -> classes.merge(count.getTable(), count, ClassCounter::sum));
    }
    return new Reading(calls, syncs, signatures, List.copyOf(classes.values()));
  }
}
