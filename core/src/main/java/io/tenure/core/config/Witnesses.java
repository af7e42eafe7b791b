package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Configuration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The clusters to which this one reports its milestones: the other joined ones, or if there are
 * none, the spares.
 *
 * @param names by id
 * @param needed so many of them include one of every half that can have given this one standing
 */
record Witnesses(Map<Long, String> names, int needed, boolean areSpares) {
  static Witnesses of(Parts parts) {
    Configuration held = parts.held().get();
    var names = new LinkedHashMap<Long, String>();
    Seats.joined(held).forEach(seat -> names.put(seat.getClusterId(), seat.getCluster()));
    int joined = names.size();
    boolean alone = names.remove(parts.clusterId()) != null && names.isEmpty();
    int needed = Math.max(1, Math.min(names.size(), joined / 2 + 1));
    if (alone) {
      parts.knowledge().cards().all().stream()
          .filter(card -> card.getId() != parts.clusterId() && card.getGroup() == held.getGroup())
          .forEach(card -> names.put(card.getId(), card.getName()));
    }
    return new Witnesses(names, needed, alone);
  }

  /**
   * Completes once all have answered or failed. Keeps in the set those whose answer vouches.
   *
   * @param olderVouch what to make of the answers of 0.4.1, which do not say
   */
  Async<List<Boolean>> ask(Rollbacks rollbacks, Set<Long> vouching, boolean olderVouch) {
    return Async.each(
        names.keySet(),
        id ->
            rollbacks
                .inquire(id)
                .map(reply -> reply.hasVouches() ? reply.getVouches() : olderVouch)
                .map(vouches -> vouches ? vouching.add(id) : vouching.remove(id))
                .orElse(false));
  }

  boolean suffice(Set<Long> vouching) {
    return names.keySet().stream().filter(vouching::contains).count() >= needed;
  }

  /** What the cluster waits for, as a clause. */
  String awaited(Set<Long> vouching) {
    String rest =
        names.entrySet().stream()
            .filter(each -> !vouching.contains(each.getKey()))
            .map(Map.Entry::getValue)
            .collect(Collectors.joining(", "));
    return names.isEmpty()
        ? "no other cluster can tell whether their disks were put back"
        : "too few other clusters confirm that their disks were not put back (it waits for %s)"
            .formatted(rest);
  }
}
