package io.tenure.host.tls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.core.port.Probe;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Does the arithmetic of handshakes, off the threads that serve calls.
 *
 * <p>Its processor time is charged to a token bucket and to the caller's address, and is refunded
 * once the caller has shown a certificate. So strangers are limited, and a fleet is not. While the
 * bucket is empty callers wait.
 *
 * <p>A handshake that has begun goes first, since only its end brings the refund. Then comes the
 * address that owes least, and then a caller that has the time left to finish.
 */
final class Handshakes {
  private static final int THREADS = 2;

  private static final long BURST_NANOS = SECONDS.toNanos(1);
  private static final long DEBT_HALF_LIFE_NANOS = SECONDS.toNanos(10);
  private static final long LEAST_DEBT_NANOS = 100_000;

  /** A caller that has waited longer may hang up before it is through. */
  private static final long FRESH_NANOS = MILLISECONDS.toNanos(500);

  /** An address. */
  private static final class Source {
    long debtNanos;
    int connections;
  }

  private record Step(Handshake handshake, Runnable work, boolean first, long queuedAt) {
    /** The fresh in their order, and then the latest of the rest. */
    long rankByAge(long now) {
      long waited = now - queuedAt;
      return waited < FRESH_NANOS ? -waited : waited;
    }
  }

  private final Probe probe;

  /** In processors: how fast the bucket fills. */
  private final double share;

  private final Map<InetAddress, Source> sources = new HashMap<>();
  private final Map<Handshake, Step> waiting = new LinkedHashMap<>();
  private long creditNanos = BURST_NANOS;
  private long filledAt = System.nanoTime();
  private long halvedAt = filledAt;

  Handshakes(Probe probe, int processors) {
    share = Math.min(1, processors / 4.0);
    this.probe = probe;
    var threads = new DefaultThreadFactory("handshake", true);
    for (int i = 0; i < THREADS; i++) {
      threads.newThread(this::work).start();
    }
  }

  synchronized Handshake acceptedFrom(InetAddress caller) {
    refill();
    return new Handshake(sources.computeIfAbsent(caller, _ -> new Source()), false);
  }

  synchronized Handshake dialled() {
    return new Handshake(new Source(), true);
  }

  /** One connection's, which gives it one step at a time. */
  final class Handshake implements Executor {
    private final Source source;
    private boolean begun;
    private boolean free;
    private long costNanos;

    private Handshake(Source source, boolean free) {
      this.source = source;
      this.free = free;
      source.connections++;
    }

    @Override
    public void execute(Runnable step) {
      synchronized (Handshakes.this) {
        waiting.put(this, new Step(this, step, !begun, System.nanoTime()));
        if (!free && creditNanos <= 0) {
          probe.count("tls_handshake_delayed");
        }
        begun = true;

        Handshakes.this.notifyAll();
      }
    }

    /** The caller has shown a certificate. */
    void proved() {
      synchronized (Handshakes.this) {
        charge(-costNanos);
        free = true;
        Handshakes.this.notifyAll();
      }
    }

    void closed() {
      synchronized (Handshakes.this) {
        waiting.remove(this);
        source.connections--;
      }
    }

    private void charge(long nanos) {
      synchronized (Handshakes.this) {
        if (!free) {
          costNanos += nanos;
          creditNanos -= nanos;
          source.debtNanos = Math.max(0, source.debtNanos + nanos);
        }
      }
    }
  }

  private void work() {
    ThreadMXBean meter = ManagementFactory.getThreadMXBean();
    try {
      while (true) {
        Step step = take();
        long before = meter.getCurrentThreadCpuTime();
        step.work().run();
        step.handshake().charge(meter.getCurrentThreadCpuTime() - before);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized Step take() throws InterruptedException {
    Step step;
    while ((step = next()) == null) {
      NANOSECONDS.timedWait(
          this, waiting.isEmpty() ? Long.MAX_VALUE : (long) ((1 - creditNanos) / share));
    }
    waiting.remove(step.handshake());
    return step;
  }

  private @Nullable Step next() {
    refill();
    long now = filledAt;
    return waiting.values().stream()
        .filter(step -> step.handshake().free || creditNanos > 0)
        .min(
            Comparator.comparing((Step step) -> !step.handshake().free)
                .thenComparing(Step::first)
                .thenComparingLong(step -> step.handshake().source.debtNanos)
                .thenComparingLong(step -> step.rankByAge(now)))
        .orElse(null);
  }

  private void refill() {
    long now = System.nanoTime();
    creditNanos = Math.min(BURST_NANOS, creditNanos + (long) ((now - filledAt) * share));
    filledAt = now;
    if (now - halvedAt > DEBT_HALF_LIFE_NANOS) {
      halvedAt = now;
      sources.values().forEach(source -> source.debtNanos /= 2);
      sources
          .values()
          .removeIf(source -> source.connections == 0 && source.debtNanos < LEAST_DEBT_NANOS);
    }
  }
}
