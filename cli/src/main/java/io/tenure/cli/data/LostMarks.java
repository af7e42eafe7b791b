package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.host.api.BackupRoutes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads the directory's marks of erasure, by which hosts go where a tombstone may have been lost.
 *
 * @param classes those for which they do
 * @param sinceEra marks from earlier eras do not count
 */
record LostMarks(
    HostClient host, BackupFolder folder, Selection selection, List<String> classes, int sinceEra) {
  private static final int BATCH_IDS = 32;
  private static final int CALLS_AT_ONCE = 16;

  /** By id, for the backup's selected objects of a class. */
  Map<String, Long> of(String className, List<ClassSize> parts) {
    if (!classes.contains(className)) {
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
    for (ClassSize part : parts) {
      if (part.className().equals(className)) {
        folder.read(
            part,
            line -> {
              if (selection.has(className, line.id())) {
                batch.add(line.id());
              }
              if (batch.size() == BATCH_IDS) {
                send.run();
              }
            });
      }
    }
    send.run();
    workers.finish();
    return marks;
  }

  private Map<String, Long> ask(BackupRoutes.SavedIds body) {
    return host.post("/v1/restore/marks", body, BackupRoutes.Marks.class).erasedMs();
  }
}
