package io.tenure.archive.files;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where the feeds of clusters that have left the group end, and go on. */
public record Departures(Archive archive, String className) {
  /**
   * A time at which none of the joined clusters knew of the cluster's return; zero if there is
   * none.
   *
   * @param end of the cluster's last stay
   */
  public long absentThroughMs(String cluster, Coverage end, List<String> joined)
      throws IOException {
    Coverage.Seat left = end.seats().get(cluster);
    if (left == null) {
      return 0;
    }
    var byWitness = new HashMap<String, Long>();
    for (Series series : archive.series(className)) {
      String witness = series.name().cluster();
      if (witness.equals(cluster) || !joined.contains(witness)) {
        continue;
      }
      for (Series.Piece piece : series.pieces().reversed()) {
        Coverage coverage = archive.coverage(piece.item());
        Coverage.Seat seat = coverage.seats().get(cluster);
        if (seat != null && seat.number() == left.number()) {
          byWitness.merge(witness, coverage.coveredMs(), Math::max);
          break;
        }
      }
    }
    return byWitness.values().stream().mapToLong(Long::longValue).min().orElse(0);
  }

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
            List.of(new Gap(cluster, fromMs, Math.max(leftByMs, group.coveredMs()), batch)),
            Map.of(),
            Map.of(),
            seats,
            Coverage.newRun(batch),
            positions,
            null,
            null,
            List.of()));
  }
}
