package io.tenure.host.net;

import io.tenure.core.gateway.Gateway;
import io.tenure.core.work.Memory;

/** A gateway, with the relays between its thread and that of game servers' connections. */
public record Entrance(Gateway gateway, Memory memory, Relay requests, Relay answers) {
  /** An answer counts against its outbox, and against the core's memory until it is there. */
  public Entrance(Loop connections, Loop core, Gateway gateway, Memory memory) {
    this(gateway, memory, new Relay(connections, core), new Relay(core, connections));
  }
}
