package io.tenure.host.net;

import io.tenure.core.gateway.Gateway;

/** A gateway, with the relays between its thread and that of game servers' connections. */
public record Entrance(Gateway gateway, Relay requests, Relay answers) {
  /** Answers are bounded by their outboxes, which they count against. */
  public Entrance(Loop connections, Loop core, Gateway gateway) {
    this(gateway, new Relay(connections, core), new Relay(core, connections));
  }
}
