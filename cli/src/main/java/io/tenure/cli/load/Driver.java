package io.tenure.cli.load;

import io.tenure.client.ClientCore;
import io.tenure.client.Observer;
import io.tenure.client.Options;
import io.tenure.client.net.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One thread's sites, one in each cluster that the process drives, through the phases of a run. */
final class Driver implements AutoCloseable {
  /** Arrivals closer than this start together, or waking would cost more than the calls. */
  private static final long SHORTEST_PARK_NANOS = 50_000;

  /** Then answers get a turn, so that a thread that has fallen behind still renews its sessions. */
  private static final int ARRIVALS_PER_TURN = 1_024;

  private static final long IDLE_CHECK_NANOS = 20_000_000;

  private final EventLoop loop;
  private final Workload workload;
  private final Stripe stripe;
  private final SplittableRandom random;
  private final Map<Integer, Traffic> traffic = new LinkedHashMap<>();
  private boolean arriving;

  Driver(
      Workload workload,
      List<Region> regions,
      Stripe stripe,
      @Nullable SSLContext tls,
      Function<String, Observer> observers) {
    loop = new EventLoop(tls);
    this.workload = workload;
    this.stripe = stripe;
    List<String> driven = regions.stream().filter(Region::driven).map(Region::name).toList();
    random = new SplittableRandom(workload.seed << 32 ^ Objects.hash(driven, stripe.number()));
    var draws = new Draws(workload, random.split());
    Map<Region, List<Options>> choices =
        regions.stream()
            .filter(Region::driven)
            .collect(Collectors.toMap(own -> own, own -> choices(regions, own, observers)));
    CompletableFuture.runAsync(
            () -> {
              for (Region region : regions) {
                if (region.driven()) {
                  var servers = new Servers(loop, Objects.requireNonNull(choices.get(region)));
                  var site = new Site(loop, region, stripe, draws, servers);
                  traffic.put(regions.indexOf(region), new Traffic(site, regions, traffic::get));
                }
              }
            },
            loop)
        .join();
  }

  CompletableFuture<?> connect() {
    return forEach(at -> at.site().servers.connect());
  }

  CompletableFuture<?> requireClass(String name) {
    return forEach(at -> at.site().servers.requireClass(name));
  }

  long count(Region.Pool pool) {
    return traffic.values().stream().mapToLong(at -> at.site().count(pool)).sum();
  }

  CompletableFuture<?> preload(Region.Pool pool, long existing, LongAdder progress) {
    return forEach(at -> Preload.create(at.site(), pool, existing, progress));
  }

  CompletableFuture<?> readBack(Region.Pool pool, LongAdder progress) {
    return forEach(at -> Preload.readBack(at.site(), pool, progress));
  }

  CompletableFuture<?> holdResidents(LongAdder progress) {
    return forEach(at -> Preload.holdResidents(at.site(), progress));
  }

  /** Offers the load from {@code startNanos}, and completes when the last visit has ended. */
  CompletableFuture<?> run(long startNanos, Meter.Timing timing) {
    var finished = new CompletableFuture<Boolean>();
    loop.execute(() -> traffic.values().forEach(at -> at.site().meter.measure(timing)));
    Thread.ofPlatform()
        .daemon()
        .name("load-pacer")
        .uncaughtExceptionHandler((thread, failure) -> finished.completeExceptionally(failure))
        .start(
            () -> {
              parkUntil(startNanos);
              switch (workload.mode) {
                case OPEN -> pace(startNanos, timing);
                case CYCLES -> loop.execute(() -> startCycles(timing.toNanos()));
              }
              parkUntil(timing.toNanos());
              loop.execute(() -> whenIdle(finished));
            });
    return finished;
  }

