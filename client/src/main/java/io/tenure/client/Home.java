package io.tenure.client;

import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which cluster of which group is this client's: the one that most of its seeds lead to, and from
 * its first lease on, that one for good. Any address may pass to a host of another.
 *
 * <p>The cluster is known by its name, which a rebuilt one keeps.
 */
final class Home {
  /** What a host from before release 0.3.1 says of itself. */
  private static final Origin NAMELESS = Origin.getDefaultInstance();

  /** From this level on, no host of the cluster is nameless. */
  private static final int NAMED_LEVEL = 2;

  private final Set<String> seeds;

  /** The last word from each seed that has been tried; null if it gave none. */
  private final Map<String, @Nullable Origin> votes = new LinkedHashMap<>();

  private final List<Runnable> waiting = new ArrayList<>();

  /** Its cluster is empty for as long as only nameless hosts have given leases. */
  private @Nullable Origin pinned;

  private boolean allNamed;

  Home(List<String> seeds) {
    this.seeds = Set.copyOf(seeds);
  }

  /** A connection has been greeted, or with null has ended before that. */
  void heard(String address, @Nullable Origin origin) {
    if (pinned == null && seeds.contains(address)) {
      votes.put(address, origin);
    }
    if (!waiting.isEmpty() && isKnown()) {
      var ready = List.copyOf(waiting);
      waiting.clear();
      ready.forEach(Runnable::run);
    }
  }

  /** Runs the task as soon as hosts can be judged. */
  void whenKnown(Runnable task) {
    if (isKnown()) {
      task.run();
    } else {
      waiting.add(task);
    }
  }

  /** Why such a host is not to be used, or null if it may be. */
  @Nullable String objectionTo(Origin host) {
    Origin ours = pinned;
    if (ours == null) {
      List<Origin> leading = leading();
      if (leading.size() > 1 && !leading.get(0).getGroup().isEmpty()) {
        return "as many seeds lead to %s as to %s; name hosts of one cluster"
            .formatted(describe(leading.get(0)), describe(leading.get(1)));
      }
      return leading.isEmpty() || leading.contains(host) ? null : stranger(host, leading.get(0));
    }
    boolean fits =
        host.equals(NAMELESS)
            ? !allNamed
            : host.getGroup().equals(ours.getGroup())
                && (ours.getCluster().isEmpty() || host.getCluster().equals(ours.getCluster()));
    return fits ? null : stranger(host, ours);
  }

  /** The same for a lease, which names its group even if its host is nameless. */
  @Nullable String objectionTo(Origin host, Lease lease) {
    Origin giver = host.toBuilder().setGroup(Ids.groupTagOf(lease.getMintPrefix())).build();
    Origin ours = pinned;
    if (ours != null && !giver.getGroup().equals(ours.getGroup())) {
      return stranger(giver, ours);
    }
    if (ours == null || ours.getCluster().isEmpty()) {
      pinned = giver;
    }
    allNamed |= lease.getApiLevel() >= NAMED_LEVEL && !host.equals(NAMELESS);
    return null;
  }

  private boolean isKnown() {
    return pinned != null
        || votes.size() == seeds.size()
        || tally().values().stream().anyMatch(count -> 2 * count > seeds.size());
  }

  private Map<Origin, Integer> tally() {
    var tally = new LinkedHashMap<Origin, Integer>();
    for (Origin vote : votes.values()) {
      if (vote != null) {
        tally.merge(vote, 1, Integer::sum);
      }
    }
    return tally;
  }

  /**
   * Those with the most votes. Hosts that name no group lose a tie, as they may be the same
   * cluster's: still blank, or yet to be upgraded.
   */
  private List<Origin> leading() {
    Map<Origin, Integer> tally = tally();
    int most = tally.values().stream().max(Comparator.naturalOrder()).orElse(0);
    tally.values().removeIf(count -> count < most);
    List<Origin> named = tally.keySet().stream().filter(o -> !o.getGroup().isEmpty()).toList();
    return named.isEmpty() ? List.copyOf(tally.keySet()) : named;
  }

  private static String stranger(Origin host, Origin ours) {
    return ("it is a host of %s, and this client belongs to %s. If that is gone for good, connect"
            + " a new client")
        .formatted(describe(host), describe(ours));
  }

  private static String describe(Origin origin) {
    if (origin.equals(NAMELESS)) {
      return "a cluster of a release before 0.3.1";
    }
    String group = origin.getGroup().isEmpty() ? "no group" : "group " + origin.getGroup();
    return origin.getCluster().isEmpty()
        ? group
        : "cluster " + origin.getCluster() + " in " + group;
  }
}
