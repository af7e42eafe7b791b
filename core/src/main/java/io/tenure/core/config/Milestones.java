package io.tenure.core.config;

import io.tenure.core.wire.Milestone;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The furthest milestone of each cluster in each of its eras, and in its last few runs there. */
final class Milestones {
  private static final int MOST_RUNS = 8;

  private record Key(String cluster, long era) {
    Key(Milestone milestone) {
      this(milestone.getCluster(), milestone.getEra());
    }
  }

  /** Each list is in order of position. */
  private final Map<Key, List<Milestone>> runs = new LinkedHashMap<>();

  void add(Milestone milestone) {
    if (lacks(milestone)) {
      List<Milestone> known = runs.computeIfAbsent(new Key(milestone), _ -> new ArrayList<>());
      known.removeIf(each -> each.getRun() == milestone.getRun());
      known.add(milestone);
      known.sort(Comparator.comparingLong(Milestone::getPosition));
      if (known.size() > MOST_RUNS) {
        known.removeFirst();
      }
    }
  }

  boolean lacks(Milestone milestone) {
    List<Milestone> known = beside(milestone);
    long least =
        known.stream()
            .filter(each -> each.getRun() == milestone.getRun())
            .mapToLong(Milestone::getPosition)
            .findAny()
            .orElse(known.size() == MOST_RUNS ? known.getFirst().getPosition() : 0);
    return least < milestone.getPosition();
  }

  /** Those that are known of that milestone's cluster and era. */
  List<Milestone> beside(Milestone milestone) {
    return runs.getOrDefault(new Key(milestone), List.of());
  }

  /** One for each cluster and era. */
  List<Milestone> furthest() {
    return runs.values().stream().map(List::getLast).toList();
  }

  List<Milestone> all() {
    return runs.values().stream().flatMap(List::stream).toList();
  }
}
