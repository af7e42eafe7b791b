package io.tenure.host.api.config;

import io.tenure.core.layout.ClassEffect;
import io.tenure.core.layout.Layout;
import io.tenure.core.layout.SaveReview;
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

  private ClassReviewer(
      Configuration present, Configuration planned, Map<String, ClassEntry> given) {
    present.getClassesList().forEach(type -> before.put(type.getName(), type));
    changed =
        planned.getClassesList().stream().filter(type -> !before.containsValue(type)).toList();
    changed.forEach(this::compare);
    given.forEach(this::checkHistoryIsNamed);
  }

  static Async<Findings> review(
      Layout layout, Configuration present, Configuration planned, Map<String, ClassEntry> given) {
    var reviewer = new ClassReviewer(present, planned, given);
    return layout
        .checkRules(reviewer.changed)
        .then(
            remarks ->
                layout
                    .reviewSaves(present, planned)
                    .map(saves -> reviewer.findings(saves, remarks)));
  }

  private Findings findings(SaveReview saves, List<String> remarks) {
    harms.addAll(saves.harms());
    return new Findings(saves.placement(), new ClassReview(changes, harms, remarks));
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
    differ(name, "history", old.getHistory(), type.getHistory());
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

  /** The commands of 0.3.1 drop that key from the classes that they list and restore. */
  private void checkHistoryIsNamed(String name, ClassEntry entry) {
    ObjectClass old = before.get(name);
    if (old != null && old.getHistory() && entry.history() == null) {
      harms.add(
          "class %s would lose its history, as the change has no `history` key".formatted(name));
    }
  }

  private void differ(String name, String key, Object was, Object next) {
    if (!was.equals(next)) {
      changes.add("%s: %s %s -> %s".formatted(name, key, was, next));
    }
  }
}
