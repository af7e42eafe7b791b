package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/**
 * On the controller's leader: the hosts that were lately found slow, and so lead no shards. They
 * stay members, and nothing is copied. A new leader knows of none, and finds any that is still
 * slow.
 */
final class Demotions {
  private static final long DURATION_NANOS = SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Runnable onChange;
  private final SequencedMap<String, Long> sinceNanos = new LinkedHashMap<>();

  Demotions(Scheduler scheduler, Runnable onChange) {
    this.scheduler = scheduler;
    this.onChange = onChange;
  }

  Set<String> hosts() {
    return Set.copyOf(sinceNanos.keySet());
  }

  /** The earliest makes way if there would be more than so many. */
  void add(String host, int most) {
    long now = scheduler.nowNanos();
    sinceNanos.put(host, now);
    while (sinceNanos.size() > most) {
      sinceNanos.pollFirstEntry();
    }
    onChange.run();
    scheduler.after(
        DURATION_NANOS,
        () -> {
          if (sinceNanos.remove(host, now)) {
            onChange.run();
          }
        });
  }
}
