package io.tenure.client;

import io.tenure.client.port.ClientPorts;

/** The parts that all of one client's calls share. */
record Context(ClientPorts ports, Options options, Router router, RetryBudget budget) {
  long now() {
    return ports.nowNanos();
  }

  /** The clock for leases, which run out while the machine is suspended too. */
  long leaseNow() {
    return ports.sleptNanos() + now();
  }

  /** When a call that starts now is given up. */
  long deadline() {
    return now() + options.timeout().toNanos();
  }

  /** Between half and all of the span, so that clients that failed together retry apart. */
  long jitter(long nanos) {
    return nanos / 2 + ports.random().nextLong(nanos / 2 + 1);
  }
}
