package io.tenure.sim.world;

import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Packet;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a machine's program: its clock, its thread and its end of the network. */
final class SimProcess implements Scheduler, Network {
  private static final long BUSY_NANOS = 20_000;
  private static final long LONGEST_COMPUTATION_NANOS = 50_000_000;
  private static final int MAX_TASKS_AT_ONE_INSTANT = 4096;

  private final World world;
  private final Machine<?> machine;
  private final Peer self;
  private final SplittableRandom random;
  private final double clockRate;

  /** Like a real monotonic clock's, the origin is arbitrary and readings may be negative. */
  private long clockOrigin;

  private final ArrayDeque<Runnable> soon = new ArrayDeque<>();
  private final List<EventQueue.Event> backlog = new ArrayList<>();
  private final Runnable drain = this::drain;
  private @Nullable Receiver receiver;
  private boolean willDrain;
  private boolean paused;
  private int stalls;
  private boolean alive = true;

  SimProcess(World world, Machine<?> machine) {
    this.world = world;
    this.machine = machine;
    random = world.splitRandom();
    self = new Peer(machine.cluster(), machine.name(), random.nextLong(), machine.address());
    clockRate = world.pickClockRate();
    clockOrigin = random.nextLong(-1L << 50, 1L << 50);
  }

  Ports ports() {
    return new Ports(
        self,
        machine.release(),
        this,
        this,
        machine.disk().mount(this),
        machine.heapBytes(),
        random.split(),
        world::count);
  }

  Peer self() {
    return self;
  }

  Machine<?> machine() {
    return machine;
  }

  @Nullable Receiver receiver() {
    return receiver;
  }

  /** What would keep objects in a real process's heap: its listener, timers and queued tasks. */
  List<Object> roots() {
    var roots = new ArrayList<Object>(soon);
    world.timersOf(this).forEach(roots::add);
    if (receiver != null) {
      roots.add(receiver);
    }
    return roots;
  }

  boolean alive() {
    return alive;
  }

  boolean paused() {
    return paused;
  }

  void end() {
    alive = false;
    soon.clear();
    backlog.clear();
  }

  void pause() {
    paused = true;
  }

  void resume() {
    paused = false;
    world.schedule(0, this, () -> {});
  }

  void takeFromClock(long trueNanos) {
    clockOrigin -= (long) (trueNanos * clockRate);
  }

  /** Like a pause, until the result is run; but stalls may overlap each other, and a pause. */
  Runnable stall() {
    stalls++;
    return () -> {
      stalls--;
      world.schedule(0, this, () -> {});
    };
  }

  private boolean standsStill() {
    return paused || stalls > 0;
  }

  void handle(EventQueue.Event event) {
    if (standsStill() && alive) {
      backlog.add(event);
    } else if (alive) {
      if (!backlog.isEmpty()) {
        var missed = List.copyOf(backlog);
        backlog.clear();
        missed.forEach(this::handle);
      }
      if (!event.cancelled) {
        run(event.task);
      }
    }
  }

  /** Input from outside: it is handled now, or when a pause ends. */
  void deliver(Runnable input) {
    if (standsStill() || !backlog.isEmpty()) {
      world.schedule(0, this, input);
    } else {
      run(input);
    }
  }

  private void run(Runnable task) {
    if (!alive) {
      return;
    }
    boolean alreadyPlanned = willDrain;
    willDrain = true;
    world.within(this, task);
    if (alreadyPlanned) {
      return;
    }
    if (soon.isEmpty()) {
      willDrain = false;
    } else if (random.nextInt(16) == 0) {
      // A busy host reads more input before it gets to its batched work.
      world.schedule(BUSY_NANOS, this, drain);
    } else {
      world.within(this, drain);
    }
  }

  private void drain() {
    for (int done = 0; done < MAX_TASKS_AT_ONE_INSTANT && !soon.isEmpty(); done++) {
      soon.remove().run();
    }
    willDrain = !soon.isEmpty();
    if (willDrain) {
      world.schedule(BUSY_NANOS, this, drain);
    }
  }

  @Override
  public long nowNanos() {
    return clockOrigin + (long) (world.nowNanos() * clockRate);
  }

  long trueNanos(long reading) {
    return world.nowNanos() - (long) ((nowNanos() - reading) / clockRate);
  }

  @Override
  public long wallMillis() {
    return world.wallMillis() + machine.wallErrorMillis();
  }

  @Override
  public Timer after(long delayNanos, Runnable task) {
    // Rounded up, so that the process's own clock never shows a timer firing early.
    return world.schedule((long) (delayNanos / clockRate + 3), this, task);
  }

  @Override
  public long spacingNanos() {
    return machine.spacingNanos();
  }

  @Override
  public void soon(Runnable task) {
    if (alive) {
      soon.add(task);
      if (!willDrain) {
        willDrain = true;
        world.schedule(0, this, drain);
      }
    }
  }

  /** It takes a while, and reads its input only at the end, so that a live view would show. */
  @Override
  public <T> void elsewhere(Supplier<T> computation, Consumer<T> then) {
    after(random.nextLong(LONGEST_COMPUTATION_NANOS), () -> then.accept(computation.get()));
  }

  @Override
  public void send(Address to, Packet packet) {
    if (alive) {
      world.network().send(this, to, packet);
    }
  }

  @Override
  public void listen(Receiver listener) {
    receiver = listener;
  }
}
