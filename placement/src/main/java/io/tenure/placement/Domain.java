package io.tenure.placement;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A kind of failure domain, such as the rack or the zone: hosts with the same value of the tag may
 * fail together. Hosts without the tag count as one domain, as nothing says that they are apart.
 */
public record Domain(String tag) {
  public static final Domain RACK = new Domain("rack");

  // These say nothing about which hosts of a cluster fail together.
  private static final Set<String> NOT_PLACES =
      Set.of(Site.HOST, Site.CLUSTER, Site.FREEDISK, Site.SHARDS);

  /** The rack, and every tag by which one of the policies shares its replicas out. */
  public static List<Domain> usedBy(List<Policy> policies) {
    Stream<Domain> named =
        policies.stream()
            .flatMap(policy -> policy.rules().stream().filter(rule -> sharesOut(rule, policy)))
            .map(Rule::tag)
            .filter(tag -> !NOT_PLACES.contains(tag))
            .map(Domain::new);
    return Stream.concat(Stream.of(RACK), named).distinct().toList();
  }

  /** A lone floor, such as one replica on an SSD, asks for a kind of host and not for a spread. */
  private static boolean sharesOut(Rule rule, Policy policy) {
    return switch (rule.form()) {
      case Form.Every _ -> false;
      case Form.Spread _ -> true;
      case Form.Count count ->
          count.max() < policy.replicas()
              || policy.rules().stream()
                  .anyMatch(
                      other ->
                          other != rule
                              && other.form() instanceof Form.Count
                              && other.tag().equals(rule.tag()));
    };
  }

  /** Equal for two hosts if and only if they are in the same domain. */
  public String of(Site site) {
    return new Form.Spread(1, tag).group(site);
  }

  /** How many domains these hosts are in. */
  public int count(List<Site> sites) {
    return (int) sites.stream().map(this::of).distinct().count();
  }
}
