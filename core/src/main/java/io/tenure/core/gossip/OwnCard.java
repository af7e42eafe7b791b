package io.tenure.core.gossip;

import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.ClusterCard;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;

/** What a leader writes on its cluster's card. Every host hears of a change, so few are made. */
final class OwnCard {
  private static final int DOORS = 5;
  private static final int NOISE_MICROS = 2_000;

  private OwnCard() {}

  static List<String> doors(Peer leader, Roster roster) {
    Map<String, Integer> seenInRack = new HashMap<>();
    Stream<String> others =
        roster.hosts().stream()
            .filter(host -> host.up() && !host.peer().name().equals(leader.name()))
            .map(host -> Map.entry(seenInRack.merge(host.rack(), 1, Integer::sum), host))
            .sorted(Comparator.comparingInt(Map.Entry::getKey))
            .map(ranked -> HostLists.address(ranked.getValue()));
    return Stream.concat(Stream.of(leader.address().text()), others).limit(DOORS).toList();
  }

  /** Keeps each published figure until the measured one is a fifth away from it. */
  static List<ClusterCard.RoundTrip> roundTrips(
      ClusterCard published, SortedMap<Long, Integer> measuredMicros, Cards known) {
    published
        .getRoundTripsList()
        .forEach(trip -> measuredMicros.merge(trip.getTo(), trip.getMicros(), OwnCard::steady));
    return measuredMicros.entrySet().stream()
        .filter(trip -> known.get(trip.getKey()) != null)
        .map(
            trip ->
                ClusterCard.RoundTrip.newBuilder()
                    .setTo(trip.getKey())
                    .setMicros(trip.getValue())
                    .build())
        .toList();
  }

  private static int steady(int measured, int published) {
    return Math.abs(measured - published) > published / 5 + NOISE_MICROS ? measured : published;
  }
}
