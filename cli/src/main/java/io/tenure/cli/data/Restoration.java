package io.tenure.cli.data;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Restores;
import io.tenure.core.backup.Source;
import io.tenure.host.api.BackupRoutes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The steps of a restore. Each is safe to repeat, from any machine. */
final class Restoration {
  private static final int BATCH_OBJECTS = 256;
  private static final int BATCH_BYTES = 512 << 10;
  private static final int CALLS_AT_ONCE = 16;

  /** Each is asked about at every seat. */
  private static final int BATCH_IDS = 32;

  /** A full disk has many refusals, such as a standby's, so any that lasts is taken for one. */
  private static final Duration ROOM_AFTER = Duration.ofSeconds(5);

  private final HostClient named;
  private final BackupFolder folder;
  private final List<ClassSize> parts;
  private final Map<String, String> homes;
  private final SavedLosses losses;
  private final Selection selection;
  private final Consumer<String> progress;
  private final LongAdder restored = new LongAdder();
  private final LongAdder erased = new LongAdder();
  private boolean madeRoom;
  private @Nullable Long revivesThroughMs;
  private @Nullable Boolean foreign;

  /** By class, the clusters that the directory leads to, wherever the backup has its ids. */
  private final Map<String, Set<String>> firstHomes = new ConcurrentHashMap<>();

  private boolean knowsHomesOfLosses;

  /** The group's, when this run last looked or began one. */
  private int era;

  /**
   * Begins nothing yet.
   *
   * @param homes for each cluster of the backup, the joined one that its objects go to
   */
  Restoration(
      HostClient named,
      BackupFolder folder,
      List<ClassSize> parts,
      Map<String, String> homes,
      SavedLosses losses,
      Selection selection,
      int era,
      Consumer<String> progress) {
    this.era = era;
    this.named = named;
    this.folder = folder;
    this.parts = parts;
    this.homes = homes;
    this.losses = losses;
    this.selection = selection;
    this.progress = progress;
  }

  static BackupRoutes.Standing standing(HostClient named) {
    return Backoff.retrying(() -> named.get("/v1/restore", BackupRoutes.Standing.class));
  }

  /** After this, a cluster that has no lost id to save need not be able to save. */
  void findHomesOfLosses(Set<String> liveClasses) {
    if (!losses.anyLost()) {
      return;
    }
    var workers = new Workers(CALLS_AT_ONCE);
    absentInBatches(
        batch ->
            batch.stream()
                .filter(absent -> liveClasses.contains(absent.className()))
                .collect(
                    groupingBy(
                        BackupRoutes.Absent::className, mapping(BackupRoutes.Absent::id, toList())))
                .forEach((className, ids) -> workers.run(() -> findHomes(className, ids))));
    workers.finish();
    knowsHomesOfLosses = true;
  }

  /**
   * For another group's backup. A claim that was refused may have made a cluster that cannot save
   * the first home of one of its names. That costs a call for each, so only if there is one such.
   */
  void findHomesOfNames(String name, int savedEra, Set<String> liveClasses) {
    var anywhere = new Restores.Begin(name, savedEra, null, era, touched(), null, null, null, null);
    try {
      named.post("/v1/restore/check", anywhere, Map.class);
    } catch (CommandFailure unable) {
      // The backup's own homes are checked first, which also waits out what is passing.
      check(name, savedEra, null);
      var workers = new Workers(CALLS_AT_ONCE);
      for (ClassSize part : parts) {
        if (liveClasses.contains(part.className())) {
          inBatches(
              part,
              lines -> {
                List<String> ids = lines.stream().map(BackupRoutes.Line::id).toList();
                workers.run(() -> findHomes(part.className(), ids));
              });
        }
      }
      workers.finish();
    }
  }

  private void findHomes(String className, List<String> ids) {
    var body = new BackupRoutes.AbsentIds(className, ids);
    BackupRoutes.Homes found =
        Backoff.retrying(() -> named.post("/v1/restore/homes", body, BackupRoutes.Homes.class));
    firstHomes
        .computeIfAbsent(className, _ -> ConcurrentHashMap.newKeySet())
        .addAll(found.clusters());
  }

  /**
   * For another group's backup: erasures of any era keep objects out, but not a name's up to that
   * time. It needs hosts of 0.4.1.
   */
  void asForeign(long revivesThroughMs) {
    this.revivesThroughMs = revivesThroughMs;
    foreign = true;
  }

