package io.tenure.sim.run;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which purses of a {@link Market} may have each item, going by what was sent and answered. */
final class Whereabouts {
  /** By item and purse, the last time at which a call may have put it there. */
  private final Map<String, Map<Catalog.Name, Long>> places = new HashMap<>();

  void mayBeIn(Catalog.Name purse, List<String> items, long nowNanos) {
    items.forEach(item -> placesOf(item).put(purse, nowNanos));
  }

  /** A write of the purse that was sent then, with those items in its state, is acknowledged. */
  void wereIn(Catalog.Name purse, List<String> items, long sentNanos) {
    for (String item : items) {
      placesOf(item).values().removeIf(nanos -> nanos < sentNanos);
      placesOf(item).putIfAbsent(purse, sentNanos);
    }
  }

  boolean mayBeInAny(String item, Set<Catalog.Name> purses) {
    return !Collections.disjoint(placesOf(item).keySet(), purses);
  }

  private Map<Catalog.Name, Long> placesOf(String item) {
    return places.computeIfAbsent(item, _ -> new HashMap<>());
  }
}
