package io.tenure.placement;

import java.util.ArrayList;
import java.util.List;

/**
 * A spread over failure domains that replicas get without any rule asking for it. It never makes a
 * layout impossible, and so never stops a write.
 *
 * @param most the replicas that one domain should hold
 * @param vital whether it keeps a copy alive, which outranks every {@code prefer} rule; if not it
 *     only widens the spread, and every {@code prefer} rule outranks it
 */
public record Safeguard(Domain domain, int most, boolean vital) {
  /**
   * What the policy lacks to outlive any one domain, and to be spread as widely as these hosts
   * allow. How widely is left to the policy if it has a spread rule for the tag.
   */
  public static List<Safeguard> of(Policy policy, List<Domain> domains, List<Site> hosts) {
    var safeguards = new ArrayList<Safeguard>();
    int allButOne = policy.replicas() - 1;
    for (Domain domain : domains) {
      int count = domain.count(hosts);
      if (allButOne == 0 || count < 2) {
        continue;
      }
      List<Rule> spreads =
          policy.rules().stream()
              .filter(rule -> rule.form() instanceof Form.Spread && rule.tag().equals(domain.tag()))
              .toList();
      if (spreads.stream().noneMatch(rule -> rule.strict() && limit(rule) <= allButOne)) {
        safeguards.add(new Safeguard(domain, allButOne, true));
      }
      int share = (policy.replicas() + count - 1) / count;
      if (spreads.isEmpty() && share < allButOne) {
        safeguards.add(new Safeguard(domain, share, false));
      }
    }
    return List.copyOf(safeguards);
  }

  private static int limit(Rule spread) {
    return ((Form.Spread) spread.form()).limit();
  }
}
