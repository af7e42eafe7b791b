package io.tenure.core.gossip;

import io.tenure.core.config.change.Fingerprints;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ClusterCard;
import io.tenure.core.wire.Configuration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The latest card of each cluster that this host has heard of, by the cluster's id. */
public final class Cards {
  /** Joined clusters are kept before the others, so a group may have nearly this many. */
  private static final int MAX_CARDS = 128;

  private static final long GUESSED_ROUND_TRIP_MICROS = 350_000;
  private static final Comparator<ClusterCard> LATER =
      Comparator.comparingLong(ClusterCard::getRevision).thenComparingLong(Fingerprints::of);

  private final Release own;
  private final Map<Long, ClusterCard> cards = new TreeMap<>();
  private Configuration configuration = Configuration.getDefaultInstance();
  private @Nullable Long hash;

  Cards(Release own) {
    this.own = own;
  }

  public @Nullable ClusterCard get(long id) {
    return cards.get(id);
  }

  public Collection<ClusterCard> all() {
    return cards.values();
  }

  /**
   * The release that all of a cluster's hosts have reached; the oldest if it has no card. It never
   * falls. If older disks are put back, the cluster is {@linkplain #whyRefused refused} instead.
   */
  public Release release(long id) {
    return new Release(reached(cards.getOrDefault(id, ClusterCard.getDefaultInstance())));
  }

  private static int reached(ClusterCard card) {
    return Math.max(card.getRelease(), card.getReached());
  }

  /** The earliest of these clusters' releases; the oldest of all if there are none. */
  public Release leastRelease(Collection<Long> ids) {
    return ids.stream().map(this::release).min(Comparator.naturalOrder()).orElse(Release.V0_2);
  }

  /**
   * Why this host has no dealings with a cluster, but to trade cards; null if it has. To both it is
   * a partition, which ends when that cluster's card shows it upgraded.
   */
  public @Nullable String whyRefused(long id) {
    ClusterCard card = cards.get(id);
    if (card == null) {
      return null;
    }
    var runs = new Release(card.getRelease());
    if (own.refuses(runs)) {
      return own.refusalOf("hosts of cluster " + card.getName());
    }
    return runs.atLeast(release(id))
        ? null
        : ("cluster %1$s has gone back to release %2$s, and had moved on to %3$s for good. Start"
                + " all its hosts with %3$s or later, and see `tenure cluster recover` there")
            .formatted(card.getName(), runs, release(id));
  }

  /** Shares nothing that changes. */
  public Cards copy() {
    var copy = new Cards(own);
    copy.cards.putAll(cards);
    copy.configuration = configuration;
    return copy;
  }

  /** The lesser of what the two ends measured, or a cautious guess if neither has yet. */
  public long roundTripMicros(long one, long other) {
    return measured(one, other).orElse(GUESSED_ROUND_TRIP_MICROS);
  }

  public OptionalLong measured(long one, long other) {
    return one == other
        ? OptionalLong.of(1_000)
        : LongStream.concat(reported(one, other), reported(other, one)).min();
  }

  /** The group that is remembered to have had a host at this address; 0 if there is none. */
  public long groupOnceAt(Address address, long asker) {
    // A cluster's own doors are no evidence, as its one host may just have left that address.
    return cards.values().stream()
        .filter(
            card ->
                card.getSeedsList().contains(address.text())
                    || (card.getId() != asker && card.getDoorsList().contains(address.text())))
        .mapToLong(ClusterCard::getGroup)
        .filter(group -> group != 0)
        .findFirst()
        .orElse(0);
  }

  /** Returns whether it was news. */
  boolean add(ClusterCard card) {
    ClusterCard known = cards.get(card.getId());
    if (foreign(card) || card.equals(known) || (known != null && LATER.compare(card, known) < 0)) {
      return false;
    }
    int reached = release(card.getId()).number();
    cards.put(
        card.getId(),
        reached > reached(card) ? card.toBuilder().setReached(reached).build() : card);
    hash = null;
    if (cards.size() > MAX_CARDS) {
      cards.values().stream()
          .min(Comparator.comparing(this::joined).thenComparingLong(ClusterCard::getPublishedMs))
          .ifPresent(oldest -> cards.remove(oldest.getId()));
    }
    return cards.containsKey(card.getId());
  }

  void follow(Configuration next) {
    configuration = next;
    cards.values().removeIf(this::foreign);
    hash = null;
  }

  long hash() {
    if (hash == null) {
      hash = Fingerprints.of(cards.values());
    }
    return hash;
  }

  private LongStream reported(long by, long to) {
    return cards.getOrDefault(by, ClusterCard.getDefaultInstance()).getRoundTripsList().stream()
        .filter(trip -> trip.getTo() == to)
        .mapToLong(ClusterCard.RoundTrip::getMicros);
  }

  private boolean joined(ClusterCard card) {
    return Seats.of(configuration, card.getId()) != null;
  }

  private boolean foreign(ClusterCard card) {
    long group = configuration.getGroup();
    return group != 0 && card.getGroup() != 0 && card.getGroup() != group;
  }
}
