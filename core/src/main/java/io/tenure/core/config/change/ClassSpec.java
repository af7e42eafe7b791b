package io.tenure.core.config.change;

import io.tenure.placement.Policy;
import io.tenure.placement.Rule;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * A class as an operator describes it.
 *
 * @param standbys for a cluster, the standbys to use in place of the nearest
 */
public record ClassSpec(
    String name,
    int replicas,
    boolean survivesCluster,
    List<String> rules,
    Map<String, List<String>> standbys,
    boolean history) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  public ClassSpec(String name, int replicas, boolean survivesCluster, List<String> rules) {
    this(name, replicas, survivesCluster, rules, Map.of());
  }

  public ClassSpec(
      String name,
      int replicas,
      boolean survivesCluster,
      List<String> rules,
      Map<String, List<String>> standbys) {
    this(name, replicas, survivesCluster, rules, standbys, false);
  }

  public ClassSpec withHistory() {
    return new ClassSpec(name, replicas, survivesCluster, rules, standbys, true);
  }

  /**
   * Checks all that can be told from the class alone.
   *
   * @throws IllegalArgumentException with a message fit for the operator
   */
  public void check() {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a class's name is 1 to 63 letters, digits, '_', '.' or '-', starting with a letter or"
              + " digit");
    }
    for (Rule rule : new Policy(replicas, rules.stream().map(Rule::parse).toList()).rules()) {
      if (rule.strict() && rule.needsMoreThan(replicas)) {
        throw new IllegalArgumentException(
            "'%s' can never be met with %d replicas".formatted(rule, replicas));
      }
      if (rule.countsDisks(replicas)) {
        throw new IllegalArgumentException(
            "'%s' cannot be kept, as a host knows only its own disk; bound the freedisk of every replica, or begin the rule with 'prefer'"
                .formatted(rule));
      }
    }
    if (!survivesCluster && !standbys.isEmpty()) {
      throw new IllegalArgumentException("only a class with 'survive: cluster' has standbys");
    }
    for (Map.Entry<String, List<String>> choice : new TreeMap<>(standbys).entrySet()) {
      String holder = choice.getKey();
      List<String> named = choice.getValue();
      if (named.contains(holder)
          || named.size() > Chains.STANDBYS
          || named.stream().distinct().count() < named.size()) {
        throw new IllegalArgumentException(
            "the standbys of %s must be one or two other clusters".formatted(holder));
      }
    }
  }
}