  /** Refuses unless the states can be sent through hosts that their classes' rules allow. */
  void requireEntrances(Set<String> liveClasses) {
    parts.stream()
        .filter(part -> liveClasses.contains(part.className()))
        .collect(groupingBy(part -> home(part.cluster()), mapping(ClassSize::className, toList())))
        .forEach(
            (cluster, classes) -> {
              var entrances = new Entrances(named, cluster);
              classes.forEach(
                  each -> Pending.begin(progress, () -> entrances.carry(each, null, at -> at)));
            });
  }

  /** How many objects the hosts have left out, as erased. */
  long erased() {
    return erased.sum();
  }

  /** Refuses as {@link #close} would, and changes nothing. */
  void check(String name, int savedEra, @Nullable String replacing) {
    Restores.Begin begin = begin(name, savedEra, replacing, false);
    Pending.begin(progress, () -> named.post("/v1/restore/check", begin, Map.class));
  }

  /**
   * Closes the group to game servers.
   *
   * @param onlyToLook whether it may be opened again unchanged
   */
  void close(String name, int savedEra, @Nullable String replacing, boolean onlyToLook) {
    Restores.Begin begin = begin(name, savedEra, replacing, onlyToLook);
    era =
        Pending.begin(progress, () -> named.post("/v1/restore", begin, BackupRoutes.Begun.class))
            .era();
  }

  private Restores.Begin begin(
      String name, int savedEra, @Nullable String replacing, boolean onlyToLook) {
    Restores.Losses lost = onlyToLook ? null : losses.toRestore(knowsHomesOfLosses);
    return new Restores.Begin(
        name, savedEra, replacing, era, touched(), lost, homesByClass(), revivesThroughMs, foreign);
  }

  /** Null for all classes. */
  private @Nullable List<String> touched() {
    return selection.isAll()
        ? null
        : Stream.concat(selection.classes().stream(), selection.ids().keySet().stream()).toList();
  }

  /** The clusters that are known to be given objects or tombstones. */
  Map<String, Set<String>> homesByClass() {
    var all = new HashMap<String, Set<String>>();
    firstHomes.forEach((className, clusters) -> all.put(className, new HashSet<>(clusters)));
    parts.forEach(
        part ->
            all.computeIfAbsent(part.className(), _ -> new HashSet<>()).add(home(part.cluster())));
    return all;
  }

  private String home(String savedIn) {
    return Objects.requireNonNull(homes.get(savedIn));
  }

  /** Returns once every owner must have stopped. */
  Restores.Plan plan(String name) {
    String path = "/v1/restore/plan/" + HostClient.encode(name) + "?era=" + era;
    return Pending.await(progress, () -> named.get(path, Restores.Plan.class));
  }

  /**
   * Makes the selected objects those of the backup.
   *
   * @param objects how many there are to put
   */
  void rewrite(Restores.Plan plan, long objects) {
    var ticker = new Ticker(progress);
    Runnable tick = () -> ticker.accept(restored.sum() + " of " + objects + " objects restored");
    sideBySide(homes.keySet(), cluster -> load(plan, cluster, home(cluster), tick));
    loadAbsent(plan);
    progress.accept("Deleting the objects that the backup does not have");
    sweep(plan, "clear");
  }

  void open(Restores.Plan plan) {
    var finish = new BackupRoutes.Finish(plan.restore(), era);
    Pending.await(progress, () -> named.post("/v1/restore/finish", finish, Map.class));
  }

  private static <T> void sideBySide(Collection<T> clusters, Consumer<T> work) {
    var workers = new Workers(Math.max(1, clusters.size()));
    clusters.forEach(cluster -> workers.run(() -> work.accept(cluster)));
    workers.finish();
  }

  private void load(Restores.Plan plan, String cluster, String to, Runnable tick) {
    var entrances = new Entrances(named, to);
    var workers = new Workers(CALLS_AT_ONCE);
    for (ClassSize part : parts) {
      if (part.cluster().equals(cluster)) {
        inBatches(
            part,
            lines -> {
              var put = new BackupRoutes.Put(plan.restore(), part.className(), to, lines);
              workers.run(
                  () -> {
                    erased.add(put(plan, entrances, "objects", put).erased());
                    restored.add(lines.size());
                  });
              tick.run();
            });
      }
    }
    workers.finish();
  }

