package io.tenure.sim.world;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One simulated run. The same seed and the same calls give the same events in the same order. */
public final class World {
  private static final long WALL_AT_START_MILLIS = 1_800_000_000_000L;

  /** Two clocks this far off in opposite directions still differ by less than the 10% slack. */
  public static final double MAX_DRIFT = 0.045;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** More than any test uses, so that two shifts share no seed. */
  private static final long SEEDS_PER_SHIFT = 1_000_003;

  private final EventQueue queue = new EventQueue();
  private final Map<String, long[]> probes = new HashMap<>();
  private final SplittableRandom random;

  /** Apart, so that a run is the same whichever way its calls go. */
  private final SplittableRandom paths;

  private final SimNetwork network;
  private final Trace trace = new Trace(this);
  private @Nullable SimProcess current;
  private double drift;
  private double quickShare = 0.75;
  private int machines;
  private long now;
  private long events;
  private long maxEvents = Long.MAX_VALUE;
  private long fingerprint;

  /** {@code -Dsim.shift=N} gives every world another seed, to show a test that passes by luck. */
  public World(long seed) {
    random = new SplittableRandom(seed + SEEDS_PER_SHIFT * Long.getLong("sim.shift", 0));
    network = new SimNetwork(this, random.split());
    paths = new SplittableRandom(seed);
    trace.attach();
  }

  /** A machine with an empty disk at {@code cluster-name:7400}, not yet running its program. */
  public <T> Machine<T> machine(String cluster, String name, Function<Ports, T> program) {
    return machine(cluster, name, new Address(cluster + "-" + name + ":7400"), program);
  }

  public <T> Machine<T> machine(
      String cluster, String name, Address address, Function<Ports, T> program) {
    return new Machine<>(this, machines++, cluster, name, address, program);
  }

  public SimNetwork network() {
    return network;
  }

  public Trace trace() {
    return trace;
  }

  public RandomGenerator random() {
    return random;
  }

  /** Processes started from now on get clocks that run fast or slow by up to this fraction. */
  public void drift(double fraction) {
    drift = fraction;
  }

  /** Makes a run that spins fail instead of hang. */
  public void limitEvents(long most) {
    maxEvents = most;
  }

  /** What a wall clock shows that is right. */
  public long wallMillis() {
    return WALL_AT_START_MILLIS + nowNanos() / 1_000_000;
  }

  /** True time since the start, which no process can see. */
  public long nowNanos() {
    return now;
  }

  /** Runs a task outside any process, so that no fault stops it. */
  public Scheduler.Timer after(Duration delay, Runnable task) {
    return schedule(delay.toNanos(), null, task);
  }

  public void runFor(Duration span) {
    runWithin(span, () -> false);
  }

  /** Runs until the condition holds, testing it after every event; false if time runs out. */
  public boolean runWithin(Duration limit, BooleanSupplier condition) {
    trace.attach();
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      EventQueue.Event event = queue.poll(end);
      if (event == null) {
        now = end;
        return false;
      }
      run(event);
    }
    return true;
  }

  /** As {@link #runWithin}, but running out of time is a failure. */
  public void runUntil(Duration limit, BooleanSupplier condition) {
    if (!runWithin(limit, condition)) {
      throw new AssertionError("still waiting after " + limit + ", at " + Trace.clock(now));
    }
  }

  /** As {@link #runWithin}, for a condition too costly to test more than ten times a second. */
  public boolean pollWithin(Duration limit, BooleanSupplier condition) {
    long end = now + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (now >= end) {
        return false;
      }
      runFor(Duration.ofMillis(100));
    }
    return true;
  }

  /** As {@link #runUntil(Duration, BooleanSupplier)}, for up to a simulated minute. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(PATIENCE, condition);
  }

  /** Runs until there is a result, and returns it or throws its refusal. */
  public <T> T await(Async<T> result) {
    runUntil(result::isDone);
    return result.now();
  }

  public void count(String event) {
    probes.computeIfAbsent(event, unseen -> new long[1])[0]++;
    trace.probe(event);
  }

  /** Sets how many of the calls that could take the quick path do. */
  public void quickShare(double share) {
    quickShare = share;
  }

  Probe asProbe() {
    return new Probe() {
      @Override
      public void count(String event) {
        World.this.count(event);
        if (event.startsWith("bug_")) {
          throw new AssertionError("a host has found an invariant broken: " + event);
        }
      }

      @Override
      public boolean takesQuickPath() {
        boolean quick = paths.nextDouble() < quickShare;
        probes.computeIfAbsent(quick ? "path_quick" : "path_full", _ -> new long[1])[0]++;
        return quick;
      }
    };
  }

  /** How often a probe has fired, on all machines together. */
  public long probe(String event) {
    long[] count = probes.get(event);
    return count == null ? 0 : count[0];
  }

  public SortedMap<String, Long> probes() {
    var sorted = new TreeMap<String, Long>();
    probes.forEach((event, count) -> sorted.put(event, count[0]));
    return sorted;
  }

  public long events() {
    return events;
  }

  /** A hash of when and where every event so far ran. Equal for two runs that replay exactly. */
  public long fingerprint() {
    return fingerprint;
  }

  EventQueue.Event schedule(long delayNanos, @Nullable SimProcess process, Runnable task) {
    return queue.add(now + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), process, task);
  }

  Stream<Runnable> timersOf(SimProcess process) {
    return queue.tasksOf(process);
  }

  SplittableRandom splitRandom() {
    return random.split();
  }

  double pickClockRate() {
    return 1 + drift * (2 * random.nextDouble() - 1);
  }

  @Nullable SimProcess current() {
    return current;
  }

  /** Runs a process's code, so that its log lines and its bugs are put down to it. */
  void within(SimProcess process, Runnable code) {
    SimProcess outer = current;
    current = process;
    try {
      code.run();
    } catch (RuntimeException | StackOverflowError bug) {
      throw bug instanceof Crash crash
          ? crash
          : new Crash(process.self() + " crashed at " + Trace.clock(now), bug);
    } finally {
      current = outer;
    }
  }

  private void run(EventQueue.Event event) {
    now = event.time;
    if (++events > maxEvents) {
      throw new AssertionError("more than " + maxEvents + " events by " + Trace.clock(now));
    }
    SimProcess process = event.process;
    fingerprint = (fingerprint + now + (process == null ? 0 : process.machine().id())) * 31;
    if (process == null) {
      event.task.run();
    } else {
      process.handle(event);
    }
  }
}
