package io.tenure.core.layout;

import io.tenure.core.layout.Tables.Table;
import io.tenure.core.wire.ShardPlacement;
import io.tenure.core.wire.ShardState;
import io.tenure.placement.Policy;
import io.tenure.placement.Site;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a placement says of the hosts that it leaves out: which are waited for, which keep their
 * copies, and which get no more writes.
 */
record FormerHosts(Table table, Terrain terrain, Absences.Outlook absent, Ramp.Ages ages) {
  ShardPlacement addTo(ShardPlacement.Builder next, ShardState shard) {
    List<String> hosts = next.getHostsList();
    next.clearAwaited().clearKeeping().clearSpared();
    boolean whole =
        hosts.size() == table.policy().replicas() && shard.getCompleteList().containsAll(hosts);
    for (String host : withOldCopies(shard, hosts)) {
      if (!whole && isAwaited(shard, host) && couldSpareACopy(shard, hosts, host)) {
        next.addAwaited(host);
      } else if (keepsItsCopy(shard, host)) {
        next.addKeeping(host);
      }
    }
    for (String host : shard.getCompleteList()) {
      if (!hosts.contains(host) && mustShed(host)) {
        next.addSpared(host);
      }
    }
    return next.build();
  }

  /** The hosts that the shard has lost, or is losing now, and whose return would save a copy. */
  private List<String> withOldCopies(ShardState shard, List<String> hosts) {
    return Stream.concat(
            Progress.absent(shard).stream(),
            shard.getPlacement().getHostsList().stream()
                .filter(host -> shard.hasOpen() && !terrain.well(host))
                .filter(host -> !Progress.isFilling(shard, host)))
        .distinct()
        .filter(host -> !(terrain.usable(host) && hosts.contains(host)))
        .filter(host -> !terrain.gone(host) && !terrain.draining(host))
        .toList();
  }

  /** Once copying has begun it goes on, and a host that is back in time overtakes it. */
  private boolean isAwaited(ShardState shard, String host) {
    return !shard.getPlacement().getKeepingList().contains(host)
        && (terrain.well(host) ? ages.filling(host) : absent.awaited().contains(host));
  }

  /** Whether it could take the place of a host that has yet to be filled, if there is one. */
  private boolean couldSpareACopy(ShardState shard, List<String> hosts, String host) {
    List<String> unfilled =
        hosts.stream().filter(each -> !shard.getCompleteList().contains(each)).toList();
    return unfilled.isEmpty() || unfilled.stream().anyMatch(each -> isAsGood(hosts, each, host));
  }

  private boolean isAsGood(List<String> hosts, String out, String in) {
    List<Site> now = terrain.sites(hosts);
    List<Site> then = terrain.sites(hosts.stream().map(h -> h.equals(out) ? in : h).toList());
    Policy policy = table.policy();
    return policy.broken(then) == null
        && policy.bent(then).size() <= policy.bent(now).size()
        && table.domains().stream().allMatch(domain -> domain.count(then) >= domain.count(now));
  }

  private boolean keepsItsCopy(ShardState shard, String host) {
    boolean expected =
        terrain.well(host)
            ? ages.warming(host) && shard.getPlacement().getKeepingList().contains(host)
            : absent.keeping().contains(host);
    return expected && !mustShed(host);
  }

  private boolean mustShed(String host) {
    return terrain.brimming(host, table) || terrain.exclusion(host, table) != null;
  }
}