  /** Ends the sessions, and adds what the sites saw. */
  void finish(Results results) {
    forEach(
            at ->
                all(
                    Stream.concat(at.site().servers.stop(), at.quitters().stop().stream())
                        .map(Driver::close)))
        .thenRunAsync(
            () ->
                traffic
                    .values()
                    .forEach(at -> results.add(at.site().region.name(), at.site().meter.tally())),
            loop)
        .join();
  }

  @Override
  public void close() {
    loop.close();
  }

  /**
   * The loop starts the arrivals, in whatever turn finds them due. Its timers are a millisecond
   * coarse, so this thread also wakes it on time. No arrival waits for both to wake, which takes
   * long on a virtual machine.
   */
  private void pace(long startNanos, Meter.Timing timing) {
    List<Traffic> sites = List.copyOf(traffic.values());
    double total = sites.stream().mapToDouble(at -> at.site().region.share()).sum();
    long seed = random.nextLong();
    Supplier<Arrivals> schedule =
        () -> new Arrivals(workload, total / stripe.count(), startNanos, timing, seed);
    loop.execute(
        () -> {
          if (workload.takeOverShare > 0) {
            sites.forEach(at -> at.quitters().start());
          }
          startDue(schedule.get(), () -> choose(sites, total));
        });
    for (Arrivals wakings = schedule.get(); !wakings.ended(); ) {
      parkUntil(wakings.dueNanos());
      long now = System.nanoTime();
      loop.execute(() -> {});
      while (wakings.isDue(now)) {
        wakings.advance();
      }
    }
  }

  private void startDue(Arrivals arrivals, Supplier<Traffic> site) {
    long now = loop.nowNanos();
    try {
      for (int started = 0; started < ARRIVALS_PER_TURN && arrivals.isDue(now); started++) {
        long due = arrivals.dueNanos();
        arrivals.advance();
        site.get().arrive(due);
      }
    } finally {
      arriving = !arrivals.ended();
      if (arriving) {
        loop.after(
            Math.max(1, arrivals.dueNanos() - loop.nowNanos()), () -> startDue(arrivals, site));
      }
    }
  }

  private Traffic choose(List<Traffic> sites, double totalShare) {
    double left = random.nextDouble(totalShare);
    for (Traffic at : sites) {
      left -= at.site().region.share();
      if (left < 0) {
        return at;
      }
    }
    return sites.getLast();
  }

  private void startCycles(long endNanos) {
    for (Traffic at : traffic.values()) {
      int workers = Math.min(stripe.size(workload.concurrency), at.site().versions.length);
      for (int i = 0; i < workers; i++) {
        at.cycle(endNanos);
      }
    }
  }

  private void whenIdle(CompletableFuture<Boolean> finished) {
    if (!arriving && traffic.values().stream().allMatch(at -> at.open() == 0)) {
      finished.complete(true);
    } else {
      loop.after(IDLE_CHECK_NANOS, () -> whenIdle(finished));
    }
  }

  private static void parkUntil(long nanos) {
    for (long left = nanos - System.nanoTime(); left > 0; left = nanos - System.nanoTime()) {
      LockSupport.parkNanos(Math.max(left, SHORTEST_PARK_NANOS));
    }
  }

  private List<Options> choices(
      List<Region> regions, Region own, Function<String, Observer> observers) {
    return own.andNext(regions).stream()
        .filter(region -> !region.hosts().isEmpty())
        .map(
            region ->
                region
                    .options(loop.usesTls())
                    .withLabel("load " + stripe.number())
                    .withObserver(observers.apply(region.name())))
        .toList();
  }

  private static CompletableFuture<?> close(ClientCore server) {
    var closed = new CompletableFuture<Boolean>();
    server.close(() -> closed.complete(true));
    return closed;
  }

  private CompletableFuture<?> forEach(Function<Traffic, CompletableFuture<?>> work) {
    return CompletableFuture.completedFuture(traffic.values())
        .thenComposeAsync(sites -> all(sites.stream().map(work)), loop);
  }

  static CompletableFuture<?> all(Stream<CompletableFuture<?>> parts) {
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new));
  }
}
