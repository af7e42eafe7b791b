package io.tenure.host.monitor;

import io.tenure.core.wire.CallCounts;
import io.tenure.core.wire.ClassCount;
import io.tenure.core.wire.ClusterLoad;
import io.tenure.core.wire.HostLoad;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * One poll of a cluster's hosts. A process counts only if it answered the poll before too, so a
 * restart or a missed answer shows as fewer hosts, and never as a spike.
 */
final class LoadRound {
  private final long atNanos;
  private final long spanNanos;
  private final Map<Long, CallCounts> before;
  private final Map<Long, CallCounts> byIncarnation = new HashMap<>();
  private final long[] waits = new long[Wait.COUNT * Buckets.COUNT];
  private final Map<Integer, ClassCount> classes = new TreeMap<>();
  private long answered;
  private long failed;
  private int hosts;

  private LoadRound(long atNanos, long spanNanos, Map<Long, CallCounts> before) {
    this.atNanos = atNanos;
    this.spanNanos = spanNanos;
    this.before = before;
  }

  static LoadRound none() {
    return new LoadRound(0, 0, new HashMap<>());
  }

  LoadRound next(long nowNanos) {
    return new LoadRound(nowNanos, byIncarnation.isEmpty() ? 0 : nowNanos - atNanos, byIncarnation);
  }

  void add(HostLoad load) {
    load.getClassesList().forEach(each -> classes.merge(each.getTable(), each, ClassCounter::sum));
    CallCounts now = load.getCounts();
    if (!Buckets.areIn(now)) {
      return;
    }
    byIncarnation.put(load.getIncarnation(), now);
    CallCounts then = before.remove(load.getIncarnation());
    if (then != null) {
      hosts++;
      answered += now.getAnswered() - then.getAnswered();
      failed += now.getFailed() - then.getFailed();
      for (int slot = 0; slot < waits.length; slot++) {
        waits[slot] += Buckets.waits(now, slot) - Buckets.waits(then, slot);
      }
    }
  }

  ClusterLoad result() {
    var counts = CallCounts.newBuilder().setAnswered(answered).setFailed(failed);
    Arrays.stream(waits).forEach(counts::addWaits);
    return ClusterLoad.newBuilder()
        .setSpanNanos(spanNanos)
        .setHosts(hosts)
        .setCounts(counts)
        .addAllClasses(classes.values())
        .build();
  }
}
