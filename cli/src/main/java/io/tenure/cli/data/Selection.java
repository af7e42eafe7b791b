package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.file.StrictFile;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ObjectRef;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a restore is of: some whole classes and some single objects, or if neither, everything.
 *
 * @param ids by class
 */
record Selection(SortedSet<String> classes, SortedMap<String, SortedSet<String>> ids) {
  /** Refuses a class that the backup does not have, as restoring it would only empty it. */
  static Selection of(@Nullable List<String> classes, @Nullable Path idsFile, Set<String> saved) {
    var selection = new Selection(new TreeSet<>(), new TreeMap<>());
    if (classes != null) {
      if (classes.isEmpty()) {
        throw CommandFailure.badInput("--class names no class");
      }
      classes.forEach(each -> requireSaved(each, saved, "--class"));
      selection.classes.addAll(classes);
    }
    if (idsFile != null) {
      selection.readIds(idsFile, saved);
    }
    return selection;
  }

  boolean isAll() {
    return classes.isEmpty() && ids.isEmpty();
  }

  boolean hasWhole(String className) {
    return isAll() || classes.contains(className);
  }

  boolean touches(String className) {
    return hasWhole(className) || ids.containsKey(className);
  }

  boolean has(String className, String id) {
    return hasWhole(className) || idsOf(className).contains(id);
  }

  List<ObjectRef> among(Stream<ObjectRef> objects) {
    return objects.filter(each -> has(each.getClassName(), each.getId())).toList();
  }

  /** Those of a class that may have a selected object. */
  List<ClassSize> partsOf(BackupFolder.Manifest manifest, String className) {
    return manifest.parts().stream()
        .filter(part -> part.className().equals(className))
        .filter(part -> part.objects() > 0 && touches(className))
        .toList();
  }

  Set<String> idsOf(String className) {
    Set<String> listed = ids.get(className);
    return listed == null ? Set.of() : listed;
  }

  /** Tells one selection from another, in a restore's name. */
  String suffix() {
    return isAll()
        ? ""
        : "-part-" + UUID.nameUUIDFromBytes(toString().getBytes(StandardCharsets.UTF_8));
  }

  private void readIds(Path file, Set<String> saved) {
    List<String> lines = StrictFile.text(file).lines().toList();
    for (int number = 1; number <= lines.size(); number++) {
      if (!lines.get(number - 1).isBlank()) {
        add(lines.get(number - 1), saved, file + ":" + number);
      }
    }
    if (ids.isEmpty()) {
      throw CommandFailure.badInput(file + " names no object");
    }
  }

  private void add(String line, Set<String> saved, String where) {
    String[] parts = line.split("/", 2);
    if (parts.length < 2) {
      throw CommandFailure.badInput(where + ": expected CLASS/ID, such as inventory/ann");
    }
    requireSaved(parts[0], saved, where);
    try {
      Refusals.checkId(parts[1]);
    } catch (Refusal bad) {
      throw CommandFailure.badInput(where + ": " + bad.reason());
    }
    ids.computeIfAbsent(parts[0], _ -> new TreeSet<>()).add(parts[1]);
  }

  private static void requireSaved(String className, Set<String> saved, String where) {
    if (!saved.contains(className)) {
      throw CommandFailure.badInput(
          "%s: the backup has no class '%s', only %s".formatted(where, className, saved));
    }
  }
}
