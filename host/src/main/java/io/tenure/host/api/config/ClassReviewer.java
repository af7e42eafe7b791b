package io.tenure.host.api.config;

import io.tenure.core.layout.ClassEffect;
import io.tenure.core.layout.Layout;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.ObjectClass;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the classes of a planned configuration with those in force, in every cluster. */
final class ClassReviewer {
  record Findings(List<ClassEffect> placement, ClassReview review) {}

  private final Map<String, ObjectClass> before = new LinkedHashMap<>();
  private final List<ObjectClass> changed;
  private final List<String> changes = new ArrayList<>();
  private final List<String> harms = new ArrayList<>();

  private ClassReviewer(Configuration present, Configuration planned) {
    present.getClassesList().forEach(type -> before.put(type.getName(), type));
    changed =
        planned.getClassesList().stream().filter(type -> !before.containsValue(type)).toList();
    changed.forEach(this::compare);
  }

  static Async<Findings> review(Layout layout, Configuration present, Configuration planned) {
    return new ClassReviewer(present, planned).askClusters(layout);
  }

  private Async<Findings> askClusters(Layout layout) {
    return layout
        .checkRules(changed)
        .then(
            remarks ->
                layout
                    .preview(changed)
                    .then(
                        after ->
                            asTheyAre(layout, after)
                                .map(
                                    now -> {
                                      after.forEach(effect -> compareSaves(now, effect));
                                      return new Findings(
                                          after, new ClassReview(changes, harms, remarks));
                                    })));
  }

  /** Where saves would be refused, finds out whether they are already: a mend needs no force. */
  private Async<List<ClassEffect>> asTheyAre(Layout layout, List<ClassEffect> after) {
    List<ObjectClass> troubled =
        before.values().stream()
            .filter(
                type ->
                    after.stream()
                        .anyMatch(e -> refusesSaves(e) && e.className().equals(type.getName())))
            .toList();
    return troubled.isEmpty() ? Async.of(List.of()) : layout.preview(troubled);
  }

  private void compareSaves(List<ClassEffect> now, ClassEffect after) {
    for (ClassEffect was : now) {
      if (was.cluster().equals(after.cluster())
          && was.className().equals(after.className())
          && refusesSaves(after)
          && (!refusesSaves(was) || after.unmetShards() > was.unmetShards())) {
        harms.add(
            "class %s would stop saving in %s (%s)"
                .formatted(after.className(), after.cluster(), String.join("; ", after.reasons())));
      }
    }
  }

  private static boolean refusesSaves(ClassEffect effect) {
    return effect.answered() && !effect.feasible();
  }

  private void compare(ObjectClass type) {
    String name = type.getName();
    ClassEntry next = ClassEntry.of(type);
    ObjectClass old = before.get(name);
    if (old == null) {
      changes.add(
          "%s: new, with replicas %d, survive %s and rules %s"
              .formatted(name, type.getReplicas(), next.survive(), type.getRulesList()));
      return;
    }
    ClassEntry was = ClassEntry.of(old);
    differ(name, "replicas", old.getReplicas(), type.getReplicas());
    differ(name, "survive", was.survive(), next.survive());
    differ(name, "rules", old.getRulesList(), type.getRulesList());
    differ(
        name,
        "standbys",
        Objects.requireNonNullElse(was.standbys(), "the nearest"),
        Objects.requireNonNullElse(next.standbys(), "the nearest"));
    if (type.getReplicas() < old.getReplicas()) {
      harms.add(
          "class %s would go from %d replicas to %d"
              .formatted(name, old.getReplicas(), type.getReplicas()));
    }
  }

  private void differ(String name, String key, Object was, Object next) {
    if (!was.equals(next)) {
      changes.add("%s: %s %s -> %s".formatted(name, key, was, next));
    }
  }
}
