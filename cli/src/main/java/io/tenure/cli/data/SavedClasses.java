package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassRoutes;
import io.tenure.placement.Rule;
import io.tenure.placement.RuleSyntaxException;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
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
      differing.replaceAll(this::withKeepableRules);
      var apply = new ClassRoutes.Apply(differing, force, live.version(), "for a restore", dryRun);
      try {
        Pending.await(progress, () -> named.post("/v1/classes", apply, Map.class));
      } catch (CommandFailure refusal) {
        String why = String.valueOf(refusal.getMessage());
        if (refusal.code() == ErrorCode.INVALID) {
          throw CommandFailure.of(
              ErrorCode.INVALID,
              why
                  + "\nDefine the class yourself with `tenure class apply`, and restore without --rules");
        }
        throw why.contains("--force")
            ? CommandFailure.refused(why.replace("--force", "--force-rules"))
            : refusal;
      }
      progress.accept(
          "The saved classes %s %s applied"
              .formatted(differing.keySet(), dryRun ? "would be" : "are"));
    }
  }

  /** An earlier release may have saved a rule that is no longer accepted. */
  private ClassEntry withKeepableRules(String name, ClassEntry saved) {
    ClassSpec spec = saved.named(name);
    var rules = new ArrayList<String>();
    for (String text : spec.rules()) {
      rules.add(keepable(text, spec.replicas()));
      if (!rules.getLast().equals(text)) {
        progress.accept(
            "Class %s has the rule '%s', which no host can keep. '%s' takes its place"
                .formatted(name, text, rules.getLast()));
      }
    }
    return new ClassEntry(
        saved.replicas(), saved.survive(), rules, saved.standbys(), saved.history());
  }

  private static String keepable(String text, int replicas) {
    try {
      Rule rule = Rule.parse(text);
      return rule.countsDisks(replicas) ? rule.keepableText(replicas) : text;
    } catch (RuleSyntaxException bad) {
      return text; // The host says what is wrong with it.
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
        saved.replicas(),
        saved.survive(),
        saved.rules(),
        kept.isEmpty() ? null : kept,
        saved.history());
  }
}
