package io.tenure.core.layout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a host that has just started, or recovered, its work a little at a time. A new process runs
 * many times slower until Java has compiled it, and only work makes that happen. So it warms up on
 * a hundredth of its share, which no percentile shows: first as a backup, then as a primary.
 *
 * <p>A shard that has no other host to go to does not wait for this.
 */
final class Ramp {
  /** How often to plan while some host is warming up. */
  static final long STEP_NANOS = MILLISECONDS.toNanos(500);

  private static final long REPLICAS_NANOS = SECONDS.toNanos(10);
  private static final long PRIMARIES_NANOS = SECONDS.toNanos(20);
  private static final double DOUBLING_NANOS = MILLISECONDS.toNanos(1_500);
  // So that a table with few shards makes progress too.
  private static final long ONE_MORE_NANOS = SECONDS.toNanos(2);

  /** For how long each host that is warming up has been well. */
  record Ages(Map<String, Long> nanos) {
    static final Ages ALL_WARM = new Ages(Map.of());

    boolean warming(String host) {
      return nanos.containsKey(host);
    }

    /** Whether it has yet to be allowed all its replicas. */
    boolean filling(String host) {
      return nanos.getOrDefault(host, REPLICAS_NANOS) < REPLICAS_NANOS;
    }

    /** The most replicas of a table that it should have by now, if hosts have this many each. */
    int replicas(String host, double average) {
      return allowed(host, average, REPLICAS_NANOS);
    }

    int primaries(String host, double average) {
      return allowed(host, average, PRIMARIES_NANOS);
    }

    private int allowed(String host, double average, long fullNanos) {
      long age = nanos.getOrDefault(host, fullNanos);
      double share = StrictMath.pow(2, (age - fullNanos) / DOUBLING_NANOS);
      return age >= fullNanos
          ? Integer.MAX_VALUE
          : (int) Math.ceil(share * average) + (int) (age / ONE_MORE_NANOS);
    }
  }

  private Map<Peer, Long> wellSinceNanos = Map.of();
  private boolean known;

  /** A new leader takes the hosts that it finds to be warm. */
  void forget() {
    known = false;
  }

  Ages ages(List<Peer> well, long nowNanos) {
    var since = new HashMap<Peer, Long>();
    var ages = new HashMap<String, Long>();
    for (Peer host : well) {
      long began = known ? wellSinceNanos.getOrDefault(host, nowNanos) : nowNanos - PRIMARIES_NANOS;
      since.put(host, began);
      if (nowNanos - began < PRIMARIES_NANOS) {
        ages.put(host.name(), nowNanos - began);
      }
    }
    wellSinceNanos = since;
    known = true;
    return new Ages(ages);
  }
}
