package io.tenure.check;

import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** One object's broken promises. Only the first of each counts, as the rest tend to follow. */
final class Findings {
  private final Map<Promise, Violation> first = new EnumMap<>(Promise.class);

  void add(Promise promise, Call... evidence) {
    first.putIfAbsent(promise, new Violation(promise, List.of(evidence)));
  }

  Collection<Violation> all() {
    return first.values();
  }
}
