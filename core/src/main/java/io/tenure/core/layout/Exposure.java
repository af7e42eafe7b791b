package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.placement.Domain;
import io.tenure.placement.Site;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the shards of a table that have every copy in one rack or other domain, and says why. */
final class Exposure {
  private final Terrain terrain;
  private final Table table;
  private final Map<Domain, Integer> exposed = new LinkedHashMap<>();
  // Where a new shard would go now. If that is spread, repair can spread the others.
  private final List<Site> best;

  Exposure(Terrain terrain, Table table) {
    this.terrain = terrain;
    this.table = table;
    List<String> hosts = terrain.placer(table).place(List.of());
    best = hosts == null ? List.of() : terrain.sites(hosts);
  }

  /** Counts a shard with copies on these hosts. True if it is exposed, and need not be. */
  boolean count(List<String> hosts) {
    List<Site> sites = terrain.sites(hosts);
    boolean avoidable = false;
    for (Domain domain : table.domains()) {
      if (domain.count(sites) == 1) {
        exposed.merge(domain, 1, Integer::sum);
        avoidable |= domain.count(best) > 1;
      }
    }
    return avoidable;
  }

  /** For the operator, about the shards counted so far. */
  List<String> remarks() {
    var remarks = new ArrayList<String>();
    exposed.forEach(
        (domain, shards) ->
            remarks.add(
                "%s shards would not outlive the loss of one %s: %s"
                    .formatted(shards, domain.tag(), cause(domain))));
    return remarks;
  }

  private String cause(Domain domain) {
    List<Site> all = terrain.sites();
    if (domain.count(best) > 1) {
      return "repair has yet to spread their copies";
    } else if (table.policy().replicas() == 1) {
      return "they have one replica";
    } else if (all.stream().allMatch(site -> site.tag(domain.tag()) == null)) {
      return "no host has the tag '%s'".formatted(domain.tag());
    } else if (domain.count(all) == 1) {
      return "every host has the same " + domain.tag();
    }
    return "no host of another %s is up, has room and meets the rules".formatted(domain.tag());
  }
}
