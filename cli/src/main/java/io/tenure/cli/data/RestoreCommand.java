package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.core.backup.Restores;
import io.tenure.core.backup.Source;
import io.tenure.host.api.BackupRoutes;
import io.tenure.host.api.config.ClassRoutes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure restore}. */
@Command(
    name = "restore",
    description = "Makes the group's objects those of a backup. Ends every game server's session.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand implements Subcommand, Runnable {
  private static final int BATCH_OBJECTS = 256;
  private static final int BATCH_BYTES = 512 << 10;
  private static final int CALLS_AT_ONCE = 16;

  @Mixin HostOption host;
  @Mixin Output out;

  @Parameters(paramLabel = "DIR", description = "A folder that `tenure backup` made.")
  Path dir;

  @Option(
      names = "--overwrite",
      description = "Go on although the group has objects. All that was saved since is undone.")
  boolean overwrite;

  @Option(names = "--dry-run", description = "Say what would change, and change nothing.")
  boolean dryRun;

  @Option(
      names = "--home",
      paramLabel = "CLUSTER",
      description = "Where to put the objects of clusters that this group has never had.")
  @Nullable String home;

  private HostClient named;
  private BackupFolder folder;
  private BackupFolder.Manifest manifest;
  private final LongAdder restored = new LongAdder();

  private record Preview(String taken, List<String> newClasses, List<Differences> classes) {}

  private record Report(String taken, long objects) {}

  @Override
  public void run() {
    named = host.client();
    folder = new BackupFolder(dir);
    manifest = folder.open();
    var checks = new Workers(Runtime.getRuntime().availableProcessors());
    manifest.parts().forEach(part -> checks.run(() -> folder.read(part, _ -> {})));
    checks.finish();

    var standing = Backoff.retrying(() -> named.get("/v1/restore", BackupRoutes.Standing.class));
    Map<String, String> homes = homes(standing.homes());
    // A minted id must not be put in two homes under one name.
    String name = homes.containsValue(home) ? folder.id() + "-" + home : folder.id();
    Set<String> live = named.get("/v1/classes", ClassRoutes.Listing.class).classes().keySet();
    var missing = new TreeMap<>(manifest.classes());
    missing.keySet().removeAll(live);
    if (dryRun) {
      preview(live, missing.keySet());
      return;
    }
    if (!overwrite && !name.equals(standing.backup())) {
      requireEmpty(standing, live);
    }
    if (!missing.isEmpty()) {
      var apply = new ClassRoutes.Apply(missing, null, null, "for a restore", false);
      Pending.await(out::progress, () -> named.post("/v1/classes", apply, Map.class));
    }
    var begin = new BackupRoutes.Begin(name, manifest.era());
    Pending.begin(out::progress, () -> named.post("/v1/restore", begin, Map.class));
    out.progress("The group is closed to game servers");
    try {
      restore(name, homes);
    } catch (CommandFailure failure) {
      throw CommandFailure.refused(
          failure.getMessage()
              + "\nThe group stays closed to game servers until this command is run again");
    }
    out.print(
        new Report(manifest.taken(), manifest.objects()),
        () ->
            "%d objects restored, as of %s. The group is open"
                .formatted(manifest.objects(), manifest.taken()));
  }

  /** For each cluster with objects in the backup, the name to put them under. */
  private Map<String, String> homes(Map<String, String> known) {
    if (home != null && !known.containsKey(home)) {
      throw CommandFailure.badInput("--home must be one of " + new TreeSet<>(known.values()));
    }
    var homes = new HashMap<String, String>();
    for (ClassSize part : parts()) {
      String to = known.containsKey(part.cluster()) ? part.cluster() : home;
      if (to == null) {
        throw CommandFailure.refused(
            "the backup has objects in cluster %s, which this group has never had; add it, or name another with --home"
                .formatted(part.cluster()));
      }
      homes.put(part.cluster(), to);
    }
    return homes;
  }

  private List<ClassSize> parts() {
    return manifest.parts().stream().filter(part -> part.objects() > 0).toList();
  }

  private void preview(Set<String> live, Set<String> missing) {
    var classes = new TreeSet<>(live);
    classes.addAll(missing);
    List<Differences> all =
        classes.stream()
            .map(each -> Differences.of(named, folder, parts(), each, live.contains(each)))
            .toList();
    out.print(
        new Preview(manifest.taken(), List.copyOf(missing), all),
        () ->
            "The backup of %s is whole.\n%s%sEvery session would end. This was a dry run: nothing changed"
                .formatted(
                    manifest.taken(),
                    Differences.table(all),
                    missing.isEmpty() ? "" : "These classes would be added: " + missing + "\n"));
  }

  private void requireEmpty(BackupRoutes.Standing standing, Set<String> classes) {
    if (standing.backup() != null) {
      throw CommandFailure.refused(
          "the restore of backup %s is unfinished; run that again, or replace it with --overwrite"
              .formatted(standing.backup()));
    }
    for (String className : classes) {
      var found = new AtomicBoolean();
      Runnable stopIfFound =
          () -> {
            if (found.get()) {
              throw CommandFailure.refused(
                  "the group has %s objects. --dry-run says what would change, and --overwrite does it"
                      .formatted(className));
            }
          };
      var census = new Census(named, className, false, _ -> found.set(true));
      census.run(false, _ -> stopIfFound.run());
      stopIfFound.run();
      census.requireWhole();
    }
  }

  private void restore(String name, Map<String, String> homes) {
    String path = "/v1/restore/plan/" + HostClient.encode(name);
    Restores.Plan plan = Pending.await(out::progress, () -> named.get(path, Restores.Plan.class));
    if (!plan.loaded()) {
      var ticker = new Ticker(out::progress);
      sideBySide(
          homes.keySet(),
          cluster -> load(plan, cluster, Objects.requireNonNull(homes.get(cluster)), ticker));
      out.progress("Deleting the objects that the backup does not have");
      sideBySide(plan.sources(), source -> clear(plan, source));
    }
    var finish = new BackupRoutes.Finish(plan.restore());
    Pending.await(out::progress, () -> named.post("/v1/restore/finish", finish, Map.class));
  }

  private static <T> void sideBySide(Collection<T> clusters, Consumer<T> work) {
    var workers = new Workers(Math.max(1, clusters.size()));
    clusters.forEach(cluster -> workers.run(() -> work.accept(cluster)));
    workers.finish();
  }

  private void load(Restores.Plan plan, String cluster, String to, Ticker ticker) {
    var entrances = new Entrances(named, to);
    var workers = new Workers(CALLS_AT_ONCE);
    for (ClassSize part : parts()) {
      if (part.cluster().equals(cluster)) {
        inBatches(
            part,
            lines -> {
              var put = new BackupRoutes.Put(plan.restore(), part.className(), to, lines);
              workers.run(
                  () -> {
                    post(entrances, "objects", put, Map.class);
                    restored.add(lines.size());
                  });
              ticker.accept(restored.sum() + " of " + manifest.objects() + " objects restored");
            });
      }
    }
    workers.finish();
  }

  private void inBatches(ClassSize part, Consumer<List<BackupRoutes.Line>> each) {
    var batch = new ArrayList<BackupRoutes.Line>();
    var bytes = new LongAdder();
    folder.read(
        part,
        line -> {
          if (!batch.isEmpty()
              && (batch.size() == BATCH_OBJECTS
                  || bytes.sum() + line.state().length > BATCH_BYTES)) {
            each.accept(List.copyOf(batch));
            batch.clear();
            bytes.reset();
          }
          batch.add(line);
          bytes.add(line.state().length);
        });
    each.accept(batch);
  }

  private void clear(Restores.Plan plan, Source source) {
    var entrances = new Entrances(named, source.cluster());
    var workers = new Workers(CALLS_AT_ONCE);
    for (String className : plan.classes()) {
      for (int shard = 0; shard < source.shards(); shard++) {
        var step = new BackupRoutes.Clear(plan.restore(), source, className, shard);
        workers.run(
            () -> {
              boolean more = true;
              while (more) {
                more = post(entrances, "clear", step, BackupRoutes.Cleared.class).more();
              }
            });
      }
    }
    workers.finish();
  }

  private <T> T post(Entrances entrances, String step, Object body, Class<T> answer) {
    return Pending.await(
        out::progress, () -> entrances.call(at -> at.post("/v1/restore/" + step, body, answer)));
  }
}
