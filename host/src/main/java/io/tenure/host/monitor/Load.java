package io.tenure.host.monitor;

import io.tenure.core.wire.CallCounts;
import io.tenure.core.wire.ClusterLoad;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The last few seconds' calls in one or more clusters. Rates are per second.
 *
 * @param hosts how many the figures cover
 * @param waits by kind; a kind that did not occur is left out
 */
record Load(
    int hosts,
    double calls,
    double failed,
    double activations,
    double writes,
    Map<String, Waits> waits) {

  record Waits(double rate, double p50Ms, double p99Ms) {}

  /** Whether there is anything to go by: the first poll after a pause only sets the baseline. */
  static boolean isMeasured(ClusterLoad load) {
    return load.getHosts() > 0 && load.getSpanNanos() > 0 && Buckets.areIn(load.getCounts());
  }

  /** Clusters measure over different spans, so rates are added and not counts. */
  static Load of(Collection<ClusterLoad> clusters) {
    var waits = new LinkedHashMap<String, Waits>();
    double activations = 0;
    double writes = 0;
    for (Wait wait : Wait.values()) {
      double[] rates = new double[Buckets.COUNT];
      Arrays.setAll(
          rates,
          bucket -> rate(clusters, counts -> Buckets.waits(counts, Buckets.slot(wait, bucket))));
      double rate = Arrays.stream(rates).sum();
      if (rate > 0) {
        waits.put(
            wait.label(),
            new Waits(rate, Buckets.quantileMs(rates, 0.5), Buckets.quantileMs(rates, 0.99)));
      }
      if (wait == Wait.WRITE) {
        writes = rate;
      } else {
        activations += rate;
      }
    }
    return new Load(
        clusters.stream().mapToInt(ClusterLoad::getHosts).sum(),
        rate(clusters, CallCounts::getAnswered),
        rate(clusters, CallCounts::getFailed),
        activations,
        writes,
        waits);
  }

  private static double rate(Collection<ClusterLoad> clusters, ToLongFunction<CallCounts> count) {
    double rate = 0;
    for (ClusterLoad load : clusters) {
      rate += count.applyAsLong(load.getCounts()) * 1e9 / load.getSpanNanos();
    }
    return rate;
  }
}
