package io.tenure.cli.load;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.load.Region.Pool;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes a process's drivers through the phases together, saying how far they are. */
record Run(Workload workload, List<Driver> drivers, Consumer<String> progress) {
  private static final int PROGRESS_SECONDS = 5;

  void connect() throws InterruptedException {
    await(Driver::connect, () -> "Connecting");
  }

  void requireClasses(List<String> classes) throws InterruptedException {
    for (String name : classes) {
      await(driver -> driver.requireClass(name), () -> "Looking for the class " + name);
    }
  }

  void preload(long existing) throws InterruptedException {
    var done = new LongAdder();
    Supplier<String> status = announce("Preloading", done, Pool.values());
    for (Pool pool : Pool.values()) {
      await(driver -> driver.preload(pool, existing, done), status);
    }
  }

  void readBack() throws InterruptedException {
    var done = new LongAdder();
    Supplier<String> status = announce("Reading back", done, Pool.values());
    for (Pool pool : Pool.values()) {
      await(driver -> driver.readBack(pool, done), status);
    }
  }

  /** The measured window starts on a whole second, so that the series of processes line up. */
  void offer(@Nullable Instant startAt) throws InterruptedException {
    holdResidents();
    Instant now = Instant.now();
    long nowNanos = System.nanoTime();
    if (startAt != null && startAt.plus(workload.warmup).isBefore(now)) {
      throw CommandFailure.refused(
          "--start-at and the warm-up passed before this process was ready, at " + now);
    }
    Instant from =
        (startAt == null ? now : startAt)
            .plus(workload.warmup)
            .plusNanos(999_999_999)
            .truncatedTo(ChronoUnit.SECONDS);
    long fromNanos = nowNanos + Duration.between(now, from).toNanos();
    long seconds = workload.duration.toSeconds();
    var timing =
        new Meter.Timing(
            fromNanos, fromNanos + TimeUnit.SECONDS.toNanos(seconds), from.getEpochSecond());
    // A process that is late shortens its warm-up, and does not make up the arrivals that it
    // missed.
    long startNanos = nowNanos + Math.max(0, fromNanos - workload.warmup.toNanos() - nowNanos);
    progress.accept("Measuring for " + seconds + " s from " + from);
    await(
        driver -> driver.run(startNanos, timing),
        () -> {
          long passed = Duration.between(from, Instant.now()).toSeconds();
          return passed < 0
              ? "Measuring starts in " + -passed + " s"
              : passed < seconds ? passed + " of " + seconds + " s" : "Waiting for the last calls";
        });
  }

  Results finish() {
    Results results = Results.empty();
    drivers.forEach(driver -> driver.finish(results));
    return results;
  }

  private void holdResidents() throws InterruptedException {
    var done = new LongAdder();
    Supplier<String> status =
        announce("Activating the objects held throughout", done, Pool.RESIDENT);
    await(driver -> driver.holdResidents(done), status);
  }

  /** Says how many objects the pools have, and returns what to say while they are worked on. */
  private Supplier<String> announce(String doing, LongAdder done, Pool... pools) {
    long total =
        Stream.of(pools)
            .mapToLong(pool -> drivers.stream().mapToLong(driver -> driver.count(pool)).sum())
            .sum();
    if (total > 0) {
      progress.accept(doing + ": " + total);
    }
    return () -> doing + ": " + done + " of " + total;
  }

  private void await(Function<Driver, CompletableFuture<?>> phase, Supplier<String> status)
      throws InterruptedException {
    CompletableFuture<?> all = Driver.all(drivers.stream().map(phase));
    while (true) {
      try {
        all.get(PROGRESS_SECONDS, TimeUnit.SECONDS);
        return;
      } catch (TimeoutException stillGoing) {
        progress.accept(status.get());
      } catch (ExecutionException failed) {
        throw CommandFailure.unwrap(failed);
      }
    }
  }
}
