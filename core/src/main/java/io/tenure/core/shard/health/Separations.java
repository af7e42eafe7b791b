package io.tenure.core.shard.health;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * On the leader: the hosts that were excluded because they and some others got no answer from each
 * other. Such a host may answer the leader all along, but a term that has both sides never opens.
 */
final class Separations {
  private static final class Separation {
    final Set<String> opponents;
    @Nullable Async<?> check;

    Separation(Set<String> opponents) {
      this.opponents = opponents;
    }
  }

  private final Quarantine quarantine;
  private final Prober prober;
  private final Map<Peer, Separation> byLoser = new HashMap<>();

  Separations(Quarantine quarantine, Prober prober) {
    this.quarantine = quarantine;
    this.prober = prober;
  }

  void add(Peer loser, Set<String> opponents) {
    byLoser.put(loser, new Separation(opponents));
  }

  void forget(Peer loser) {
    byLoser.remove(loser);
  }

  /** True until it and its opponents have reached each other, which asking has them try. */
  boolean isApart(Peer loser) {
    Separation known = byLoser.get(loser);
    if (known == null || (known.check != null && known.check.succeeded())) {
      forget(loser);
      return false;
    }
    if (known.check == null || known.check.isDone()) {
      known.check = check(loser, known.opponents);
    }
    return true;
  }

  /** The hosts in the racks of those that are apart. */
  List<String> rackMates() {
    List<Roster.Host> up = quarantine.up();
    List<String> racks =
        up.stream()
            .filter(host -> byLoser.containsKey(host.peer()))
            .map(Roster.Host::rack)
            .toList();
    return up.stream()
        .filter(host -> racks.contains(host.rack()))
        .map(host -> host.peer().name())
        .toList();
  }

  private Async<?> check(Peer loser, Set<String> opponents) {
    return Async.all(
        opponents.stream()
            .filter(quarantine::usable)
            .map(quarantine::running)
            .filter(Objects::nonNull)
            .flatMap(other -> Stream.of(prober.between(other, loser), prober.between(loser, other)))
            .toList());
  }
}