  private void loadAbsent(Restores.Plan plan) {
    if (!losses.any()) {
      return;
    }
    var entrances = new Entrances(named, plan.sources().getFirst().cluster());
    var workers = new Workers(CALLS_AT_ONCE);
    absentInBatches(
        batch -> {
          var put = new BackupRoutes.PutAbsent(plan.restore(), batch);
          workers.run(() -> put(plan, entrances, "absent", put));
        });
    workers.finish();
  }

  private void absentInBatches(Consumer<List<BackupRoutes.Absent>> each) {
    var batch = new ArrayList<BackupRoutes.Absent>();
    losses.forEach(
        absent -> {
          batch.add(absent);
          if (batch.size() == BATCH_IDS) {
            each.accept(List.copyOf(batch));
            batch.clear();
          }
        });
    each.accept(batch);
  }

  private void inBatches(ClassSize part, Consumer<List<BackupRoutes.Line>> each) {
    var batch = new ArrayList<BackupRoutes.Line>();
    var bytes = new LongAdder();
    folder.read(
        List.of(part),
        selection,
        line -> {
          if (!batch.isEmpty()
              && (batch.size() == BATCH_OBJECTS || bytes.sum() + line.bytes() > BATCH_BYTES)) {
            each.accept(List.copyOf(batch));
            batch.clear();
            bytes.reset();
          }
          batch.add(line);
          bytes.add(line.bytes());
        });
    each.accept(batch);
  }

  /** Takes one kind of step for all that is selected. */
  private void sweep(Restores.Plan plan, String kind) {
    sideBySide(plan.sources(), source -> sweep(plan, source, kind));
    selection.ids().forEach((className, ids) -> sweep(plan, className, List.copyOf(ids), kind));
  }

  private void sweep(Restores.Plan plan, Source source, String kind) {
    var entrances = new Entrances(named, source.cluster());
    var workers = new Workers(CALLS_AT_ONCE);
    for (String className : plan.classes().stream().filter(selection::hasWhole).toList()) {
      for (int shard = 0; shard < source.shards(); shard++) {
        var step = new BackupRoutes.Clear(plan.restore(), source, className, shard);
        workers.run(
            () -> {
              boolean more = true;
              while (more) {
                more = post(entrances, kind, step, BackupRoutes.Cleared.class).more();
              }
            });
      }
    }
    workers.finish();
  }

  private void sweep(Restores.Plan plan, String className, List<String> ids, String kind) {
    var entrances = new Entrances(named, null);
    var workers = new Workers(CALLS_AT_ONCE);
    for (int from = 0; from < ids.size(); from += BATCH_IDS) {
      List<String> batch = ids.subList(from, Math.min(ids.size(), from + BATCH_IDS));
      var step = new BackupRoutes.ClearIds(plan.restore(), className, batch);
      workers.run(() -> post(entrances, kind + "-ids", step, Map.class));
    }
    workers.finish();
  }

  private BackupRoutes.LeftOut put(
      Restores.Plan plan, Entrances entrances, String step, Object body) {
    long began = System.nanoTime();
    Supplier<Optional<BackupRoutes.LeftOut>> saves =
        () -> {
          try {
            return Optional.of(call(entrances, step, body, BackupRoutes.LeftOut.class));
          } catch (CommandFailure failure) {
            if (System.nanoTime() - began > ROOM_AFTER.toNanos()) {
              return Optional.empty();
            }
            throw failure;
          }
        };
    return Pending.await(progress, saves)
        .orElseGet(
            () -> {
              makeRoom(plan);
              return post(entrances, step, body, BackupRoutes.LeftOut.class);
            });
  }

  /** Disks that hold the present, and would hold the backup, need not hold both. */
  private synchronized void makeRoom(Restores.Plan plan) {
    if (!madeRoom) {
      madeRoom = true;
      progress.accept("Making room, by dropping the states that the backup replaces");
      sweep(plan, "room");
    }
  }

  private <T> T post(Entrances entrances, String step, Object body, Class<T> answer) {
    return Pending.await(progress, () -> call(entrances, step, body, answer));
  }

  private static <T> T call(Entrances entrances, String step, Object body, Class<T> answer) {
    String className = body instanceof BackupRoutes.Put states ? states.className() : null;
    return entrances.carry(className, null, at -> at.post("/v1/restore/" + step, body, answer));
  }
}
