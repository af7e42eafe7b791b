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
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Looks in another group's backup for names that this group had erased before it was taken. That
 * group has no mark of the erasure, so nothing tells the erased object from one that it made anew.
 */
record Namesakes(
    HostClient host, BackupFolder folder, BackupFolder.Manifest manifest, Selection selection) {
  SortedSet<String> find(List<ClassSize> parts, Set<String> liveClasses) {
    var found = new TreeSet<String>();
    parts.stream()
        .filter(part -> liveClasses.contains(part.className()))
        .collect(Collectors.groupingBy(ClassSize::className))
        .forEach((className, ofClass) -> find(className, ofClass, found::add));
    return found;
  }

  private void find(String className, List<ClassSize> parts, Consumer<String> each) {
    Map<String, Long> marks = marksBeforeBackup(className);
    if (marks.isEmpty()) {
      return;
    }
    for (ClassSize part : parts) {
      folder.read(
          part,
          line -> {
            if (selection.has(className, line.id())
                && marks.getOrDefault(line.id(), 0L) > Erased.markIn(line.envelope())) {
              each.accept(className + "/" + line.id());
            }
          });
    }
  }

  private Map<String, Long> marksBeforeBackup(String className) {
    long savedMs = Instant.parse(manifest.taken()).toEpochMilli();
    var marks = new ConcurrentHashMap<String, Long>();
    Consumer<ObjectInfo> note =
        object -> {
          String envelope = object.envelope();
          long mark = envelope == null ? 0 : Erased.markIn(Base64.getDecoder().decode(envelope));
          if (mark > 0 && mark <= savedMs && !Ids.isMintedAnywhere(object.id())) {
            marks.put(object.id(), mark);
          }
        };
    try {
      new Census(host, className, true, note).withTombstones(note).run(_ -> {});
    } catch (CommandFailure unread) {
      throw unread.reworded(
          "cannot read which names of class %s this group has erased: %s"
              .formatted(className, unread.getMessage()));
    }
    return marks;
  }
}
