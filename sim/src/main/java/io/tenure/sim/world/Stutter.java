package io.tenure.sim.world;

import java.time.Duration;

/** Stops a machine's process again and again, whatever pauses and restarts come between. */
final class Stutter {
  private final World world;
  private final Machine<?> machine;
  private final Duration stall;
  private final Duration every;
  private boolean ended;

  Stutter(World world, Machine<?> machine, Duration stall, Duration every) {
    this.world = world;
    this.machine = machine;
    this.stall = stall;
    this.every = every;
  }

  void stall() {
    if (ended) {
      return;
    }
    SimProcess process = machine.process();
    if (process != null) {
      world.after(stall, process.stall());
    }
    world.after(every, this::stall);
  }

  void end() {
    ended = true;
  }
}
