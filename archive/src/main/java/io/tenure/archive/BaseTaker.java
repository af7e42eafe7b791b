package io.tenure.archive;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Coverage;
import io.tenure.archive.files.Departures;
import io.tenure.archive.files.Gap;
import io.tenure.archive.files.LastStates;
import io.tenure.archive.files.LostDeletions;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.Backup;
import io.tenure.cli.data.BackupFolder;
import io.tenure.cli.data.Census;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.record.Epochs;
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
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes a base when the last is old, after a gap, when the classes have changed, and when a cluster
 * has left without its last changes.
 */
final class BaseTaker implements Chore.Step {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(3);

  private static final Duration SEARCH_AGAIN = Duration.ofSeconds(30);

  private final Archive archive;
  private final Bases bases;
  private final Supplier<HostClient> contact;
  private final Archiver.Job job;
  private final Consumer<String> log;
  private final Rest rest = new Rest(System::nanoTime);
  private long searchesFromNanos = System.nanoTime();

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
    if (archived.isEmpty() || !job.covers(joined.getFirst())) {
      return LOOK_AGAIN;
    }
    boolean taken = rest.isOver() && takeIfDue(host, joined, archived, classes.size());
    try {
      addLostDeletions();
    } finally {
      if (taken) {
        expire(classes.keySet());
      }
    }
    return LOOK_AGAIN;
  }

  /** It makes one try, so that what it notes of the archive is from just before the cut. */
  private boolean takeIfDue(
      HostClient host, List<String> joined, Set<String> archived, int classCount)
      throws IOException {
    Base last = bases.latest();
    boolean due =
        last == null
            || !bases.isWhole(last)
            || last.classCount() != classCount
            || !last.runs().keySet().equals(archived)
            || System.currentTimeMillis() - last.beganMs() > job.baseEvery().toMillis();
    List<Status.Cluster> gone =
        host.get("/v1/status", Status.class).clusters().stream()
            .filter(cluster -> !joined.contains(cluster.name()))
            .toList();
    var batches = new TreeMap<String, Long>();
    var gapsByFeed = new HashMap<Long, List<Gap>>();
    var owing = new TreeSet<String>();
    for (String className : archived) {
      List<Series> all = archive.series(className);
      Timeline timeline = archive.timeline(all);
      if (joined.stream().anyMatch(cluster -> timeline.throughMs(cluster) == 0)) {
        return false; // Its feeds begin with a gap, which would call for another base.
      }
      timeline.clustersSince().keySet().stream()
          .filter(name -> !joined.contains(name))
          .forEach(owing::add);
      for (Status.Cluster cluster : gone) {
        String name = cluster.name();
        if (!cluster.state().equals("unjoined")) {
          owing.add(name);
        }
        if (last == null || holdsMomentsUp(cluster, last, all, timeline)) {
          due = true;
        } else if ((cluster.dark() || cluster.state().equals("abandoned"))
            && timeline.clustersSince().containsKey(name)
            && timeline.isBehind(name)) {
          new Departures(archive, className).endFeed(all, name, last.cutByMs());
        }
      }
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
      rest.beginWork();
      try {
        BackupFolder.Manifest manifest =
            new Backup(host, archived::contains, _ -> {})
                .tryOnce(
                    new BaseWriter(
                        archive, batches, owing, classCount, gapsByFeed, rest::noteStep));
        log.accept(
            "Took a base of %d objects, for moments from %s"
                .formatted(manifest.objects(), manifest.taken()));
      } finally {
        rest.noteStep();
      }
    }
    return due;
  }

  /** A search may read many files before it fails. */
  private void addLostDeletions() throws IOException {
    try {
      if (System.nanoTime() - searchesFromNanos >= 0) {
        LostDeletions.addOwed(archive, this::generationOfTombstone);
      }
    } catch (IOException | CommandFailure failure) {
      searchesFromNanos = System.nanoTime() + SEARCH_AGAIN.toNanos();
      throw failure;
    }
  }

  private long generationOfTombstone(String className, String id) {
    return Census.find(contact.get(), className, id, false)
        .filter(ObjectInfo::deleted)
        .map(ObjectInfo::epoch)
        .map(epoch -> Epochs.generationOf(Long.parseLong(epoch)))
        .orElse(0L);
  }

  private void expire(Set<String> classes) throws IOException {
    long keepFromMs = System.currentTimeMillis() - job.keep().toMillis();
    bases.expire(keepFromMs);
    for (String className : classes) {
      new LastStates(archive, className).expire(keepFromMs);
    }
  }

  /** For one that is not joined, and so leaves a gap that no file tells of. */
  private static boolean holdsMomentsUp(
      Status.Cluster cluster, Base base, List<Series> all, Timeline timeline) {
    String name = cluster.name();
    if (base.has(name)) {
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
