package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.backup.Source;
import io.tenure.host.api.BackupRoutes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code tenure backup}. */
@Command(
    name = "backup",
    description = "Saves every class at one cut across all clusters, from a live group.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand implements Subcommand, Runnable {
  private static final int SHARDS_AT_ONCE_FOR_A_HOST = 2;
  private static final long KEEP_SECONDS = 5;

  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(paramLabel = "DIR", description = "A folder that is empty or does not exist yet.")
  Path dir;

  private final LongAdder objects = new LongAdder();
  private final LongAdder shardsRead = new LongAdder();
  private final AtomicBoolean failed = new AtomicBoolean();

  @Override
  public void run() {
    HostClient named = host.client();
    var folder = new BackupFolder(dir);
    try {
      makeFolder();
      BackupFolder.Manifest manifest = save(named, folder);
      out.print(manifest, () -> describe(manifest));
    } catch (IOException | UncheckedIOException failure) {
      throw CommandFailure.refused("cannot write to " + dir + ": " + failure.getMessage());
    }
  }

  private void makeFolder() throws IOException {
    if (Files.isRegularFile(dir)) {
      throw CommandFailure.badInput(dir + " is a file; name a new folder");
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(dir))) {
      if (entries.findAny().isPresent()) {
        throw CommandFailure.badInput(dir + " is not empty; name a new folder");
      }
    }
  }

  private BackupFolder.Manifest save(HostClient named, BackupFolder folder) throws IOException {
    BackupRoutes.Taken cut =
        Pending.await(
            out::progress, () -> named.post("/v1/backup", Map.of(), BackupRoutes.Taken.class));
    String taken = Instant.now().toString();
    out.progress("The cut is made. Answers to writes paused for at most " + cut.pausedMs() + " ms");
    var ref = new BackupRoutes.CutRef(cut.cut(), cut.version());
    ScheduledExecutorService keeper = Executors.newSingleThreadScheduledExecutor();
    var _ =
        keeper.scheduleAtFixedRate(
            () -> tell(named, "keep", ref), KEEP_SECONDS, KEEP_SECONDS, TimeUnit.SECONDS);
    try {
      var manifest =
          new BackupFolder.Manifest(
              BackupFolder.FORMAT,
              taken,
              cut.version(),
              cut.era(),
              cut.sources().stream().map(Source::cluster).toList(),
              cut.classes(),
              cut.pausedMs(),
              readAll(named, cut, folder));
      folder.seal(manifest);
      return manifest;
    } finally {
      keeper.shutdownNow();
      tell(named, "end", ref);
    }
  }

  private static void tell(HostClient named, String step, BackupRoutes.CutRef cut) {
    try {
      named.post("/v1/backup/" + step, cut, Map.class);
    } catch (CommandFailure unheard) {
      // A host that hears nothing drops the cut, and says so if it is read again.
    }
  }

  private List<ClassSize> readAll(HostClient named, BackupRoutes.Taken cut, BackupFolder folder)
      throws IOException {
    var writers = new ArrayList<BackupFolder.Writer>();
    var ticker = new Ticker(out::progress);
    var clusters = new Workers(cut.sources().size());
    try {
      for (Source source : cut.sources()) {
        var byClass = new TreeMap<String, BackupFolder.Writer>();
        for (String className : cut.classes().keySet()) {
          writers.add(folder.new Writer(className, source.cluster()));
          byClass.put(className, writers.getLast());
        }
        clusters.run(() -> readCluster(named, cut, source, byClass, ticker));
      }
      clusters.finish();
      var parts = new ArrayList<ClassSize>();
      for (BackupFolder.Writer writer : writers) {
        parts.add(writer.finish());
      }
      return parts;
    } finally {
      for (BackupFolder.Writer writer : writers) {
        writer.close();
      }
    }
  }

  private void readCluster(
      HostClient named,
      BackupRoutes.Taken cut,
      Source source,
      Map<String, BackupFolder.Writer> byClass,
      Ticker ticker) {
    long shards = cut.sources().stream().mapToLong(Source::shards).sum() * byClass.size();
    var entrances = new Entrances(named, source.cluster());
    var workers = new Workers(SHARDS_AT_ONCE_FOR_A_HOST * entrances.count());
    byClass.forEach(
        (className, writer) -> {
          for (int shard = 0; shard < source.shards(); shard++) {
            var first = new BackupRoutes.PageRef(cut.cut(), source, className, shard, 1);
            workers.run(() -> readShard(entrances, first, writer));
            ticker.accept(
                "%d%% read, %d objects".formatted(shardsRead.sum() * 100 / shards, objects.sum()));
          }
        });
    workers.finish();
  }

  private void readShard(
      Entrances entrances, BackupRoutes.PageRef first, BackupFolder.Writer writer) {
    try {
      for (int number = 1; !failed.get(); number++) {
        var ref =
            new BackupRoutes.PageRef(
                first.cut(), first.source(), first.className(), first.shard(), number);
        BackupRoutes.Page page =
            Backoff.retrying(
                () ->
                    entrances.call(at -> at.post("/v1/backup/page", ref, BackupRoutes.Page.class)));
        writer.append(page.objects());
        objects.add(page.objects().size());
        if (page.last()) {
          shardsRead.increment();
          return;
        }
      }
    } catch (CommandFailure failure) {
      failed.set(true);
      throw CommandFailure.refused(
          "the backup is incomplete and cannot be restored; take another. Cluster %s: %s"
              .formatted(first.source().cluster(), failure.getMessage()));
    }
  }

  private String describe(BackupFolder.Manifest manifest) {
    return ClassSize.table(manifest.parts()) + manifest.objects() + " objects saved to " + dir;
  }
}
