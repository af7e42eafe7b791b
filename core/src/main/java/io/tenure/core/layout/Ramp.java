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
 * <p>A shard that has lost a host, or has no other to go to, does not wait for that.
 */
final class Ramp {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(500);

  // Just after its start a process is still loading the map and its classes, and answers very late.
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long REPLICAS_NANOS = SECONDS.toNanos(10);
  private static final long PRIMARIES_NANOS = SECONDS.toNanos(20);
  private static final double DOUBLING_NANOS = MILLISECONDS.toNanos(1_500);
  // So that a table with few shards makes progress too.
  private static final long ONE_MORE_NANOS = SECONDS.toNanos(2);

  /** For how long each host that is warming up has been well. */
  record Ages(Map<String, Long> nanos) {
    static final Ages ALL_WARM = new Ages(Map.of());

    /** How long until the next plan; {@link Long#MAX_VALUE} if none is needed. */
    long steadyNanos() {
      return nanos.isEmpty() ? Long.MAX_VALUE : STEP_NANOS;
    }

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
      if (age < IDLE_NANOS) {
        return 0;
      }
      double share = StrictMath.pow(2, (age - fullNanos) / DOUBLING_NANOS);
      return age >= fullNanos
          ? Integer.MAX_VALUE
          : (int) Math.ceil(share * average) + (int) (age / ONE_MORE_NANOS);
    }
  }

  private Map<Peer, Long> wellSinceNanos = Map.of();
  private boolean known;

  /** The hosts that are next noted as well are taken to be warm. */
  void forget() {
    known = false;
  }

  void noteWell(List<Peer> well, long nowNanos) {
    var since = new HashMap<Peer, Long>();
    for (Peer host : well) {
      since.put(
          host, known ? wellSinceNanos.getOrDefault(host, nowNanos) : nowNanos - PRIMARIES_NANOS);
    }
    wellSinceNanos = since;
    known = true;
  }

  Ages ages(long nowNanos) {
    var ages = new HashMap<String, Long>();
    wellSinceNanos.forEach(
        (host, began) -> {
          if (nowNanos - began < PRIMARIES_NANOS) {
            ages.put(host.name(), nowNanos - began);
          }
        });
    return new Ages(ages);
  }
}
