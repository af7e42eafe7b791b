package io.tenure.core.layout;

import io.tenure.core.config.Group;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.shard.ShardMap;

/** Placement as one host offers it: the planner, this host's last word, and operators' tools. */
public final class Layout {
  private final Gatekeeper gatekeeper;

  public Layout(
      Ports ports,
      Messenger messenger,
      Controller controller,
      Roster roster,
      Group group,
      ShardMap map,
      HostHealth health) {
    var orders = new Orders(controller);
    var tables = new Tables(group, roster);
    var surveyor = new Surveyor(ports.scheduler(), messenger, controller, roster, health);
    gatekeeper = new Gatekeeper(ports, messenger, controller, roster, tables, orders);
    new Planner(ports, controller, roster, group, map, health, tables, orders, surveyor);
  }

  /** For the shard layer to consult. */
  public HostPolicy hostPolicy() {
    return gatekeeper;
  }
}
