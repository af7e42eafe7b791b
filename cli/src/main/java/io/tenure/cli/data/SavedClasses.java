package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The classes of a backup, as a restore gives them to a group. */
final class SavedClasses {
  private final HostClient named;
  private final Consumer<String> progress;
  private final ClassRoutes.Listing live;

  /** Those that the group lacks, or has with other rules. */
  private final Map<String, ClassEntry> differing = new TreeMap<>();

  /**
   * Compares them with the group's.
   *
   * @param clusters all that the group has ever had
   */
  SavedClasses(
      HostClient named,
      Map<String, ClassEntry> saved,
      Selection selection,
      Set<String> clusters,
      Consumer<String> progress) {
    this.named = named;
    this.progress = progress;
    live = named.get("/v1/classes", ClassRoutes.Listing.class);
    saved.forEach(
        (name, entry) -> {
          if (selection.touches(name)) {
            differing.put(name, withStandbysAmong(clusters, name, entry));
          }
        });
    differing.entrySet().removeAll(live.classes().entrySet());
  }

  Set<String> live() {
    return live.classes().keySet();
  }

  List<String> withOtherRules() {
    return differing.keySet().stream().filter(live()::contains).toList();
  }

  /** Leaves the classes that the group has as they are. */
  void keepPresentRules() {
    differing.keySet().removeAll(live());
  }

  /** Refused if the configuration has changed since the classes were compared. */
  void apply(boolean force, boolean dryRun) {
    if (!differing.isEmpty()) {
      var apply = new ClassRoutes.Apply(differing, force, live.version(), "for a restore", dryRun);
      try {
        Pending.await(progress, () -> named.post("/v1/classes", apply, Map.class));
      } catch (CommandFailure refusal) {
        String why = String.valueOf(refusal.getMessage());
        throw why.contains("--force")
            ? CommandFailure.refused(why.replace("--force", "--force-rules"))
            : refusal;
      }
      progress.accept(
          "The saved classes %s %s applied"
              .formatted(differing.keySet(), dryRun ? "would be" : "are"));
    }
  }

  private ClassEntry withStandbysAmong(Set<String> clusters, String name, ClassEntry saved) {
    Map<String, List<String>> chosen = Objects.requireNonNullElse(saved.standbys(), Map.of());
    var kept = new LinkedHashMap<>(chosen);
    kept.entrySet()
        .removeIf(
            each -> !clusters.contains(each.getKey()) || !clusters.containsAll(each.getValue()));
    if (kept.equals(chosen)) {
      return saved;
    }
    progress.accept(
        "Class %s names standbys for %s with clusters that this group has never had. The nearest stand in for them"
            .formatted(
                name, chosen.keySet().stream().filter(each -> !kept.containsKey(each)).toList()));
    return new ClassEntry(
        saved.replicas(), saved.survive(), saved.rules(), kept.isEmpty() ? null : kept);
  }
}
