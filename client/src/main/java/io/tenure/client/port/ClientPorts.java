package io.tenure.client.port;

import java.util.random.RandomGenerator;

/**
 * Time, chance and connections. One thread runs a client, and every callback arrives on it, never
 * from inside the call that asked for it.
 */
public interface ClientPorts {
  /** Monotonic, and the one method that other threads may call. */
  long nowNanos();

  RandomGenerator random();

  void after(long delayNanos, Runnable task);

  /** Returns at once; requests sent before the host accepts are held until it does. */
  Connection connect(String address, Connection.Listener listener);
}
