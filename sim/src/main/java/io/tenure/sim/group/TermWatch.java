package io.tenure.sim.group;

import io.tenure.core.Node;
import io.tenure.core.port.Peer;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ShardState;
import io.tenure.sim.world.Machine;

/** Holds each primary to the controller's record, from which its successor will be chosen. */
final class TermWatch {
  private TermWatch() {}

  static void watch(Machine<Node> host, Node node) {
    node.loops().forEach(loop -> loop.shards().onServe(handle -> check(host, node, handle)));
  }

  private static void check(Machine<Node> host, Node node, PrimaryHandle handle) {
    ShardState state = node.shards().map().state(handle.shard());
    Peer self = node.ports().self();
    if (state != null
        && Terms.is(Terms.primary(state), self)
        && !(state.hasOpen() && Terms.is(state.getOpen().getMembers(0), self))) {
      throw new BrokenInvariant(
          "SERVED_ONLY_IN_RECORDED_TERMS",
          host + " serves shard " + handle.shard() + " in a term that is not recorded as open");
    }
  }
}
