package io.tenure.core.shard;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Complaints about hosts that do answer the leader, so that the fault may lie at either end. */
final class Disputes {
  private record Dispute(String reporter, String accused) {}

  private final Map<Dispute, Integer> heard = new LinkedHashMap<>();

  boolean isEmpty() {
    return heard.isEmpty();
  }

  void add(String reporter, String accused) {
    heard.merge(new Dispute(reporter, accused), 1, Integer::sum);
  }

  void clear() {
    heard.clear();
  }

  /**
   * The host in most disputes, or of two in as many the one more accused. A complaint that was not
   * repeated was a hiccup, and gets nobody blamed.
   */
  @Nullable String commonFactor(Predicate<String> usable) {
    List<Dispute> open =
        heard.keySet().stream()
            .filter(dispute -> usable.test(dispute.reporter()) && usable.test(dispute.accused()))
            .toList();
    var weights = new TreeMap<String, Long>();
    long involved = open.size() + 1L;
    for (Dispute dispute : open) {
      weights.merge(dispute.reporter(), involved, Long::sum);
      weights.merge(dispute.accused(), involved + 1, Long::sum);
    }
    return open.stream()
        .filter(dispute -> heard.getOrDefault(dispute, 0) > 1)
        .flatMap(dispute -> List.of(dispute.accused(), dispute.reporter()).stream())
        .max(Comparator.comparingLong(host -> weights.getOrDefault(host, 0L)))
        .orElse(null);
  }
}
