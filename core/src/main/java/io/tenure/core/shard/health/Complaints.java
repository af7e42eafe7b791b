package io.tenure.core.shard.health;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.PeerComplaint;
import java.util.List;

/** Tells the controller's leader of peers that are late, or whose connections broke. */
public final class Complaints {
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;

  public Complaints(
      Scheduler scheduler, Messenger messenger, Controller controller, Roster roster) {
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    messenger.onDisconnect(new Backlog<>(scheduler, this::reset)::add);
  }

  public void send(PeerComplaint.Builder complaint) {
    Address leader = controller.leader();
    if (leader != null) {
      messenger.send(leader, complaint.build());
    }
  }

  private void reset(List<Address> addresses) {
    PeerComplaint.Builder complaint = PeerComplaint.newBuilder();
    for (Roster.Host host : roster.hosts()) {
      Address address = host.peer().address();
      // Telling a dead leader of itself would break the connection again, without end.
      if (host.up() && addresses.contains(address) && !address.equals(controller.leader())) {
        complaint.addReset(Terms.member(host.peer()));
      }
    }
    if (complaint.getResetCount() > 0) {
      send(complaint);
    }
  }
}
