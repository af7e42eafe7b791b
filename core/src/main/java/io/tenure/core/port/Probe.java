package io.tenure.core.port;

/**
 * Counts notable events: metrics on a real host, proof in the simulator that a path was reached.
 */
public interface Probe {
  /** The name is a constant in lower snake case, such as {@code shard_sealed}. */
  void count(String event);
}
