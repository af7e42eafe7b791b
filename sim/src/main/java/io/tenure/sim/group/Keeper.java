package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.backup.BackupService;
import io.tenure.core.backup.Backups;
import io.tenure.core.backup.Growth;
import io.tenure.core.backup.LostIds;
import io.tenure.core.backup.Restores;
import io.tenure.core.backup.Source;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Absence;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import io.tenure.sim.world.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator who takes and restores backups, by the same steps as the commands. It runs the world
 * while it waits.
 */
public final class Keeper {
  /** As long as the commands wait. */
  public static final Duration PATIENCE = Duration.ofMinutes(2);

  private final World world;
  private final Supplier<Machine<Node>> entrance;
  private final Duration patience;
  private Map<Name, List<String>> absentHomes = Map.of();

  /** If set, backups are restored as another group's, and names erased up to then come back. */
  public @Nullable Long foreignThroughMs;

  /** Runs before each call, so that the world can go on, or go wrong. */
  public Runnable meanwhile = () -> {};

  public BiConsumer<Source, String> afterFirstPage = (_, _) -> {};

  /** What the command would have written to its folder. */
  public record Backup(
      String name,
      int era,
      Map<Name, SavedObject> objects,
      Map<Name, String> homes,
      Map<Name, Absence> absences,
      @Nullable List<LostIds> lostIds) {}

  /** An object's class and id. */
  public record Name(String className, String id) {
    @Override
    public String toString() {
      return className + "/" + id;
    }
  }

  /** Each step goes through a host that {@code entrance} picks. */
  public Keeper(SimGroup group, Supplier<Machine<Node>> entrance, Duration patience) {
    world = group.world();
    this.entrance = entrance;
    this.patience = patience;
  }

  public Backups.Taken cut() {
    return call(service -> service.backups().cut());
  }

  public Backup backup() {
    return read(cut());
  }

  public Backup read(Backups.Taken cut) {
    var backup =
        new Backup(
            "b" + cut.id(),
            cut.configuration().getEra(),
            new LinkedHashMap<>(),
            new HashMap<>(),
            new LinkedHashMap<>(),
            cut.lostIds());
    try {
      for (Source source : cut.sources()) {
        once(service -> service.backups().keep(cut.id(), cut.sources()));
        for (String className : cut.holders().keySet()) {
          for (int shard = 0; shard < source.shards(); shard++) {
            readShard(cut, source, className, shard, backup);
          }
        }
      }
      for (Name name : backup.absences().keySet()) {
        if (backup.objects().containsKey(name)) {
          throw new BrokenInvariant("BACKUP_IS_A_CUT", name + " is saved, and absent too");
        }
      }
      return backup;
    } finally {
      once(service -> service.backups().end(cut.id(), cut.sources()));
    }
  }

  /** As the command does before it closes the group. */
  public void findHomesOfLosses(Backup backup) {
    var found = new HashMap<Name, List<String>>();
    backup
        .absences()
        .keySet()
        .forEach(
            name ->
                found.put(
                    name, call(at -> at.restores().homesOf(name.className(), List.of(name.id())))));
    absentHomes = found;
  }

  /** The same, for so many objects that the group lacks. */
  public void requireHeaps(Growth lacking) {
    call(at -> at.restores().requireHeaps(List.of(lacking)));
  }

  /** Returns the restore's number. */
  public long close(Backup backup) {
    return plan(backup, begin(backup, null)).restore();
  }

  private int begin(Backup backup, @Nullable List<String> inPart) {
    Restores.Losses losses =
        backup.lostIds() == null
            ? null
            : new Restores.Losses(
                !absentHomes.keySet().containsAll(backup.absences().keySet()),
                backup.lostIds(),
                Objects.requireNonNullElse(inPart, List.of()));
    var homes = new HashMap<String, Set<String>>();
    backup
        .homes()
        .forEach(
            (name, home) ->
                homes.computeIfAbsent(name.className(), _ -> new HashSet<>()).add(home));
    absentHomes.forEach(
        (name, clusters) ->
            homes.computeIfAbsent(name.className(), _ -> new HashSet<>()).addAll(clusters));
    var begin =
        new Restores.Begin(
            backup.name(),
            backup.era(),
            null,
            null,
            inPart,
            losses,
            homes,
            foreignThroughMs,
            foreignThroughMs != null);
    return call(service -> service.restores().begin(begin, "keeper"));
  }

  private Restores.Plan plan(Backup backup, int era) {
    return call(service -> service.restores().plan(backup.name(), era));
  }

