package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.core.backup.Marks;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.record.Wrapped;
import io.tenure.host.api.CatalogRoutes.Saved;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** What a restore would do to one class, by comparing a backup with the live objects. */
record Differences(String className, long unchanged, long changed, long broughtBack, long deleted) {
  /** Only checksums are kept, and of one class at a time, so that a large backup fits in memory. */
  static Differences of(
      HostClient host,
      BackupFolder folder,
      List<ClassSize> parts,
      Selection selection,
      String className,
      boolean live,
      Map<String, Long> lostMarks,
      long revivesThroughMs) {
    var saved = new Long2LongOpenHashMap();
    var marks = new Long2LongOpenHashMap();
    for (ClassSize part : parts) {
      if (part.className().equals(className)) {
        folder.read(
            part,
            line -> {
              long mark = Erased.markIn(line.envelope());
              long erasedMs = lostMarks.getOrDefault(line.id(), 0L);
              if (selection.has(className, line.id())
                  && !Marks.keepsOut(erasedMs, line.id(), mark, revivesThroughMs)) {
                saved.put(sum(line.id()), sum(BackupFolder.bodyOf(line)));
                if (line.envelope() != null) {
                  marks.put(sum(line.id()), mark);
                }
              }
            });
      }
    }
    var unchanged = new LongAdder();
    var changed = new LongAdder();
    var deleted = new LongAdder();
    var erased = new LongAdder();
    if (live) {
      Consumer<ObjectInfo> compare =
          object -> {
            if (!selection.has(className, object.id())) {
              return;
            }
            long id = sum(object.id());
            Wrapped body =
                new Saved(
                        object.id(),
                        Objects.requireNonNull(object.state()),
                        object.envelope(),
                        null,
                        null)
                    .body();
            boolean staysErased =
                saved.containsKey(id)
                    && Marks.keepsOut(
                        body.envelope().getErasedMs(),
                        object.id(),
                        marks.get(id),
                        revivesThroughMs);
            if (staysErased) {
              erased.increment();
            }
            if (object.deleted()) {
              return;
            }
            if (staysErased || !saved.containsKey(id)) {
              deleted.increment();
            } else {
              (saved.get(id) == sum(body) ? unchanged : changed).increment();
            }
          };
      new Census(host, className, true, compare).withTombstones(compare).run(_ -> {});
    }
    long gone = saved.size() - unchanged.sum() - changed.sum() - erased.sum();
    return new Differences(className, unchanged.sum(), changed.sum(), gone, deleted.sum());
  }

  static String table(List<Differences> all) {
    var rows = new ArrayList<List<?>>();
    rows.add(List.of("CLASS", "UNCHANGED", "CHANGED", "BROUGHT BACK", "DELETED"));
    for (Differences each : all) {
      rows.add(
          List.of(each.className, each.unchanged, each.changed, each.broughtBack, each.deleted));
    }
    return Output.table(rows);
  }

  private static long sum(Wrapped body) {
    return sum(body.savedWithLetters().body().toByteArray());
  }

  static long sum(String id) {
    return sum(id.getBytes(StandardCharsets.UTF_8));
  }

  private static long sum(byte[] bytes) {
    return UUID.nameUUIDFromBytes(bytes).getLeastSignificantBits();
  }
}
