package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.layout.ClassEffect;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.api.config.ClassEntry;
import io.tenure.host.api.config.ClassReview;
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
  private static final String COMMENT = "for a restore";
  private static final String DEFINE_IT =
      "Define the class yourself with `tenure class apply`, and restore without --rules";

  private final HostClient named;
  private final Consumer<String> progress;
  private final Selection selection;
  private final ClassRoutes.Listing live;
  private final List<String> withOtherRules;
  private final List<String> toClose = new ArrayList<>();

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
    this.selection = selection;
    live = named.get("/v1/classes", ClassRoutes.Listing.class);
    saved.forEach(
        (name, entry) -> {
          if (selection.touches(name)) {
            differing.put(name, withStandbysAmong(clusters, name, entry));
          }
        });
    differing.entrySet().removeAll(live.classes().entrySet());
    withOtherRules = differing.keySet().stream().filter(live()::contains).toList();
  }

  Set<String> live() {
    return live.classes().keySet();
  }

  List<String> withOtherRules() {
    return withOtherRules;
  }

  List<String> missing() {
    return differing.keySet().stream().filter(each -> !live().contains(each)).toList();
  }

  List<String> toClose() {
    return toClose;
  }

  /**
   * A new group may have been given the backup's classes from a file, which cannot close one. In
   * the backup's own group, an operator has reopened any that is open.
   *
   * @param closed those that were closed at the backup
   */
  void noteClosed(List<String> closed, boolean ofAnotherGroup) {
    List<String> closedNow = Objects.requireNonNullElse(live.closed(), List.of());
    for (String name : closed) {
      if (missing().contains(name)
          || (ofAnotherGroup
              && selection.hasWhole(name)
              && live().contains(name)
              && !closedNow.contains(name))) {
        toClose.add(name);
      } else if (selection.touches(name) && live().contains(name) && !closedNow.contains(name)) {
        progress.accept("Class %s was closed at the backup, and stays open".formatted(name));
      }
    }
  }

  /** Leaves the classes that the group has as they are. */
  void keepPresentRules() {
    differing.keySet().removeAll(live());
  }

  /**
   * Refuses as {@link #apply} would, or if a class could then not be saved where it is needed.
   *
   * @param homes by class, the clusters that will be given its objects
   */
  void requireFit(boolean force, Map<String, Set<String>> homes) {
    if (differing.isEmpty()) {
      return;
    }
    ClassRoutes.Applied tried = post(force, true, ClassRoutes.Applied.class);
    try {
      ClassReview.requireHarmless(tried.review().changes(), tried.review().harms(), force);
    } catch (Refusal harmful) {
      throw needsForce(harmful.reason());
    }
    for (ClassEffect effect : tried.placement()) {
      if (effect.answered()
          && !effect.feasible()
          && homes.getOrDefault(effect.className(), Set.of()).contains(effect.cluster())) {
        throw CommandFailure.refused(
            "cluster %s cannot save %s objects under their saved rules: %s\nAdd hosts. Or: %s"
                .formatted(
                    effect.cluster(),
                    effect.className(),
                    String.join("; ", effect.reasons()),
                    DEFINE_IT));
      }
    }
  }

  /** Refused if the configuration has changed since the classes were compared. */
  void apply(boolean force) {
    if (!differing.isEmpty()) {
      var _ = post(force, false, Map.class);
      progress.accept("The saved classes %s are applied".formatted(differing.keySet()));
    }
    for (String name : toClose) {
      String path = "/v1/classes/" + HostClient.encode(name) + "/close";
      var close = new ClassRoutes.Close(null, COMMENT, false);
      Pending.await(progress, () -> named.post(path, close, Map.class));
      progress.accept("Class %s is closed, as it was at the backup".formatted(name));
    }
  }

  private <T> T post(boolean force, boolean dryRun, Class<T> answer) {
    differing.replaceAll(this::withKeepableRules);
    var apply = new ClassRoutes.Apply(differing, force, live.version(), COMMENT, dryRun);
    try {
      return Pending.await(progress, () -> named.post("/v1/classes", apply, answer));
    } catch (CommandFailure refusal) {
      String why = String.valueOf(refusal.getMessage());
      if (refusal.code() == ErrorCode.INVALID) {
        throw CommandFailure.of(ErrorCode.INVALID, why + "\n" + DEFINE_IT);
      }
      throw why.contains("--force") ? needsForce(why) : refusal;
    }
  }

  private static CommandFailure needsForce(String why) {
    return CommandFailure.refused(why.replace("--force", "--force-rules"));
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
