package io.tenure.core.config.change;

import io.tenure.core.wire.Seat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

  /** The slots that this change has altered. */
  private final BitSet altered = new BitSet();

  /** Each slot keeps those of its present keepers that are still joined. */
  DirectorySlots(List<Seat> joined, Surroundings world, List<List<Integer>> present) {
    this.joined = joined;
    this.world = world;
    for (List<Integer> keepers : present) {
      slots.add(
          new ArrayList<>(joined.stream().filter(seat -> keepers.contains(seat.getId())).toList()));
    }
  }

  List<Integer> keepers(int slot) {
    return slots.get(slot).stream().map(Seat::getId).toList();
  }

  /** Gives each slot the keepers that it lacks. */
  void fill() {
    // A round at a time, so that the last slots are not left with what the first did not want.
    for (int size = 1; size <= Math.min(KEEPERS, joined.size()); size++) {
      for (int slot = 0; slot < COUNT; slot++) {
        if (slots.get(slot).size() < size) {
          slots.get(slot).add(best(slots.get(slot)));
          altered.set(slot);
        }
      }
    }
  }

  /**
   * Gives added clusters their shares, at the cost of those that keep most for their size. A slot
   * passes on one place at most, so that its other keepers are a fast quorum of both its lists.
   */
  void shareWith(List<Seat> added, IntPredicate atRest) {
    boolean moved = true;
    while (moved) {
      moved = false;
      for (Seat taker : added) {
        moved |= load(taker) + 1 <= share(taker) && takePlace(taker, atRest);
      }
    }
  }

  private boolean takePlace(Seat taker, IntPredicate atRest) {
    record Place(int slot, Seat giver) {}
    Optional<Place> best =
        IntStream.range(0, COUNT)
            .filter(
                slot -> atRest.test(slot) && !altered.get(slot) && !slots.get(slot).contains(taker))
            .filter(
                slot ->
                    slots.get(slot).stream().allMatch(seat -> world.serves(seat.getClusterId())))
            .boxed()
            .flatMap(slot -> slots.get(slot).stream().map(giver -> new Place(slot, giver)))
            .filter(place -> load(place.giver()) > share(place.giver()))
            .min(
                Comparator.<Place>comparingDouble(
                        place -> share(place.giver()) - load(place.giver()))
                    .thenComparingDouble(
                        place -> remoteness(without(place.slot(), place.giver()), taker)));
    best.ifPresent(
        place -> {
          slots
              .get(place.slot())
              .replaceAll(keeper -> keeper.equals(place.giver()) ? taker : keeper);
          altered.set(place.slot());
        });
    return best.isPresent();
  }

  private List<Seat> without(int slot, Seat keeper) {
    return slots.get(slot).stream().filter(other -> !other.equals(keeper)).toList();
  }

  /** How many of all places fall to a cluster by its size. */
  private double share(Seat seat) {
    return (double) COUNT * KEEPERS * hosts(seat) / joined.stream().mapToLong(this::hosts).sum();
  }

  private Seat best(List<Seat> slot) {
    return joined.stream()
        .filter(seat -> !slot.contains(seat))
        .min(
            Comparator.<Seat, Boolean>comparing(seat -> !world.serves(seat.getClusterId()))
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
