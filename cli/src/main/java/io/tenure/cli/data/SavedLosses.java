package io.tenure.cli.data;

import io.tenure.core.backup.LostIds;
import io.tenure.core.backup.Restores;
import io.tenure.core.record.Refusals;
import io.tenure.host.api.BackupRoutes.Absent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a backup says was lost, of the objects that a restore is of. */
final class SavedLosses {
  private final BackupFolder folder;
  private final BackupFolder.@Nullable Losses saved;
  private final Selection selection;

  /** Listed ids that only the backup's {@link LostIds} tell of. */
  private final List<Absent> implied = new ArrayList<>();

  private boolean named;

  /** False if every line is only there for the posts that its id took. */
  private boolean namesLosses;

  /**
   * Checks the file.
   *
   * @param unsaved the listed ids, as CLASS/ID, that are not among the backup's objects
   */
  SavedLosses(
      BackupFolder folder,
      BackupFolder.@Nullable Losses saved,
      Selection selection,
      Set<String> unsaved) {
    this.folder = folder;
    this.saved = saved;
    this.selection = selection;
    var unnamed = new TreeSet<>(unsaved);
    forEach(
        absent -> {
          Refusals.checkId(absent.id());
          named = true;
          namesLosses |= absent.lost() || absent.postsAfterMs() == null;
          unnamed.remove(absent.className() + "/" + absent.id());
        });
    for (String name : unnamed) {
      String[] parts = name.split("/", 2);
      if (ids().anyMatch(lost -> lost.className().equals(parts[0]) && lost.covers(parts[1]))) {
        implied.add(new Absent(parts[0], parts[1], true, null));
      }
    }
  }

  boolean any() {
    return named || anyLost();
  }

  boolean anyLost() {
    return namesLosses || !implied.isEmpty() || !ofWholeClasses().isEmpty();
  }

  /** Null if the backup does not say. */
  Restores.@Nullable Losses toRestore(boolean homesAreKnown) {
    List<String> inPart =
        selection.ids().keySet().stream().filter(each -> !selection.hasWhole(each)).toList();
    return saved == null
        ? null
        : new Restores.Losses(anyLost() && !homesAreKnown, ofWholeClasses(), inPart);
  }

  private List<LostIds> ofWholeClasses() {
    return ids().filter(lost -> selection.hasWhole(lost.className())).toList();
  }

  void forEach(Consumer<Absent> each) {
    if (saved != null) {
      folder.readAbsent(
          saved,
          absent -> {
            if (selection.has(absent.className(), absent.id())) {
              each.accept(absent);
            }
          });
    }
    implied.forEach(each);
  }

  private Stream<LostIds> ids() {
    return saved == null ? Stream.of() : saved.ids().stream();
  }
}
