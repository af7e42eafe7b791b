package io.tenure.core.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Which hosts may fail together, so that the cluster's own roles can be spread over them. The
 * classes' rules say what the domains are, and the controller lies below those, so it is told.
 */
public final class FailureDomains {
  private Function<Roster.Host, List<String>> naming = host -> List.of(host.rack());
  private Predicate<Roster.Host> drained = _ -> false;

  /** The function names each domain that a host is in, such as its rack and its zone. */
  public void define(Function<Roster.Host, List<String>> naming) {
    this.naming = naming;
  }

  /** The test tells the hosts that an operator is emptying, and may switch off together. */
  public void defineDrained(Predicate<Roster.Host> drained) {
    this.drained = drained;
  }

  boolean isDrained(Roster.Host host) {
    return drained.test(host);
  }

  public List<String> of(Roster.Host host) {
    return naming.apply(host);
  }

  /**
   * How badly some holders of a role are spread; lower is better. Above all, no domain should have
   * so many that its loss is fatal. After that they should be even.
   *
   * @param holders for each, the domains that it is in
   */
  public static long crowding(List<List<String>> holders, int fatal) {
    Map<String, Integer> held = new HashMap<>();
    long crowding = 0;
    for (List<String> domains : holders) {
      for (String domain : domains) {
        int count = held.merge(domain, 1, Integer::sum);
        crowding += count >= fatal ? (long) count << 20 : count;
      }
    }
    return crowding;
  }
}
