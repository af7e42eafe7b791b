package io.tenure.core.config.change;

import io.tenure.core.port.Release;
import io.tenure.core.wire.ObjectClass;
import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A host before 0.4.0 goes on sending states to a member that a new rule excludes. */
public final class Exclusions {
  private Exclusions() {}

  /**
   * Why the change of a class must wait until those hosts are upgraded; null if it need not.
   *
   * @param older the clusters that may have such hosts, in words
   */
  public static @Nullable String objection(ObjectClass old, ObjectClass type, String older) {
    var added = new ArrayList<>(excludingRules(type));
    added.removeAll(excludingRules(old));
    return added.isEmpty()
        ? null
        : ("class %s: %s may have hosts of a release before %s, which would go on sending states to"
                + " a host that '%s' excludes; finish the upgrade first, or begin the rule with"
                + " 'prefer' until then")
            .formatted(type.getName(), older, Release.V0_4, added.getFirst());
  }

  private static List<String> excludingRules(ObjectClass type) {
    return Policy.parse(type.getReplicas(), type.getRulesList()).rules().stream()
        .filter(rule -> rule.strictAndFixed() && rule.mayExclude(type.getReplicas()))
        .map(Rule::toString)
        .toList();
  }
}
