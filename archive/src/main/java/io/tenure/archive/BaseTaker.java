package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.Backup;
import io.tenure.cli.data.BackupFolder;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.api.config.ConfigDocument;
import io.tenure.host.status.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes a base when the last is old, after a gap, when the classes have changed, and when a cluster
 * has left without its last changes.
 */
final class BaseTaker implements Chore.Step {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(3);

  /** However often gaps come or cuts fail, bases take the hosts' time only so much of the time. */
  private static final int REST_FACTOR = 10;

  private final Archive archive;
  private final Bases bases;
  private final Supplier<HostClient> contact;
  private final Archiver.Job job;
  private final Consumer<String> log;
  private long restsUntilNanos = System.nanoTime();

  BaseTaker(Archive archive, Supplier<HostClient> contact, Archiver.Job job, Consumer<String> log) {
    this.archive = archive;
    this.contact = contact;
    this.job = job;
    this.log = log;
    bases = new Bases(archive);
  }

  @Override
  public Duration run() throws IOException {
    HostClient host = contact.get();
    List<String> joined = host.get("/v1/config", ConfigDocument.class).clusters();
    Map<String, ClassEntry> classes = host.get("/v1/classes", ClassRoutes.Listing.class).classes();
    Set<String> archived = Archiver.withHistory(classes);
    long began = System.nanoTime();
    if (archived.isEmpty() || !job.covers(joined.getFirst()) || began - restsUntilNanos < 0) {
      return LOOK_AGAIN;
    }
    Base last = bases.latest();
    boolean due =
        last == null
            || last.classCount() != classes.size()
            || !last.runs().keySet().equals(archived)
            || System.currentTimeMillis() - last.beganMs() > job.baseEvery().toMillis();
    List<Status.Cluster> gone =
        host.get("/v1/status", Status.class).clusters().stream()
            .filter(cluster -> !joined.contains(cluster.name()))
            .toList();
    var batches = new TreeMap<String, Long>();
    var gapsByFeed = new HashMap<Long, List<Gap>>();
    for (String className : archived) {
      List<Series> all = archive.series(className);
      Timeline timeline = archive.timeline(all);
      if (joined.stream().anyMatch(cluster -> timeline.throughMs(cluster) == 0)) {
        return LOOK_AGAIN; // Its feeds begin with a gap, which would call for another base.
      }
      due |=
          last != null
              && gone.stream().anyMatch(cluster -> holdsMomentsUp(cluster, last, all, timeline));
      for (Series series : all) {
        batches.put(series.name().toString(), series.lastBatch());
        List<Gap> gaps =
            timeline.of(series.name()).gaps().stream()
                .filter(gap -> last == null || gap.batch() > last.batchOf(series))
                .toList();
        if (!gaps.isEmpty()) {
          due = true;
          // What came before history began is in no feed.
          List<Gap> later = gaps.stream().filter(gap -> gap.fromMs() > 0).toList();
          for (long feed : archive.positions(series).keySet()) {
            gapsByFeed.computeIfAbsent(feed, _ -> new ArrayList<>()).addAll(later);
          }
        }
      }
    }
    if (due) {
      try {
        BackupFolder.Manifest manifest =
            new Backup(host, archived::contains, _ -> {})
                .take(() -> new BaseWriter(archive, batches, classes.size(), gapsByFeed));
        log.accept(
            "Took a base of %d objects, for moments from %s"
                .formatted(manifest.objects(), manifest.taken()));
      } finally {
        restsUntilNanos = began + REST_FACTOR * (System.nanoTime() - began);
      }
      long keepFromMs = System.currentTimeMillis() - job.keep().toMillis();
      bases.expire(keepFromMs);
      for (String className : classes.keySet()) {
        new LastStates(archive, className).expire(keepFromMs);
      }
    }
    return LOOK_AGAIN;
  }

  /** For one that is not joined, and so leaves a gap that no file tells of. */
  private static boolean holdsMomentsUp(
      Status.Cluster cluster, Base base, List<Series> all, Timeline timeline) {
    String name = cluster.name();
    if (base.manifest().parts().stream().anyMatch(part -> part.cluster().equals(name))) {
      return timeline.isBehind(name)
          || (cluster.dark() && timeline.throughMs(name) < Long.MAX_VALUE);
    }
    return timeline.isBehind(name)
        && all.stream()
            .anyMatch(
                series -> {
                  Coverage.Seat seat = timeline.of(series.name()).seats().get(name);
                  return seat != null && seat.batch() > base.batchOf(series);
                });
  }
}
