package io.tenure.core.config.change;

import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the clusters that keep each directory slot: all regions near a copy, and the load shared
 * by size, since a keeper takes a write for each name created in its slots.
 */
public final class DirectorySlots {
  public static final int COUNT = 16;
  private static final int KEEPERS = 5;

  private final List<Seat> joined;
  private final Surroundings world;
  private final List<List<Seat>> slots = new ArrayList<>();

  DirectorySlots(List<Seat> joined, Surroundings world) {
    this.joined = joined;
    this.world = world;
  }

  /** Each slot keeps its keepers that are still joined, and gains what it lacks. */
  List<List<Integer>> fill(List<List<Integer>> present) {
    for (List<Integer> keepers : present) {
      slots.add(
          new ArrayList<>(joined.stream().filter(seat -> keepers.contains(seat.getId())).toList()));
    }
    // A round at a time, so that the last slots are not left with what the first did not want.
    for (int size = 1; size <= Math.min(KEEPERS, joined.size()); size++) {
      for (List<Seat> slot : slots) {
        if (slot.size() < size) {
          slot.add(best(slot));
        }
      }
    }
    return slots.stream().map(slot -> slot.stream().map(Seat::getId).toList()).toList();
  }

  private Seat best(List<Seat> slot) {
    return joined.stream()
        .filter(seat -> !slot.contains(seat))
        .min(
            Comparator.<Seat, Boolean>comparing(seat -> !world.answers(seat.getClusterId()))
                .thenComparingDouble(this::excess)
                .thenComparingDouble(seat -> slot.isEmpty() ? 0 : remoteness(slot, seat))
                .thenComparingLong(this::load))
        .orElseThrow();
  }

  /** How far one more slot would take it past its share, which has a quarter's slack. */
  private double excess(Seat seat) {
    long all = joined.stream().mapToLong(this::hosts).sum();
    long share = Math.ceilDiv(COUNT * KEEPERS * 5L * hosts(seat), all * 4);
    return Math.max(0, load(seat) + 1 - share) / (double) hosts(seat);
  }

  private long hosts(Seat seat) {
    return Math.max(1, world.hosts(seat.getClusterId()));
  }

  private long load(Seat seat) {
    return slots.stream().filter(slot -> slot.contains(seat)).count();
  }

  /** Squared, so that one region far from every copy counts for more than several a little off. */
  private double remoteness(List<Seat> slot, Seat candidate) {
    double sum = 0;
    for (Seat region : joined) {
      double nearest = world.roundTripMicros(region.getClusterId(), candidate.getClusterId());
      for (Seat keeper : slot) {
        long micros = world.roundTripMicros(region.getClusterId(), keeper.getClusterId());
        nearest = Math.min(nearest, (double) micros);
      }
      sum += nearest * nearest;
    }
    return sum;
  }
}
