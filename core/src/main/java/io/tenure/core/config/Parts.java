package io.tenure.core.config;

import io.tenure.core.Settings;
import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Controller;
import io.tenure.core.gossip.ClusterCalls;
import io.tenure.core.gossip.Gossip;
import io.tenure.core.gossip.HeldConfiguration;
import io.tenure.core.gossip.Knowledge;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Seat;
import java.util.List;

/** What the protocols of this package all stand on. */
record Parts(
    Ports ports,
    Settings settings,
    Messenger messenger,
    Controller controller,
    Knowledge knowledge,
    Gossip gossip,
    ClusterCalls calls) {

  HeldConfiguration held() {
    return knowledge.held();
  }

  Scheduler scheduler() {
    return ports.scheduler();
  }

  long nowNanos() {
    return ports.scheduler().nowNanos();
  }

  long renewalNanos() {
    return settings.renewalNanos();
  }

  long clusterId() {
    return controller.clusterId();
  }

  /** The other joined clusters, which keep what they hear of this one. */
  List<Seat> witnesses(Configuration configuration) {
    return Seats.joined(configuration).stream()
        .filter(seat -> seat.getClusterId() != clusterId())
        .toList();
  }

  boolean everJoined() {
    return held().get().getSeatsList().stream()
        .anyMatch(seat -> seat.getClusterId() == clusterId());
  }

  void count(String event) {
    ports.probe().count(event);
  }
}
