package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.protocol.Ids;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Looks in another group's backup for names that this group has erased. That group has no mark of
 * the erasure, so nothing tells the erased object from one that it made itself.
 */
record Namesakes(
    HostClient host,
    BackupFolder folder,
    BackupFolder.Manifest manifest,
    Selection selection,
    LostMarks lostMarks) {
  /** Those that were erased before the backup was taken, and since. */
  record Found(SortedSet<String> before, SortedSet<String> since) {}

  Found find(List<ClassSize> parts, Set<String> liveClasses) {
    var found = new Found(new TreeSet<>(), new TreeSet<>());
    parts.stream()
        .filter(part -> liveClasses.contains(part.className()))
        .collect(Collectors.groupingBy(ClassSize::className))
        .forEach((className, ofClass) -> find(className, ofClass, found));
    return found;
  }

  private void find(String className, List<ClassSize> parts, Found found) {
    Map<String, Long> marks = marks(className, parts);
    if (marks.isEmpty()) {
      return;
    }
    long savedMs = Instant.parse(manifest.taken()).toEpochMilli();
    for (ClassSize part : parts) {
      folder.read(
          part,
          line -> {
            long erasedMs = marks.getOrDefault(line.id(), 0L);
            if (selection.has(className, line.id()) && erasedMs > Erased.markIn(line.envelope())) {
              (erasedMs <= savedMs ? found.before : found.since).add(className + "/" + line.id());
            }
          });
    }
  }

  private Map<String, Long> marks(String className, List<ClassSize> parts) {
    var marks = new ConcurrentHashMap<String, Long>();
    BiConsumer<String, Long> raise =
        (id, mark) -> {
          if (mark > 0 && !Ids.isMintedAnywhere(id)) {
            marks.merge(id, mark, Math::max);
          }
        };
    Consumer<ObjectInfo> note =
        object -> {
          String envelope = object.envelope();
          long mark = envelope == null ? 0 : Erased.markIn(Base64.getDecoder().decode(envelope));
          raise.accept(object.id(), mark);
        };
    try {
      new Census(host, className, true, note).withTombstones(note).forErasures().run(_ -> {});
      lostMarks.of(className, parts).forEach(raise);
    } catch (CommandFailure unread) {
      throw unread.reworded(
          "cannot read which names of class %s are erased: %s"
              .formatted(className, unread.getMessage()));
    }
    return marks;
  }
}
