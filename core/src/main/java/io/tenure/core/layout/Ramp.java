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
 * <p>A host that is stopping loses its work a little at a time too. Calls wait while their shard
 * changes its term, and a few shards do that much sooner than hundreds together.
 *
 * <p>A shard that has lost a host, or has no other to go to, does not wait for either.
 */
final class Ramp {
  /** How often to plan while some host is warming up, and while one is stopping. */
  static final long STEP_NANOS = MILLISECONDS.toNanos(500);

  static final long STOPPING_STEP_NANOS = MILLISECONDS.toNanos(50);
  private static final long STOPPING_NANOS = MILLISECONDS.toNanos(1_500);

  // Just after its start a process is still loading the map and its classes, and answers very late.
  private static final long IDLE_NANOS = MILLISECONDS.toNanos(1_500);
  private static final long REPLICAS_NANOS = SECONDS.toNanos(10);
  private static final long PRIMARIES_NANOS = SECONDS.toNanos(20);
  private static final double DOUBLING_NANOS = MILLISECONDS.toNanos(1_500);
  // So that a table with few shards makes progress too.
  private static final long ONE_MORE_NANOS = SECONDS.toNanos(2);

  /**
   * How far the hosts on a ramp have got.
   *
   * @param nanos for how long each host that is warming up has been well
   * @param stoppingNanos for how long each has been stopping, of those that may still keep some
   *     work
   */
  record Ages(Map<String, Long> nanos, Map<String, Long> stoppingNanos) {
    static final Ages ALL_WARM = new Ages(Map.of(), Map.of());

    /** Whether it is stopping, and keeps for now the shard that is so far through its table. */
    boolean stillKeeps(String host, double fraction) {
      double elapsed = (double) stoppingNanos.getOrDefault(host, STOPPING_NANOS) / STOPPING_NANOS;
      // Slowly at first, since the other hosts may not have compiled this path yet.
      return fraction >= elapsed * elapsed;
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
  private Map<Peer, Long> stoppingSinceNanos = Map.of();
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

  Ages ages(List<Peer> stopping, long nowNanos) {
    var ages = new HashMap<String, Long>();
    wellSinceNanos.forEach(
        (host, began) -> {
          if (nowNanos - began < PRIMARIES_NANOS) {
            ages.put(host.name(), nowNanos - began);
          }
        });
    return new Ages(ages, stoppingAges(stopping, nowNanos));
  }

  private Map<String, Long> stoppingAges(List<Peer> stopping, long nowNanos) {
    var since = new HashMap<Peer, Long>();
    var ages = new HashMap<String, Long>();
    for (Peer host : stopping) {
      long began = stoppingSinceNanos.getOrDefault(host, nowNanos);
      since.put(host, began);
      if (nowNanos - began < STOPPING_NANOS) {
        ages.put(host.name(), nowNanos - began);
      }
    }
    stoppingSinceNanos = since;
    return ages;
  }
}