  public void restore(Backup backup) {
    int era = begin(backup, null);
    Restores.Plan plan = plan(backup, era);
    long restore = plan.restore();
    if (!plan.loaded()) {
      backup.objects().keySet().forEach(name -> put(restore, backup, name));
      backup.absences().keySet().forEach(name -> putAbsent(restore, backup, name));
      sweep(plan, Restores::clear);
    }
    call(service -> service.restores().finish(restore, era, "keeper"));
  }

  /** Restores these objects alone. */
  public void restore(Backup backup, List<Name> names) {
    int era = begin(backup, names.stream().map(Name::className).toList());
    long restore = plan(backup, era).restore();
    names.stream()
        .filter(backup.objects()::containsKey)
        .forEach(name -> put(restore, backup, name));
    names.stream()
        .filter(backup.absences()::containsKey)
        .forEach(name -> putAbsent(restore, backup, name));
    names.forEach(
        name -> call(at -> at.restores().clear(restore, name.className(), List.of(name.id()))));
    call(service -> service.restores().finish(restore, era, "keeper"));
  }

  public void put(long restore, Backup backup, Name name) {
    List<SavedObject> one = List.of(Objects.requireNonNull(backup.objects().get(name)));
    String home = Objects.requireNonNull(backup.homes().get(name));
    call(at -> at.restores().put(restore, name.className(), home, one));
  }

  private void putAbsent(long restore, Backup backup, Name name) {
    List<Absence> one = List.of(Objects.requireNonNull(backup.absences().get(name)));
    call(at -> at.restores().put(restore, name.className(), one));
  }

  /** As the command does once a put finds no room. */
  public void makeRoom(Backup backup) {
    Restores.Plan plan = plan(backup, begin(backup, null));
    sweep(plan, Restores::makeRoom);
  }

  private interface SweepStep {
    Async<Boolean> take(Restores at, long restore, Source source, String className, int shard);
  }

  private void sweep(Restores.Plan plan, SweepStep step) {
    for (Source source : plan.sources()) {
      for (String className : plan.classes()) {
        for (int shard = 0; shard < source.shards(); shard++) {
          sweep(step, plan.restore(), source, className, shard);
        }
      }
    }
  }

  private void sweep(SweepStep step, long restore, Source source, String className, int shard) {
    boolean more = true;
    while (more) {
      more = call(service -> step.take(service.restores(), restore, source, className, shard));
    }
  }

  private void readShard(
      Backups.Taken cut, Source source, String className, int shard, Backup backup) {
    var reading =
        new Backups.Reading(
            cut.id(),
            backup.era(),
            className,
            Objects.requireNonNull(cut.holders().get(className)),
            source);
    var seen = new HashSet<Name>();
    long next = 0;
    do {
      long token = next;
      CutPage page =
          call(at -> at.backups().pages(reading, List.of(new Backups.Cursor(shard, token))))
              .getFirst();
      for (CutRecord record : page.getRecordsList()) {
        SavedObject object = record.getObject();
        var name = new Name(className, object.getId());
        SavedObject earlier = backup.objects().put(name, object);
        // Only the shard itself may give an object again, and then the same.
        if (earlier != null && !(seen.contains(name) && earlier.equals(object))) {
          throw new BrokenInvariant("BACKUP_IS_A_CUT", name + " is saved twice");
        }
        seen.add(name);
        backup.homes().put(name, source.cluster());
      }
      if (backup.lostIds() != null) {
        page.getAbsencesList()
            .forEach(
                absence -> backup.absences().put(new Name(className, absence.getId()), absence));
      }
      if (token == 0) {
        afterFirstPage.accept(source, className);
      }
      next = page.getNext();
    } while (next != 0);
  }

  /** Waits out passing refusals. */
  private <T> T call(Function<BackupService, Async<T>> step) {
    meanwhile.run();
    long deadline = world.nowNanos() + patience.toNanos();
    while (true) {
      try {
        return once(step).now();
      } catch (Refusal refusal) {
        boolean passing =
            Set.of(
                    ErrorCode.UNAVAILABLE,
                    ErrorCode.UNKNOWN,
                    ErrorCode.OVERLOADED,
                    ErrorCode.CHANGE_PENDING)
                .contains(refusal.code());
        if (!passing || world.nowNanos() > deadline) {
          throw refusal;
        }
        world.runFor(Duration.ofSeconds(1));
      }
    }
  }

  private <T> Async<T> once(Function<BackupService, Async<T>> step) {
    var outcome = new Async<T>();
    Machine<Node> host = entrance.get();
    if (!host.running()) {
      return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "the host is down"));
    }
    host.submit(
        () ->
            Async.attempt(() -> step.apply(host.get().objects().backupService()))
                .forwardTo(outcome));
    world.runWithin(Duration.ofSeconds(20), outcome::isDone);
    outcome.refuse(new Refusal(ErrorCode.UNKNOWN, "the host did not answer"));
    return outcome;
  }
}
