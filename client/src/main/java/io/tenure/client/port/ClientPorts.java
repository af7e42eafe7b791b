package io.tenure.client.port;

import java.util.random.RandomGenerator;

/**
 * Time, chance and connections. One thread runs a client, and every callback arrives on it, never
 * from inside the call that asked for it.
 */
public interface ClientPorts {
  /** Monotonic. Other threads may call this and {@link #sleptNanos}, and nothing else. */
  long nowNanos();

  /** For how long in all the machine has been suspended, with {@link #nowNanos} standing still. */
  default long sleptNanos() {
    return 0;
  }

  RandomGenerator random();

  void after(long delayNanos, Runnable task);

  /** Whether a connection reaches only hosts that the client's own authority has certified. */
  default boolean usesTls() {
    return false;
  }

  /** Returns at once; requests sent before the host accepts are held until it does. */
  Connection connect(String address, Connection.Listener listener);
}
