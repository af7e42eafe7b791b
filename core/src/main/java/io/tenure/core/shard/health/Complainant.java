package io.tenure.core.shard.health;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** On every host: takes its {@link Lookout}'s complaints to the judge, and reports broken links. */
public final class Complainant {
  private final Ports ports;
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final HostHealth health;
  private long overloadedUntilNanos;

  public Complainant(
      Ports ports, Messenger messenger, Controller controller, Roster roster, HostHealth health) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.health = health;
    messenger.onDisconnect(new Backlog<>(ports.scheduler(), this::reportBroken)::add);
    overloadedUntilNanos = ports.scheduler().nowNanos();
    controller.onLeadership(this::tellOfOverload);
  }

  /** Has this process's shards moved to other hosts. It cannot be taken back. */
  public void announceStopping() {
    Verdict verdict = health.verdict(ports.self().name());
    if (verdict != null && verdict.getKind() == Verdict.Kind.STOPPING) {
      return;
    }
    send(PeerComplaint.newBuilder().setStopping(true).build());
    ports.scheduler().after(Lateness.QUIET_NANOS, this::announceStopping);
  }

  /** A new leader judges its predecessor at once. */
  private void tellOfOverload() {
    Address leader = controller.leader();
    if (leader != null && ports.scheduler().nowNanos() - overloadedUntilNanos < 0) {
      messenger.send(leader, PeerComplaint.newBuilder().setOverloaded(true).build());
    }
  }

  private void reportBroken(List<Address> broken) {
    PeerComplaint.Builder complaint = PeerComplaint.newBuilder();
    for (Roster.Host host : roster.hosts()) {
      Address address = host.peer().address();
      // Telling a dead leader of itself would break the connection again, without end.
      if (host.up() && broken.contains(address) && !address.equals(controller.leader())) {
        complaint.addReset(
            ShardMember.newBuilder()
                .setHost(host.peer().name())
                .setIncarnation(host.peer().incarnation()));
      }
    }
    if (complaint.getResetCount() > 0) {
      send(complaint.build());
    }
  }

  /** A silent leader cannot judge itself, so the other voters are told too. */
  public void send(PeerComplaint complaint) {
    if (complaint.getOverloaded()) {
      overloadedUntilNanos = ports.scheduler().nowNanos() + 2 * Lookout.OWN_WORD_NANOS;
    }
    Address leader = controller.leader();
    if (leader == null) {
      return;
    }
    messenger.send(leader, complaint);
    if (complaint.getLateList().stream().anyMatch(late -> leader.equals(address(late.getHost())))) {
      for (String voter : roster.voters()) {
        Address other = address(voter);
        if (other != null && !other.equals(leader)) {
          messenger.send(other, complaint);
        }
      }
    }
  }

  private @Nullable Address address(String name) {
    Roster.Host host = roster.host(name);
    return host == null ? null : host.peer().address();
  }
}
