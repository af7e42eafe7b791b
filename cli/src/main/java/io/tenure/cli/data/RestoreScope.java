package io.tenure.cli.data;

import io.tenure.cli.HostClient;
import io.tenure.host.api.BackupRoutes.Standing;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ObjectRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides what a restore is of, and finds the harms that lie in that choice or in the backup. */
record RestoreScope(
    HostClient named, BackupFolder folder, BackupFolder.Manifest manifest, Standing standing) {
  private static final String PART_WARNING =
      "Restoring only part of a backup can duplicate or lose the items that its objects have traded with others since";
  private static final String LOSSES_WARNING =
      "This backup is from before release 0.3.1, and does not say what was LOST. An object that was lost then may be restored as deleted. Use a later backup if you have one";

  /** From now on the folder reads as if its transfers had been finished. */
  Selection select(RestoreOptions options, Harms harms) {
    BackupFolder.OfMoment moment = moment();
    Selection selection =
        moment == null || options.classes != null || options.ids != null
            ? Selection.of(options.classes, options.ids, manifest.classes().keySet())
            : allOf(moment, harms);
    if (!selection.isAll()) {
      harms.add(PART_WARNING);
    }
    if (manifest.format() >= BackupFolder.FORMAT_WITH_ENVELOPES) {
      harms.addObjects(
          "These objects would be LOST, as they are in atomic writes whose decisions the backup lacks. Another backup or moment may have them whole",
          selection.among(folder.settle(manifest).inDoubt().stream()));
    }
    if (moment != null) {
      harms.addObjects(
          "These objects would be older than the moment, or missing, as the archive lacks a change that theirs follow. A moment after the next base has them",
          selection.among(objects(moment.outdated())));
      harms.addObjects(
          ErasureReview.LACK_LETTERS,
          selection.among(objects(Objects.requireNonNullElse(moment.unreached(), List.of()))));
    }
    // Every write-off begins an era, so nothing was lost before the first.
    if (manifest.losses() == null && manifest.era() > 0) {
      harms.add(LOSSES_WARNING);
    }
    return selection;
  }

  private static Stream<ObjectRef> objects(List<String> names) {
    return names.stream()
        .map(each -> each.split("/", 2))
        .map(each -> Requests.name(each[0], each[1]));
  }

  private Selection allOf(BackupFolder.OfMoment moment, Harms harms) {
    Map<String, ClassEntry> live = named.get("/v1/classes", ClassRoutes.Listing.class).classes();
    var restored = new TreeSet<>(manifest.classes().keySet());
    List<String> later = madeSince(moment, live.keySet());
    live.forEach(
        (name, entry) -> {
          if (later.contains(name) && entry.named(name).history()) {
            restored.add(name);
          }
        });
    List<String> leftAlone =
        live.keySet().stream().filter(each -> !restored.contains(each)).toList();
    harms.add("The moment has no history of these classes, which are left as they are", leftAlone);
    boolean whole = leftAlone.isEmpty() && !manifest.partial();
    return Selection.of(whole ? null : List.copyOf(restored), null, restored);
  }

  /** Null for a backup. A moment of release 0.4.0 shows by having no place in any feed. */
  private BackupFolder.@Nullable OfMoment moment() {
    boolean isUnmarked =
        manifest.moment() == null
            && (manifest.partial()
                || (manifest.feeds() == null
                    && manifest.classes().entrySet().stream()
                        .anyMatch(each -> each.getValue().named(each.getKey()).history())));
    return isUnmarked
        ? new BackupFolder.OfMoment(Integer.MAX_VALUE, List.of(), null)
        : manifest.moment();
  }

  /** The classes that are known to have been made after the moment. None is ever removed. */
  private List<String> madeSince(BackupFolder.OfMoment moment, Set<String> live) {
    if (!manifest.partial()) {
      return live.stream().filter(each -> !manifest.classes().containsKey(each)).toList();
    }
    List<String> inOrder = standing.classes();
    return inOrder == null || ErasureOptions.isElsewhere(manifest, standing.origin())
        ? List.of()
        : inOrder.stream().skip(moment.classCount()).toList();
  }
}
