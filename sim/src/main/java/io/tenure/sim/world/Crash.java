package io.tenure.sim.world;

/** A process threw something that nothing caught. On a real host that is a bug, and stops it. */
public final class Crash extends RuntimeException {
  Crash(String where, Throwable bug) {
    super(where + ": " + bug, bug);
  }
}
