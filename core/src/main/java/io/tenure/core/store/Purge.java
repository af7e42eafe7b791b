package io.tenure.core.store;

import java.util.ArrayList;
import java.util.List;

/** Gets all garbage out of the files, by having every segment emptied and deleted. */
final class Purge {
  private record Waiter(long throughSegment, Runnable purged) {}

  private final Log log;
  private final Segments segments;
  private final RollCall rollCall;
  private final LogWriter writer;
  private final MarkFiles marks;
  private final List<Waiter> waiting = new ArrayList<>(0);

  Purge(Log log, Segments segments, RollCall rollCall, LogWriter writer, MarkFiles marks) {
    this.log = log;
    this.segments = segments;
    this.rollCall = rollCall;
    this.writer = writer;
    this.marks = marks;
  }

  /** Its new segment wakes the compactor. */
  void begin(Runnable purged) {
    // A file that is used again keeps old bytes past its new end.
    segments.spares.deleteAll();
    segments.all().forEach(segment -> segment.doomed = true);
    waiting.add(new Waiter(Segment.numberOf(log.end()), purged));
    log.anchor(log.replayFrom());
  }

  void afterCompaction() {
    long oldest = segments.all().iterator().next().number();
    while (!waiting.isEmpty() && waiting.getFirst().throughSegment() < oldest) {
      Runnable purged = waiting.removeFirst().purged();
      marks.overwriteBothWhole();
      rollCall.write();
      writer.sync(() -> writer.seal(() -> segments.syncDeletions(purged)));
    }
  }
}
