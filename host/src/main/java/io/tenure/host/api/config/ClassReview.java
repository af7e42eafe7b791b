package io.tenure.host.api.config;

import static java.util.Objects.requireNonNullElse;

import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A change of classes in words, for the operator to check against what was meant.
 *
 * @param changes old against new, one line for each difference
 * @param harms what makes the change need {@code force}
 * @param remarks values in the rules that no host has
 * @param irreversible what no later change can undo
 */
public record ClassReview(
    List<String> changes, List<String> harms, List<String> remarks, List<String> irreversible) {
  /** An older host's answer lacks the last list. */
  public ClassReview {
    irreversible = requireNonNullElse(irreversible, List.of());
  }

  /** All that can be told without asking the clusters. */
  public static ClassReview of(Map<String, ClassEntry> present, Map<String, ClassEntry> given) {
    var review =
        new ClassReview(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    new TreeMap<>(given)
        .forEach(
            (name, entry) -> {
              ClassEntry old = present.get(name);
              if (old == null) {
                review.noteNew(name, entry);
              } else {
                review.compare(name, old, entry);
              }
            });
    return review;
  }

  /** The same, with what the clusters have found. */
  public ClassReview with(List<String> moreHarms, List<String> foundRemarks) {
    List<String> all = Stream.concat(harms.stream(), moreHarms.stream()).distinct().toList();
    return new ClassReview(changes, all, foundRemarks, irreversible);
  }

  /** Refuses a harmful change unless it is forced. */
  public static void requireHarmless(List<String> changes, List<String> harms, boolean forced) {
    if (!harms.isEmpty() && !forced) {
      throw new Refusal(
          ErrorCode.CONFLICT,
          "nothing was changed, since %s\nThe change is:\n  %s\nIf that is meant, give --force, or over HTTP \"force\": true"
              .formatted(String.join(", and ", harms), String.join("\n  ", changes)));
    }
  }

  private void noteNew(String name, ClassEntry entry) {
    ClassSpec spec = entry.named(name);
    changes.add(
        "%s: new, with replicas %d, survive %s and rules %s"
            .formatted(name, spec.replicas(), entry.survive(), spec.rules()));
    irreversible.add("class %s can never be removed".formatted(name));
    if (spec.survivesCluster()) {
      noteProtected(name);
    }
  }

  private void compare(String name, ClassEntry old, ClassEntry entry) {
    ClassSpec was = old.named(name);
    ClassSpec next = entry.named(name);
    differ(name, "replicas", was.replicas(), next.replicas());
    differ(name, "survive", old.survive(), entry.survive());
    differ(name, "history", was.history(), next.history());
    differ(name, "rules", was.rules(), next.rules());
    differ(name, "standbys", standbys(was), standbys(next));
    if (next.replicas() < was.replicas()) {
      harms.add(
          "class %s would go from %d replicas to %d"
              .formatted(name, was.replicas(), next.replicas()));
    }
    if (next.survivesCluster() && !was.survivesCluster()) {
      noteProtected(name);
    }
    if (was.history() && !next.history()) {
      irreversible.add("the history of class %s will lack all saves from now on".formatted(name));
    }
    if (was.history() && entry.history() == null) {
      harms.add(
          "class %s would lose its history, as the change has no `history` key".formatted(name));
    }
  }

  private void noteProtected(String name) {
    irreversible.add(
        "class %s can never go back to 'survive: rack', so its writes will always wait for another cluster"
            .formatted(name));
  }

  private static Object standbys(ClassSpec spec) {
    return spec.standbys().isEmpty() ? "the nearest" : new TreeMap<>(spec.standbys());
  }

  private void differ(String name, String key, Object was, Object next) {
    if (!was.equals(next)) {
      changes.add("%s: %s %s -> %s".formatted(name, key, was, next));
    }
  }
}
