package io.tenure.archive.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores the last batch for a cluster that has left the group without giving it. */
public record Departures(Archive archive, String className) {
  /**
   * Turns the cluster's open gap into one that ends. It does nothing while an archiver still hears
   * from the cluster. One that comes to do so goes on after this batch, as after a rival's.
   *
   * @param all the class's series
   * @param leftByMs no change that the cluster makes after this counts
   */
  public void endFeed(List<Series> all, String cluster, long leftByMs) throws IOException {
    Timeline timeline = archive.timeline(all);
    var name = new Series.Name(className, cluster, 1, 1);
    long nowMs = System.currentTimeMillis();
    long batch = 1;
    var positions = new HashMap<Long, Long>();
    for (Series series : all) {
      if (series.name().cluster().equals(cluster)) {
        if (timeline.of(series.name()).storedMs() > nowMs - Timeline.BEHIND_MS) {
          return;
        }
        archive.positions(series).forEach((feed, at) -> positions.merge(feed, at, Math::max));
        batch = series.name().equals(name) ? series.lastBatch() + 1 : batch;
      }
    }
    Coverage group = timeline.latest();
    var seats = new HashMap<>(group.seats());
    seats.replaceAll((_, seat) -> new Coverage.Seat(seat.number(), 0));
    long fromMs = timeline.storedThroughMs(cluster);
    archive.append(
        name,
        batch,
        List.of(),
        new Coverage(
            nowMs,
            fromMs,
            true,
            timeline.era(cluster),
            group.joined(),
            List.of(new Gap(cluster, fromMs, Math.max(leftByMs, group.throughMs()), batch)),
            Map.of(),
            Map.of(),
            seats,
            Coverage.newRun(batch),
            positions));
  }
}
