package io.tenure.core.store;

import java.util.ArrayList;
import java.util.List;

/** Gets all garbage out of the files, by having every segment emptied and deleted. */
final class Purge {
  private record Waiter(long throughSegment, Runnable purged) {}

  private final Parts parts;
  private final MarkFiles marks;
  private final List<Waiter> waiting = new ArrayList<>(0);

  Purge(Parts parts, MarkFiles marks) {
    this.parts = parts;
    this.marks = marks;
  }

  /** Its new segment wakes the compactor. */
  void begin(Runnable purged) {
    // A file that is used again keeps old bytes past its new end.
    parts.segments().spares.deleteAll();
    parts.segments().all().forEach(segment -> segment.doomed = true);
    waiting.add(new Waiter(Segment.numberOf(parts.log().end()), purged));
    parts.log().anchor(parts.log().replayFrom());
  }

  void afterCompaction() {
    long oldest = parts.segments().all().iterator().next().number();
    while (!waiting.isEmpty() && waiting.getFirst().throughSegment() < oldest) {
      Runnable purged = waiting.removeFirst().purged();
      marks.overwriteBothWhole();
      parts.rollCall().write();
      parts.writer().sync(() -> parts.writer().seal(() -> parts.segments().syncDeletions(purged)));
    }
  }
}
