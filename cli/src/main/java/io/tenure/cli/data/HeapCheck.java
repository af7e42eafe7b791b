package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.backup.Growth;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.host.api.BackupRoutes;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Refuses a restore that would fill the hosts' heaps, and so leave the group closed.
 *
 * @param homes for each cluster of the backup, the joined one that its objects go to
 * @param group the id of the group that is restored
 */
record HeapCheck(
    HostClient host,
    BackupFolder folder,
    Selection selection,
    Map<String, String> homes,
    String group,
    Consumer<String> progress) {
  /** The group is listed only if it has no room for the whole backup beside what it has. */
  void require(List<ClassSize> parts, Set<String> liveClasses) {
    try {
      ask(parts.stream().map(part -> growth(part, part.objects(), part.objects())).toList());
    } catch (CommandFailure failure) {
      if (failure.code() != ErrorCode.RULES_UNMET) {
        throw failure;
      }
      progress.accept("Counting the objects that the group lacks");
      var lacking = new ArrayList<Growth>();
      parts.stream()
          .collect(Collectors.groupingBy(ClassSize::className))
          .forEach(
              (className, own) -> {
                LongSet known = liveClasses.contains(className) ? idsOf(className) : LongSet.of();
                own.forEach(part -> lacking.add(count(part, known)));
              });
      ask(lacking);
    }
  }

  private void ask(List<Growth> growth) {
    var body = new BackupRoutes.Additions(growth);
    Pending.begin(progress, () -> host.post("/v1/restore/heaps", body, Map.class));
  }

  /** The checksums of all that have a record. */
  private LongSet idsOf(String className) {
    LongSet ids = LongSets.synchronize(new LongOpenHashSet());
    Consumer<ObjectInfo> note = object -> ids.add(Differences.sum(object.id()));
    new Census(host, className, false, note).withTombstones(note).run(_ -> {});
    return ids;
  }

  private Growth count(ClassSize part, LongSet known) {
    var objects = new LongAdder();
    var names = new LongAdder();
    folder.read(
        part,
        line -> {
          String id = line.id();
          if (selection.has(part.className(), id) && !known.contains(Differences.sum(id))) {
            objects.increment();
            names.add(id.startsWith("~") && Ids.groupTagOf(id).equals(group) ? 0 : 1);
          }
        });
    return growth(part, objects.sum(), names.sum());
  }

  private Growth growth(ClassSize part, long objects, long names) {
    String home = Objects.requireNonNull(homes.get(part.cluster()));
    return new Growth(part.className(), home, objects, names);
  }
}
