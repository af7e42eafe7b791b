package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.Node;
import io.tenure.core.backup.BackupService;
import io.tenure.core.backup.Backups;
import io.tenure.core.backup.Restores;
import io.tenure.core.backup.Source;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutRecord;
import io.tenure.core.wire.SavedObject;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.sim.world.Machine;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** An operator who takes and restores backups, by the same steps as the commands. */
final class Keeper {
  private static final List<String> CLASSES = List.of("inventory", "escrow");

  private final Stage stage;
  private final String cluster;

  /** Runs before each call, so that the world can go on, or go wrong. */
  Runnable meanwhile = () -> {};

  BiConsumer<Source, String> afterFirstPage = (_, _) -> {};

  record Backup(
      String name,
      int era,
      Map<Couriers.Name, SavedObject> objects,
      Map<Couriers.Name, String> homes) {}

  Keeper(Stage stage, String cluster) {
    this.stage = stage;
    this.cluster = cluster;
  }

  Backups.Taken cut() {
    return call(service -> service.backups().cut());
  }

  Backup backup() {
    return read(cut());
  }

  Backup read(Backups.Taken cut) {
    var backup =
        new Backup(
            "b" + cut.id(), cut.configuration().getEra(), new LinkedHashMap<>(), new HashMap<>());
    try {
      for (Source source : cut.sources()) {
        for (String className : CLASSES) {
          for (int shard = 0; shard < source.shards(); shard++) {
            readShard(cut, source, className, shard, backup);
          }
        }
      }
      return backup;
    } finally {
      once(service -> service.backups().end(cut.id(), cut.sources()));
    }
  }

  /** Returns the restore's number. */
  long close(Backup backup) {
    call(service -> service.restores().begin(backup.name(), backup.era(), null, "keeper"));
    return call(service -> service.restores().plan(backup.name())).restore();
  }

  void restore(Backup backup) {
    long restore = close(backup);
    Restores.Plan plan = call(service -> service.restores().plan(backup.name()));
    if (!plan.loaded()) {
      backup.objects().keySet().forEach(name -> put(restore, backup, name));
      for (Source source : plan.sources()) {
        for (String className : plan.classes()) {
          for (int shard = 0; shard < source.shards(); shard++) {
            clear(restore, source, className, shard);
          }
        }
      }
    }
    call(service -> service.restores().finish(restore, "keeper"));
  }

  /** Restores these objects alone. */
  void restore(Backup backup, List<Couriers.Name> names) {
    long restore = close(backup);
    names.stream()
        .filter(backup.objects()::containsKey)
        .forEach(name -> put(restore, backup, name));
    names.forEach(
        name -> call(at -> at.restores().clear(restore, name.className(), List.of(name.id()))));
    call(service -> service.restores().finish(restore, "keeper"));
  }

  void put(long restore, Backup backup, Couriers.Name name) {
    List<SavedObject> one = List.of(backup.objects().get(name));
    call(at -> at.restores().put(restore, name.className(), backup.homes().get(name), one));
  }

  private void clear(long restore, Source source, String className, int shard) {
    boolean more = true;
    while (more) {
      more = call(service -> service.restores().clear(restore, source, className, shard));
    }
  }

  private void readShard(
      Backups.Taken cut, Source source, String className, int shard, Backup backup) {
    var reading =
        new Backups.Reading(
            cut.id(), backup.era(), className, cut.holders().get(className), source, shard);
    var seen = new HashMap<String, SavedObject>();
    long next = 0;
    do {
      long token = next;
      once(service -> service.backups().keep(cut.id(), cut.sources()));
      CutPage page = call(at -> at.backups().page(reading, token));
      for (CutRecord record : page.getRecordsList()) {
        SavedObject object = record.getObject();
        var name = new Couriers.Name(className, object.getId());
        assertThat(backup.objects().put(name, object))
            .as("%s is saved twice", name)
            .isEqualTo(seen.put(object.getId(), object))
            .isIn(null, object);
        backup.homes().put(name, source.cluster());
      }
      if (token == 0) {
        afterFirstPage.accept(source, className);
      }
      next = page.getNext();
    } while (next != 0);
  }

  /** Waits out passing refusals, for two minutes. */
  private <T> T call(Function<BackupService, Async<T>> step) {
    meanwhile.run();
    long deadline = stage.world.nowNanos() + Duration.ofMinutes(2).toNanos();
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
        if (!passing || stage.world.nowNanos() > deadline) {
          throw refusal;
        }
        stage.run(1);
      }
    }
  }

  private <T> Async<T> once(Function<BackupService, Async<T>> step) {
    var outcome = new Async<T>();
    Machine<Node> host =
        stage.group.hosts(cluster).stream().filter(Machine::running).findFirst().orElseThrow();
    host.submit(
        () ->
            Async.attempt(() -> step.apply(host.get().objects().backupService()))
                .forwardTo(outcome));
    stage.world.runWithin(Duration.ofSeconds(20), outcome::isDone);
    outcome.refuse(new Refusal(ErrorCode.UNKNOWN, "the host did not answer"));
    return outcome;
  }
}
