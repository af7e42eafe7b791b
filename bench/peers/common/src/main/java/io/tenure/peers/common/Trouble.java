package io.tenure.peers.common;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Option;

/** Offers five voters an open-loop load while one of them stalls or dies. */
public final class Trouble {
  /** Five, so that a majority is three synced copies, as Tenure has. */
  private static final int VOTERS = 5;

  private static final Duration STALL = Duration.ofMillis(200);
  private static final Duration BETWEEN_STALLS = Duration.ofMillis(800);

  enum Fault {
    CALM,
    FOLLOWER_STALLS,
    LEADER_STALLS,
    LEADER_KILLED
  }

  /** The server that leads, by its number, and a client of it. */
  public record Leader(int index, Peer peer) {}

  /** Starts the servers, and gives a way to find their leader. That throws if there is none. */
  public interface Group {
    Callable<Leader> start(Servers servers, int keys) throws IOException;
  }

  /** Waits are of activations, from when they were due. */
  record Result(Fault fault, int rate, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}

  @Option(
      names = "--fault",
      required = true,
      description = "Measure waits on five voters in place of cycles: ${COMPLETION-CANDIDATES}.")
  Fault fault = Fault.CALM;

  @Option(names = "--rate", description = "With --fault, activations a second.")
  int rate = 2000;

  private final Random random = new Random(1);

  /** When the activations were due whose server failed before it granted them. */
  private final Queue<Long> unanswered = new ConcurrentLinkedQueue<>();

  /** Each cycle has a new object, since one that a failure cut short stays owned. */
  private int nextKey;

  public Object measure(Driver driver, Group group, Duration warmUp, Duration span)
      throws Exception {
    int keys = Math.toIntExact(3L * rate * (warmUp.plus(span).toSeconds() + 10));
    try (var servers = driver.servers(VOTERS)) {
      Callable<Leader> finder = group.start(servers, keys);
      var cycles = new Cycles(servers.await(finder).peer(), keys, driver.stateBytes);
      offer(cycles, finder, warmUp);
      int leader = servers.await(finder).index();
      var striker = Executors.newSingleThreadExecutor();
      try {
        var _ = striker.submit(() -> strike(servers, leader));
        Histogram micros = offer(cycles, finder, span);
        return new Result(
            fault,
            rate,
            micros.getValueAtPercentile(50) / 1e3,
            micros.getValueAtPercentile(99) / 1e3,
            micros.getValueAtPercentile(99.9) / 1e3,
            micros.getMaxValue() / 1e3);
      } finally {
        striker.shutdownNow();
      }
    }
  }

  private Fault strike(Servers servers, int leader) throws IOException, InterruptedException {
    int victim = fault == Fault.FOLLOWER_STALLS ? (leader + 1) % VOTERS : leader;
    if (fault == Fault.LEADER_KILLED) {
      servers.signal(victim, "KILL");
    }
    while (fault == Fault.FOLLOWER_STALLS || fault == Fault.LEADER_STALLS) {
      servers.signal(victim, "STOP");
      Thread.sleep(STALL);
      servers.signal(victim, "CONT");
      Thread.sleep(BETWEEN_STALLS);
    }
    return fault;
  }

  private Histogram offer(Cycles cycles, Callable<Leader> finder, Duration span) throws Exception {
    var micros = new ConcurrentHistogram(TimeUnit.MINUTES.toMicros(1), 3);
    Queue<CompletableFuture<?>> begun = new ConcurrentLinkedQueue<>();
    long began = System.nanoTime();
    for (long due = began; due - began < span.toNanos(); ) {
      LockSupport.parkNanos(due - System.nanoTime());
      if (!unanswered.isEmpty()) {
        cycles.redirect(awaitLeader(finder));
        for (int left = unanswered.size(); left > 0; left--) {
          begun.add(begin(cycles, unanswered.remove(), micros));
        }
      }
      begun.add(begin(cycles, due, micros));
      due += (long) (random.nextExponential() * 1e9 / rate);
    }
    CompletableFuture.allOf(begun.toArray(CompletableFuture[]::new)).get(1, TimeUnit.MINUTES);
    return micros;
  }

  private CompletableFuture<?> begin(Cycles cycles, long due, Histogram micros) {
    var granted = new AtomicBoolean();
    return cycles
        .run(
            new int[] {nextKey++},
            _ -> {
              granted.set(true);
              micros.recordValue(Math.max(0, System.nanoTime() - due) / 1000);
            })
        .exceptionally(
            failure -> {
              if (!(failure.getCause() instanceof Peer.Unavailable)) {
                throw new IllegalStateException(failure);
              }
              if (!granted.get()) {
                unanswered.add(due);
              }
              return null;
            });
  }

  /** Asks far more often than {@link Servers#await}, whose pauses would count against the peer. */
  private static Peer awaitLeader(Callable<Leader> finder) throws Exception {
    for (int tries = 3000; ; tries--) {
      try {
        return finder.call().peer();
      } catch (IOException noLeader) {
        if (tries == 0) {
          throw noLeader;
        }
        Thread.sleep(10);
      }
    }
  }
}
