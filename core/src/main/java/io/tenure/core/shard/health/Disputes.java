package io.tenure.core.shard.health;

import io.tenure.core.port.Lane;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Complaints about hosts that do answer the leader, so that the fault may lie at either end. */
final class Disputes {
  private record Dispute(String reporter, String accused) {}

  private record Span(long firstNanos, long lastNanos) {}

  private final Map<Dispute, Span> heard = new LinkedHashMap<>();
  private final ToLongFunction<String> graceNanos;

  Disputes(ToLongFunction<String> graceNanos) {
    this.graceNanos = graceNanos;
  }

  /** Either end may be the one that is short of CPU. */
  long graceNanos(String reporter, String accused) {
    return Math.max(graceNanos.applyAsLong(reporter), graceNanos.applyAsLong(accused));
  }

  boolean isEmpty() {
    return heard.isEmpty();
  }

  void add(String reporter, String accused, long nowNanos) {
    heard.merge(
        new Dispute(reporter, accused),
        new Span(nowNanos, nowNanos),
        (old, fresh) -> new Span(old.firstNanos(), nowNanos));
  }

  /** Forgets the complaints that have not been repeated for so long. */
  void dropLapsed(long nowNanos, long gapNanos) {
    heard
        .entrySet()
        .removeIf(
            each -> nowNanos - each.getValue().lastNanos() > gapNanos + grace(each.getKey()) / 4);
  }

  /**
   * The host in most disputes, or of two in as many the one more accused. A complaint that was not
   * kept up for so long was a hiccup, and gets nobody blamed.
   */
  @Nullable String commonFactor(Predicate<String> usable, long keptUpNanos) {
    Predicate<Dispute> standing =
        dispute -> usable.test(dispute.reporter()) && usable.test(dispute.accused());
    List<Dispute> open = heard.keySet().stream().filter(standing).toList();
    var weights = new TreeMap<String, Long>();
    long involved = open.size() + 1L;
    for (Dispute dispute : open) {
      weights.merge(dispute.reporter(), involved, Long::sum);
      weights.merge(dispute.accused(), involved + 1, Long::sum);
    }
    return heard.entrySet().stream()
        .filter(
            each ->
                each.getValue().lastNanos() - each.getValue().firstNanos()
                    >= keptUpNanos + Lane.DATA.graces() * grace(each.getKey()))
        .map(Map.Entry::getKey)
        .filter(standing)
        .flatMap(dispute -> List.of(dispute.accused(), dispute.reporter()).stream())
        .max(Comparator.comparingLong(host -> weights.getOrDefault(host, 0L)))
        .orElse(null);
  }

  private long grace(Dispute dispute) {
    return graceNanos(dispute.reporter(), dispute.accused());
  }
}
