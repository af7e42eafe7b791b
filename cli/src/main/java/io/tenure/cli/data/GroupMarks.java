package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.host.api.BackupRoutes;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Reads a group's marks of erasure, by id, as its hosts would in a restore. They go by the records,
 * and where a tombstone may have been lost, by the directory too.
 *
 * @param sinceEra the directory's marks from earlier eras do not count
 */
record GroupMarks(HostClient host, BackupRoutes.Standing standing, int sinceEra) {
  private static final int BATCH_IDS = 32;
  private static final int CALLS_AT_ONCE = 16;

  /** Hands out ids, which may be too many to hold. */
  interface Ids {
    void forEach(Consumer<String> each);
  }

  /** For a few ids. A group that is being rewritten looks none up, but lists its marks. */
  Map<String, Long> of(String className, Set<String> ids) {
    Map<String, Long> marks =
        standing.isRewriting() ? inAllRecords(className) : inRecords(className, ids);
    marks.keySet().retainAll(ids);
    inDirectory(className, ids::forEach).forEach((id, mark) -> marks.merge(id, mark, Math::max));
    return marks;
  }

  Map<String, Long> inRecords(String className, Collection<String> ids) {
    var marks = new ConcurrentHashMap<String, Long>();
    var workers = new Workers(CALLS_AT_ONCE);
    for (String id : ids) {
      workers.run(
          () -> Census.find(host, className, id, true).ifPresent(each -> note(each, marks)));
    }
    workers.finish();
    return marks;
  }

  Map<String, Long> inAllRecords(String className) {
    var marks = new ConcurrentHashMap<String, Long>();
    Consumer<ObjectInfo> note = object -> note(object, marks);
    new Census(host, className, true, note).withTombstones(note).forErasures().run(_ -> {});
    return marks;
  }

  private static void note(ObjectInfo object, Map<String, Long> marks) {
    String envelope = object.envelope();
    long mark = envelope == null ? 0 : Erased.markIn(Base64.getDecoder().decode(envelope));
    if (mark > 0) {
      marks.merge(object.id(), mark, Math::max);
    }
  }

  /** Empty for a class that has had no loss. */
  Map<String, Long> inDirectory(String className, Ids ids) {
    if (!Objects.requireNonNull(standing.withLostMarks()).contains(className)) {
      return Map.of();
    }
    var marks = new ConcurrentHashMap<String, Long>();
    var workers = new Workers(CALLS_AT_ONCE);
    var batch = new ArrayList<String>();
    Runnable send =
        () -> {
          var body = new BackupRoutes.SavedIds(className, List.copyOf(batch), sinceEra);
          batch.clear();
          workers.run(() -> marks.putAll(Backoff.retrying(() -> ask(body))));
        };
    ids.forEach(
        id -> {
          batch.add(id);
          if (batch.size() == BATCH_IDS) {
            send.run();
          }
        });
    send.run();
    workers.finish();
    return marks;
  }

  private Map<String, Long> ask(BackupRoutes.SavedIds body) {
    return host.post("/v1/restore/marks", body, BackupRoutes.Marks.class).erasedMs();
  }
}
