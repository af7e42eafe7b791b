package io.tenure.core.work;

import io.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The objects that a host has lately been asked about most, and its slowest calls. */
public final class Spotlight {
  private static final long WINDOW_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int SHOWN = 20;
  private static final int MOST_COUNTED = 512;

  /** A prime, so that it keeps step with no caller's cycle. */
  private static final int SAMPLED_ONE_IN = 17;

  private static final Comparator<Slow> QUICKEST = Comparator.comparingDouble(Slow::totalMs);

  private final Scheduler clock;
  private Window last;
  private Window current;
  private long calls;

  /** An estimate from a sample, which finds any object that has a few calls in a thousand. */
  public record Hot(String object, long calls) {}

  /**
   * One call, and where its time went.
   *
   * @param queuedMs waiting for the host's thread
   * @param routingMs finding the shard's primary, or at another host that it was passed to
   * @param servingMs at the object: behind its owner or other calls, moving it, and committing
   */
  public record Slow(
      String object,
      String call,
      String outcome,
      double totalMs,
      double queuedMs,
      double routingMs,
      double servingMs) {}

  /** Of the last half to whole minute, worst first. */
  public record Top(List<Hot> hottest, List<Slow> slowest) {}

  private record Window(long sinceNanos, Map<String, Long> samples, PriorityQueue<Slow> slowest) {
    Window(long sinceNanos) {
      this(sinceNanos, new HashMap<>(), new PriorityQueue<>(QUICKEST));
    }
  }

  Spotlight(Scheduler clock) {
    this.clock = clock;
    last = new Window(clock.nowNanos());
    current = new Window(clock.nowNanos());
  }

  /** Counts a call. True if its object is to be {@linkplain #sample sampled}. */
  public boolean wantsSample() {
    return ++calls % SAMPLED_ONE_IN == 0;
  }

  /** Misra and Gries's count: when it is full, every object loses one. */
  public void sample(String object) {
    Map<String, Long> samples = window().samples();
    samples.merge(object, 1L, Long::sum);
    if (samples.size() > MOST_COUNTED) {
      samples.replaceAll((_, count) -> count - 1);
      samples.values().removeIf(count -> count == 0);
    }
  }

  public boolean isSlow(long nanos) {
    PriorityQueue<Slow> slowest = window().slowest();
    return slowest.size() < SHOWN || nanos / 1e6 > slowest.element().totalMs();
  }

  public void add(Slow call) {
    PriorityQueue<Slow> slowest = window().slowest();
    slowest.add(call);
    if (slowest.size() > SHOWN) {
      slowest.remove();
    }
  }

  public Top top() {
    var samples = new TreeMap<>(window().samples());
    last.samples().forEach((object, count) -> samples.merge(object, count, Long::sum));
    return new Top(
        samples.entrySet().stream()
            .filter(each -> each.getValue() > 1)
            .map(each -> new Hot(each.getKey(), each.getValue() * SAMPLED_ONE_IN))
            .sorted(Comparator.comparingLong(Hot::calls).reversed())
            .limit(SHOWN)
            .toList(),
        Stream.concat(last.slowest().stream(), current.slowest().stream())
            .sorted(QUICKEST.reversed())
            .limit(SHOWN)
            .toList());
  }

  private Window window() {
    long age = clock.nowNanos() - current.sinceNanos();
    if (age > WINDOW_NANOS) {
      last = age > 2 * WINDOW_NANOS ? new Window(0) : current;
      current = new Window(clock.nowNanos() - age % WINDOW_NANOS);
    }
    return current;
  }
}
