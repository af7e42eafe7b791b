package io.tenure.core.gossip;

import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Seat;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How this host reaches the other clusters, at one moment. Immutable, and all of it is hints. */
public final class Reach {
  private record Way(
      @Nullable Address contact,
      boolean shunned,
      boolean dark,
      @Nullable Long headwayNanos,
      long roundTripMicros) {}

  private static final Way UNKNOWN = new Way(null, false, false, null, 0);

  private final long ownCluster;
  private final Address self;
  private final Cards cards;
  private final Map<Long, Way> ways = new HashMap<>();

  public Reach(
      long ownCluster, Address self, Knowledge knowledge, Contacts contacts, Headway headway) {
    this.ownCluster = ownCluster;
    this.self = self;
    cards = knowledge.cards().copy();
    for (Seat seat : knowledge.held().get().getSeatsList()) {
      ways.computeIfAbsent(
          seat.getClusterId(),
          id -> {
            Address contact = contacts.forTraffic(id);
            return new Way(
                contact,
                contacts.isShunned(contact),
                contacts.seemsDark(id),
                headway.lastNanos(id),
                cards.roundTripMicros(ownCluster, id));
          });
    }
  }

  /**
   * One of the few hosts through which this one reaches a seat's cluster; null if none is known.
   */
  public @Nullable Address contact(Seat seat) {
    return seat.getClusterId() == ownCluster ? self : way(seat).contact();
  }

  /** Whether the cluster has not been heard of lately. */
  public boolean seemsDark(Seat seat) {
    return way(seat).dark();
  }

  /** Whether an answer from that contact would tell control nothing new. */
  public boolean expectsAnswerFrom(Seat seat, Address contact) {
    Way way = way(seat);
    return contact.equals(way.contact()) && !way.shunned() && !way.dark();
  }

  /** Null unless that cluster's packets are turned away. */
  public @Nullable String whyRefused(long cluster) {
    return cards.whyRefused(cluster);
  }

  /** Whether the latest cluster of that name, joined or not, is known to have reached a release. */
  public boolean runs(String cluster, Release least) {
    return cards.all().stream()
        .filter(card -> card.getName().equals(cluster))
        .max(Comparator.comparingLong(ClusterCard::getPublishedMs))
        .filter(card -> cards.release(card.getId()).atLeast(least))
        .isPresent();
  }

  /** The measured round trip from this cluster; a cautious guess until there is one. */
  public long roundTripNanos(Seat seat) {
    Way way = ways.get(seat.getClusterId());
    return TimeUnit.MICROSECONDS.toNanos(
        way == null
            ? cards.roundTripMicros(ownCluster, seat.getClusterId())
            : way.roundTripMicros());
  }

  /** Since that cluster last said that its handover is getting on; the longest time if never. */
  public long sinceHeadwayNanos(Seat seat, long nowNanos) {
    Long last = way(seat).headwayNanos();
    return last == null ? Long.MAX_VALUE : nowNanos - last;
  }

  private Way way(Seat seat) {
    return ways.getOrDefault(seat.getClusterId(), UNKNOWN);
  }
}
