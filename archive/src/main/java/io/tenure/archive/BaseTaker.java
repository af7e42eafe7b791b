package io.tenure.archive;

import static java.util.Objects.requireNonNull;

import io.tenure.archive.files.Archive;
import io.tenure.archive.files.Base;
import io.tenure.archive.files.Bases;
import io.tenure.archive.files.Change;
import io.tenure.archive.files.Erasures;
import io.tenure.archive.files.Series;
import io.tenure.archive.files.Timeline;
import io.tenure.cli.HostClient;
import io.tenure.cli.data.Backup;
import io.tenure.cli.data.BackupFolder;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.host.api.config.ConfigDocument;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes a base when the last is old, after a gap, and when the classes have changed. */
final class BaseTaker implements Chore.Step {
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(3);
  private static final long RUN_BYTES = 128 << 20;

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
    var batches = new TreeMap<String, Long>();
    for (String className : archived) {
      List<Series> all = archive.series(className);
      Timeline timeline = archive.timeline(all);
      if (joined.stream().anyMatch(cluster -> timeline.throughMs(cluster) == 0)) {
        return LOOK_AGAIN; // Its feeds begin with a gap, which would call for another base.
      }
      for (Series series : all) {
        batches.put(series.name().toString(), series.lastBatch());
        due |=
            last != null
                && timeline.of(series.name()).gaps().stream()
                    .anyMatch(gap -> gap.batch() > last.batchOf(series));
      }
    }
    if (due) {
      try {
        take(host, archived, batches, classes.size());
      } finally {
        restsUntilNanos = began + REST_FACTOR * (System.nanoTime() - began);
      }
      bases.expire(System.currentTimeMillis() - job.keep().toMillis());
    }
    return LOOK_AGAIN;
  }

  private void take(HostClient host, Set<String> classes, Map<String, Long> batches, int classCount)
      throws IOException {
    long beganMs = System.currentTimeMillis();
    Erasures earlier = archive.erasures();
    Path dir = Files.createTempDirectory("tenure-base-");
    try {
      new Backup(host, dir, classes::contains, _ -> {}).take();
      var folder = new BackupFolder(dir);
      BackupFolder.Manifest manifest = folder.open();
      var counts = new TreeMap<String, Integer>();
      for (String className : classes) {
        var runs = new Runs(beganMs, className, earlier);
        manifest.parts().stream()
            .filter(part -> part.className().equals(className))
            .forEach(
                part ->
                    folder.read(
                        part, line -> runs.add(Change.inBase(line, part.cluster(), beganMs))));
        folder.readAbsent(
            requireNonNull(manifest.losses()),
            absent -> {
              if (absent.className().equals(className)) {
                runs.add(Change.inBase(absent, beganMs));
              }
            });
        runs.store();
        counts.put(className, runs.count);
      }
      bases.seal(new Base(beganMs, manifest, batches, classCount, counts));
      log.accept(
          "Took a base of %d objects, for moments from %s"
              .formatted(manifest.objects(), manifest.taken()));
    } finally {
      try (Stream<Path> files = Files.list(dir)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(dir);
    }
  }

  private final class Runs {
    private final long beganMs;
    private final String className;
    private final Erasures earlier;
    private final List<Change> objects = new ArrayList<>();
    private long bytes;
    private int count;

    Runs(long beganMs, String className, Erasures earlier) {
      this.earlier = earlier;
      this.beganMs = beganMs;
      this.className = className;
    }

    void add(Change object) {
      objects.add(earlier.placeAfter(className, object));
      bytes += object.bytes();
      if (bytes >= RUN_BYTES) {
        store();
      }
    }

    void store() {
      try {
        bases.addRun(beganMs, className, count++, objects);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      objects.clear();
      bytes = 0;
    }
  }
}
