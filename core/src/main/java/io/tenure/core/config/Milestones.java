package io.tenure.core.config;

import io.tenure.core.wire.Milestone;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The furthest milestone of each cluster in each of its eras. */
final class Milestones {
  private record Key(String cluster, long era) {
    Key(Milestone milestone) {
      this(milestone.getCluster(), milestone.getEra());
    }
  }

  private final Map<Key, Milestone> furthest = new LinkedHashMap<>();

  void add(Milestone milestone) {
    if (lacks(milestone)) {
      furthest.put(new Key(milestone), milestone);
    }
  }

  boolean lacks(Milestone milestone) {
    return furthestOf(milestone) < milestone.getPosition();
  }

  /** The position that is known of that milestone's cluster and era; zero if none is. */
  long furthestOf(Milestone milestone) {
    return furthest.getOrDefault(new Key(milestone), Milestone.getDefaultInstance()).getPosition();
  }

  Collection<Milestone> all() {
    return furthest.values();
  }
}
