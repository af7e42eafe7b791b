package io.tenure.core.gossip;

import io.tenure.core.controller.FailureDomains;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.ClusterCard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;

/** What a leader writes on its cluster's card. Every host hears of a change, so few are made. */
final class OwnCard {
  private static final int DOORS = 5;
  private static final int NOISE_MICROS = 2_000;

  private OwnCard() {}

  /** The leader, and others that are as unlikely as can be to fail with it or with each other. */
  static List<String> doors(Peer leader, Roster roster) {
    var doors = new ArrayList<>(List.of(leader.address().text()));
    var taken = new ArrayList<List<String>>();
    var others = new LinkedHashMap<String, List<String>>();
    for (Roster.Host host : roster.hosts()) {
      if (host.peer().name().equals(leader.name())) {
        taken.add(roster.domains().of(host));
      } else if (host.up()) {
        others.put(HostLists.address(host), roster.domains().of(host));
      }
    }
    while (doors.size() < DOORS && !others.isEmpty()) {
      Comparator<Map.Entry<String, List<String>>> crowding =
          Comparator.comparingLong(
              other ->
                  FailureDomains.crowding(
                      Stream.concat(taken.stream(), Stream.of(other.getValue())).toList(), DOORS));
      String door = Collections.min(others.entrySet(), crowding).getKey();
      doors.add(door);
      taken.add(others.remove(door));
    }
    return doors;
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
