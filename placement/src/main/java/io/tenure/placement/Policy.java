package io.tenure.placement;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How many replicas a class has, and the rules for where they go. */
public record Policy(int replicas, List<Rule> rules) {
  /** A complete search is exponential in both at worst, so both are bounded. */
  public static final int MAX_REPLICAS = 9;

  public static final int MAX_RULES = 32;

  public Policy {
    if (replicas < 1 || replicas > MAX_REPLICAS) {
      throw new IllegalArgumentException(
          "replicas must be from 1 to " + MAX_REPLICAS + ", not " + replicas);
    }
    if (rules.size() > MAX_RULES) {
      throw new IllegalArgumentException(
          rules.size() + " rules are too many: a class has at most " + MAX_RULES);
    }
    rules = List.copyOf(rules);
  }

  /**
   * Reads the rules of a class that has been applied. New ones go through {@link Rule#parse}.
   *
   * @throws IllegalArgumentException with a message fit for the operator
   */
  public static Policy parse(int replicas, List<String> rules) {
    return new Policy(replicas, rules.stream().map(Rule::stored).toList());
  }

  /** With each rule that {@link Rule#countsDisks} tightened until hosts can keep it alone. */
  public Policy forEachHost() {
    return new Policy(replicas, rules.stream().map(rule -> rule.forEachHost(replicas)).toList());
  }

  /** The rules whose tag is neither built in nor among those given: most likely a typing slip. */
  public List<Rule> withUnknownTag(Collection<String> known) {
    return rules.stream()
        .filter(
            rule ->
                !Site.BUILT_IN.contains(rule.tag())
                    && known.stream().noneMatch(rule.tag()::equalsIgnoreCase))
        .toList();
  }

  /** The first strict rule by which this host may hold no replica; its shards include that one. */
  public @Nullable Rule excluding(Site site) {
    for (Rule rule : rules) {
      if (rule.strict() && rule.excludes(site, replicas)) {
        return rule;
      }
    }
    return null;
  }

  /** The first strict rule that these replicas break, wherever any that are missing may go. */
  public @Nullable Rule broken(List<Site> layout) {
    for (Rule rule : rules) {
      if (rule.strict() && rule.breaches(layout, replicas) > 0) {
        return rule;
      }
    }
    return null;
  }

  /** The {@code prefer} rules that these replicas bend. */
  public List<Rule> bent(List<Site> layout) {
    return rules.stream()
        .filter(rule -> !rule.strict() && rule.breaches(layout, replicas) > 0)
        .toList();
  }
}
