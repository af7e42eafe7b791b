package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.core.backup.Marks;
import io.tenure.protocol.Ids;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Looks in another group's backup for names that this group has erased. That group has no mark of
 * the erasure, so nothing tells the erased object from one that it made itself.
 */
record Namesakes(
    BackupFolder folder, BackupFolder.Manifest manifest, Selection selection, GroupMarks group) {
  /** Those that were erased before the backup was taken, and since. */
  record Found(SortedSet<String> before, SortedSet<String> since) {}

  Found find(Set<String> liveClasses) {
    var found = new Found(new TreeSet<>(), new TreeSet<>());
    for (String className : liveClasses) {
      List<ClassSize> parts = selection.partsOf(manifest, className);
      if (!parts.isEmpty()) {
        find(className, parts, found);
      }
    }
    return found;
  }

  private void find(String className, List<ClassSize> parts, Found found) {
    Map<String, Long> marks = marks(className, parts);
    if (marks.isEmpty()) {
      return;
    }
    long savedMs = Instant.parse(manifest.taken()).toEpochMilli();
    folder.read(
        parts,
        selection,
        line -> {
          long erasedMs = marks.getOrDefault(line.id(), 0L);
          if (Marks.keepsOut(erasedMs, line.id(), Erased.markIn(line.envelope()), 0)) {
            (erasedMs <= savedMs ? found.before : found.since).add(className + "/" + line.id());
          }
        });
  }

  private Map<String, Long> marks(String className, List<ClassSize> parts) {
    try {
      Map<String, Long> marks = group.inAllRecords(className);
      group
          .inDirectory(className, folder.ids(parts, selection))
          .forEach((id, mark) -> marks.merge(id, mark, Math::max));
      marks.keySet().removeIf(Ids::isMintedAnywhere);
      return marks;
    } catch (CommandFailure unread) {
      throw unread.reworded(
          "cannot read which names of class %s are erased: %s"
              .formatted(className, unread.getMessage()));
    }
  }
}
