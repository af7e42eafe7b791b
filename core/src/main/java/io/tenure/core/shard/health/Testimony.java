package io.tenure.core.shard.health;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Who is making one kind of complaint about whom, and for how long they have kept it up. */
final class Testimony {
  private record Span(long firstNanos, long lastNanos) {}

  private final Map<String, Map<String, Span>> byAccused = new LinkedHashMap<>();

  void add(String witness, String accused, long nowNanos) {
    byAccused
        .computeIfAbsent(accused, _ -> new LinkedHashMap<>())
        .merge(
            witness,
            new Span(nowNanos, nowNanos),
            (old, _) -> new Span(old.firstNanos(), nowNanos));
  }

  /** Forgets the complaints that have not been repeated since then, and those of no account. */
  void keep(long sinceNanos, Predicate<String> witnesses, Predicate<String> accused) {
    byAccused.keySet().removeIf(accused.negate());
    for (Map<String, Span> spans : byAccused.values()) {
      spans.keySet().removeIf(witnesses.negate());
      spans.values().removeIf(span -> span.lastNanos() - sinceNanos < 0);
    }
    byAccused.values().removeIf(Map::isEmpty);
  }

  void dismiss(String accused) {
    byAccused.remove(accused);
  }

  boolean accuses(String host) {
    return byAccused.containsKey(host);
  }

  boolean isEmpty() {
    return byAccused.isEmpty();
  }

  /** Those with the most witnesses first, since a verdict on one may explain the other charges. */
  List<String> accused() {
    return byAccused.keySet().stream()
        .sorted((one, other) -> witnesses(other).size() - witnesses(one).size())
        .toList();
  }

  Set<String> witnesses(String accused) {
    return byAccused.getOrDefault(accused, Map.of()).keySet();
  }

  /** The longest for which any witness has kept its complaint up. */
  long keptUpNanos(String accused) {
    return byAccused.getOrDefault(accused, Map.of()).values().stream()
        .mapToLong(span -> span.lastNanos() - span.firstNanos())
        .max()
        .orElse(0);
  }

  /** The hosts that it accuses or is accused by. */
  Set<String> opponents(String host) {
    var opponents = new LinkedHashSet<>(witnesses(host));
    byAccused.forEach(
        (accused, spans) -> {
          if (spans.containsKey(host)) {
            opponents.add(accused);
          }
        });
    return opponents;
  }
}
