package io.tenure.core.config;

import io.tenure.core.config.change.Seats;
import io.tenure.core.gossip.Cards;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * A cluster that the group has had or heard of. A name can be used again, and a status leaves out
 * what needs no operator, so whatever must reach every disk goes by this list, and by ids.
 *
 * @param state as in {@link GroupStatus.Cluster}
 * @param leftIn the version that retired it; zero unless it has left
 */
public record KnownCluster(long id, String name, String state, long leftIn) {
  /** Those that have joined come first, in the order in which they last did. */
  static List<KnownCluster> all(Configuration configuration, Cards cards) {
    var byId = new LinkedHashMap<Long, KnownCluster>();
    for (Seat seat : Seats.joinings(configuration)) {
      long id = seat.getClusterId();
      byId.putLast(
          id, new KnownCluster(id, seat.getCluster(), stateOf(seat), seat.getRemovedVersion()));
    }
    cards
        .all()
        .forEach(
            card ->
                byId.putIfAbsent(
                    card.getId(), new KnownCluster(card.getId(), card.getName(), "unjoined", 0)));
    return List.copyOf(byId.values());
  }

  static String stateOf(Seat seat) {
    if (seat.getRemovedVersion() == 0) {
      return "joined";
    }
    return seat.getAbandonedVersion() == 0 ? "retired" : "abandoned";
  }
}
