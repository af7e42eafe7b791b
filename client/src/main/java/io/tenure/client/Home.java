package io.tenure.client;

import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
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
  private final Set<String> seeds;
  private final @Nullable String group;

  /** With nothing but addresses to go by, a seed that answers alone may be the stranger. */
  private final boolean needsMajority;

  /** The last word from each seed that has been tried; null if it gave none. */
  private final Map<String, @Nullable Origin> votes = new LinkedHashMap<>();

  private final List<Runnable> waiting = new ArrayList<>();
  private @Nullable Origin pinned;

  /** A host has refused the certificate, and none has accepted it since. */
  private boolean forbidden;

  Home(Options options, boolean tls) {
    seeds = Set.copyOf(options.hosts());
    group = options.group();
    needsMajority = group == null && !tls;
  }

  /** A connection has been greeted, or with null has ended before that. */
  void heard(String address, @Nullable Origin origin) {
    forbidden &= origin == null;
    if (pinned == null && seeds.contains(address)) {
      votes.put(address, origin);
    }
    if (!waiting.isEmpty() && isKnown()) {
      var ready = List.copyOf(waiting);
      waiting.clear();
      ready.forEach(Runnable::run);
    }
  }

  /** A host has turned a whole connection away. */
  void turnedAway(Failure why) {
    forbidden |= why.getCode() == ErrorCode.FORBIDDEN;
  }

  /** What a call is told that has had no session in all its time. */
  ErrorCode codeForNoSession() {
    return forbidden ? ErrorCode.FORBIDDEN : ErrorCode.UNAVAILABLE;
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
    if (!isEligible(host)) {
      return "it is a host of %s, and this client names group %s, which `tenure status` must show"
          .formatted(describe(host), group);
    }
    if (pinned != null) {
      return host.equals(pinned) ? null : stranger(host, pinned);
    }
    List<Origin> leading = leading();
    if (leading.size() > 1 && !leading.get(0).getGroup().isEmpty()) {
      return "as many seeds lead to %s as to %s; name hosts of one cluster"
          .formatted(describe(leading.get(0)), describe(leading.get(1)));
    }
    if (needsMajority && !hasMajority()) {
      return ("it is a host of %s, but most of the %d seeds are silent or lead elsewhere. Start"
              + " them, or name the group that `tenure status` shows (Options.withGroup)")
          .formatted(describe(host), seeds.size());
    }
    return leading.isEmpty() || leading.contains(host) ? null : stranger(host, leading.get(0));
  }

  /** The same for a lease, since its host may have been in no group when it was greeted. */
  @Nullable String objectionTo(Origin host, Lease lease) {
    Origin giver = host.toBuilder().setGroup(Ids.groupTagOf(lease.getMintPrefix())).build();
    if (pinned == null) {
      pinned = giver;
    }
    return giver.equals(pinned) ? null : stranger(giver, pinned);
  }

  /** Why none of the seeds that answer is used; null if one is, or none answers. */
  @Nullable String doubt() {
    String doubt = null;
    for (var vote : votes.entrySet()) {
      if (pinned == null && vote.getValue() != null) {
        String objection = objectionTo(vote.getValue());
        if (objection == null) {
          return null;
        }
        doubt = vote.getKey() + ": " + objection;
      }
    }
    return doubt;
  }

  private boolean isEligible(Origin host) {
    return group == null || group.equals(host.getGroup());
  }

  private boolean isKnown() {
    return pinned != null || votes.size() == seeds.size() || hasMajority();
  }

  private boolean hasMajority() {
    return tally().values().stream().anyMatch(count -> 2 * count > seeds.size());
  }

  private Map<Origin, Integer> tally() {
    var tally = new LinkedHashMap<Origin, Integer>();
    for (Origin vote : votes.values()) {
      if (vote != null && isEligible(vote)) {
        tally.merge(vote, 1, Integer::sum);
      }
    }
    return tally;
  }

  /**
   * Those with the most votes. Hosts that name no group lose a tie, as they may be blank hosts of
   * the same cluster.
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
    String group = origin.getGroup().isEmpty() ? "no group" : "group " + origin.getGroup();
    return "cluster " + origin.getCluster() + " in " + group;
  }
}
