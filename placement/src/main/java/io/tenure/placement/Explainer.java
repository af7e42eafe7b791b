package io.tenure.placement;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Puts the placer's reasons into words. It asks the rules and the placer, and decides nothing. */
public final class Explainer {
  private static final int EXAMPLES = 3;
  private static final String READINGS = ". Found: ";

  private Explainer() {}

  /**
   * Why these hosts have no layout: strict rules that cannot be met together, none of them spare.
   *
   * @param sites as they would be with the replica, like {@link Placer#open}
   */
  public static String unmet(Policy policy, List<Site> sites) {
    int replicas = policy.replicas();
    if (sites.size() < replicas) {
      return "%s replicas need as many hosts, but only %s are available"
          .formatted(replicas, sites.size());
    }
    List<Site> before = sites.stream().map(site -> site.withShards(site.shards() - 1)).toList();
    List<Rule> guilty = new ArrayList<>(policy.rules().stream().filter(Rule::strict).toList());
    Placer whole = Placer.over(new Policy(replicas, List.copyOf(guilty)), before);
    if (whole.place(List.of()) == null && whole.gaveUp()) {
      return "the strict rules are too tangled for the search to find a layout or rule one out; drop some, or make them 'prefer'";
    }
    for (Rule rule : List.copyOf(guilty)) {
      List<Rule> others = guilty.stream().filter(other -> other != rule).toList();
      Placer without = Placer.over(new Policy(replicas, others), before);
      if (without.place(List.of()) == null && !without.gaveUp()) {
        guilty.remove(rule);
      }
    }
    return "no %s of the %s available hosts meet %s%s%s"
        .formatted(
            replicas,
            sites.size(),
            guilty.stream().map(rule -> "'" + rule + "'").collect(joining(" together with ")),
            READINGS,
            guilty.stream().map(rule -> supply(rule, sites, replicas)).collect(joining("; ")));
  }

  /** Whether two answers of {@link #unmet} differ only in the readings that they quote. */
  public static boolean sameCause(String one, String other) {
    return one.equals(other)
        || (one.contains(READINGS)
            && other.startsWith(one.substring(0, one.indexOf(READINGS) + READINGS.length())));
  }

  /** Why a replica is on a host: what each rule reads there, and which rules it offends. */
  public static String why(Policy policy, List<Site> layout, Site member) {
    List<Site> others = layout.stream().filter(site -> !site.name().equals(member.name())).toList();
    var reasons = new ArrayList<String>();
    for (Rule rule : policy.rules()) {
      boolean offends =
          rule.breaches(layout, policy.replicas()) > rule.breaches(others, policy.replicas());
      String offence = rule.strict() ? "breaks" : "bends";
      reasons.add(
          "%s '%s' (%s)".formatted(offends ? offence : "meets", rule, rule.reading(member)));
    }
    return reasons.isEmpty() ? "no rule applies" : String.join("; ", reasons);
  }

  /**
   * Why a host has no replica: whose place it could take, or which rule stands in the way.
   *
   * @param other as it would be with the replica
   */
  public static String whyNot(Policy policy, List<Site> layout, Site other) {
    Rule excluding = policy.excluding(other);
    if (excluding != null) {
      return "ruled out by '" + excluding + "' (" + excluding.reading(other) + ")";
    }
    if (layout.size() < policy.replicas()) {
      var joined = new ArrayList<>(layout);
      joined.add(other);
      Rule broken = policy.broken(joined);
      return broken == null ? "allowed" : beside(broken, layout, other);
    }
    var allowed = new ArrayList<String>();
    String obstacle = "";
    for (int i = 0; i < layout.size(); i++) {
      var swapped = new ArrayList<>(layout);
      swapped.set(i, other);
      Rule broken = policy.broken(swapped);
      if (broken != null) {
        obstacle = beside(broken, layout, other);
      } else if (bends(policy, swapped) > bends(policy, layout)) {
        Rule bent = policy.bent(swapped).getFirst();
        obstacle = "would bend '" + bent + "' (" + bent.reading(other) + ")";
      } else {
        allowed.add(layout.get(i).name());
      }
    }
    if (allowed.isEmpty()) {
      return obstacle;
    }
    String instead = "allowed in place of " + String.join(" or ", allowed);
    return obstacle.isEmpty() ? instead + ", but not needed" : instead + "; otherwise " + obstacle;
  }

  private static int bends(Policy policy, List<Site> layout) {
    return policy.bent(layout).stream().mapToInt(r -> r.breaches(layout, policy.replicas())).sum();
  }

  private static String beside(Rule rule, List<Site> layout, Site other) {
    String sharing =
        layout.stream()
            .filter(site -> Objects.equals(site.meaning(rule.tag()), other.meaning(rule.tag())))
            .map(Site::name)
            .collect(joining(", "));
    return "ruled out by '%s' (%s%s)"
        .formatted(rule, rule.reading(other), sharing.isEmpty() ? "" : ", as on " + sharing);
  }

  private static String supply(Rule rule, List<Site> sites, int replicas) {
    if (rule.needsMoreThan(replicas)) {
      return "fewer replicas than the rule asks for";
    }
    Form form = rule.form();
    List<String> groups = sites.stream().map(form::group).toList();
    long failing = groups.stream().filter(Form.FAILS::equals).count();
    return switch (form) {
      case Form.Spread(int _, String tag) ->
          "%s values of %s%s"
              .formatted(
                  groups.stream().filter(group -> !group.equals(Form.FAILS)).distinct().count(),
                  tag,
                  failing == 0 ? "" : ", and " + failing + " without that tag");
      case Form.Count _ -> (sites.size() - failing) + " with a matching " + rule.tag();
      case Form.Every _ ->
          sites.stream()
                  .filter(site -> rule.excludes(site, replicas))
                  .limit(EXAMPLES)
                  .map(site -> "on " + site.name() + " " + rule.reading(site))
                  .collect(joining(", "))
              + (failing > EXAMPLES ? " and " + (failing - EXAMPLES) + " more" : "");
    };
  }
}
