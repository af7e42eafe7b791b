package io.tenure.core;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import java.util.List;
import java.util.Map;

/** One host's core: every protocol, wired together. A real host and the simulator both run this. */
public final class Node {
  private final Ports ports;
  private final Settings settings;
  private final Messenger messenger;

  /**
   * Builds the parts from the bottom up, each from those before it.
   *
   * @param seeds hosts to start from, of this cluster or any other
   */
  public Node(Ports ports, Settings settings, Map<String, String> tags, List<Address> seeds) {
    this.ports = ports;
    this.settings = settings;
    messenger = new Messenger(ports);
  }

  /** Comes after construction, since every ledger must be registered before the log is applied. */
  public Node start() {
    return this;
  }

  public Ports ports() {
    return ports;
  }

  public Settings settings() {
    return settings;
  }

  public Messenger messenger() {
    return messenger;
  }
}
