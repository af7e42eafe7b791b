package io.tenure.core.shard;

import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;

/** Finds the loop that has a host's replica of a shard. */
public final class Loops {
  /**
   * How many loops a host has, if more than one. A tag comes to the roster with the process, under
   * any release's leader, and no operator can give one of this name.
   */
  public static final String TAG = "#loops";

  private Loops() {}

  /** The loop is wrong if the host has since been started with another count. */
  public static Address address(Hosts hosts, Peer peer, ShardId shard) {
    Roster.Host host = hosts.host(peer.name());
    String count = host == null ? null : host.tags().get(TAG);
    Address first = peer.address();
    return count == null
        ? first
        : first.ofLoop(Address.loopOf(shard.index(), Integer.parseInt(count)));
  }
}
