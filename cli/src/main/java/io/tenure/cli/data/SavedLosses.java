package io.tenure.cli.data;

import io.tenure.core.backup.LostIds;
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

  private boolean any;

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
          any = true;
          unnamed.remove(absent.className() + "/" + absent.id());
        });
    for (String name : unnamed) {
      String[] parts = name.split("/", 2);
      if (ids().anyMatch(lost -> lost.className().equals(parts[0]) && lost.covers(parts[1]))) {
        implied.add(new Absent(parts[0], parts[1], true));
      }
    }
  }

  /** Those of the classes that are restored whole. Null if there is no loss to restore. */
  @Nullable List<LostIds> lostIds() {
    List<LostIds> whole = ids().filter(lost -> selection.hasWhole(lost.className())).toList();
    return any || !implied.isEmpty() || !whole.isEmpty() ? whole : null;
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
