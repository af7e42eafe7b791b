package io.tenure.core.shard.health;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.RelayGroups;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.Backlog;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.Verdict;
import io.tenure.core.work.Timings;
import java.util.LinkedHashSet;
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

  /** The leader's answer to one of the latest complaints, and when that was made. */
  private Async<?> receipt = Async.DONE;

  private long receiptAskedNanos;

  /** What has come up since, and goes in one message after that answer. */
  private final PeerComplaint.Builder gathered = PeerComplaint.newBuilder();

  public Complainant(
      Ports ports, Messenger messenger, Controller controller, Roster roster, HostHealth health) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.health = health;
    messenger.onDisconnect(new Backlog<>(ports.scheduler(), this::reportBroken)::add);
    overloadedUntilNanos = ports.scheduler().nowNanos();
    controller.onLeadership(
        () -> {
          receipt = Async.DONE;
          tellGathered();
          tellOfOverload();
        });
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
    tell(leader, complaint);
    if (complaint.getLateList().stream().anyMatch(late -> leader.equals(address(late.getHost())))) {
      for (String voter : roster.voters()) {
        Address other = address(voter);
        if (other != null && !other.equals(leader)) {
          messenger.send(other, complaint);
        }
      }
    }
  }

  /**
   * A complaint is repeated for as long as it holds, and so for longer if the leader is behind. A
   * large cluster's would keep it from catching up, so there each waits for the answer to the last.
   * Word of a slow answer cannot wait, since the judge goes by when it comes.
   */
  private void tell(Address leader, PeerComplaint complaint) {
    long now = ports.scheduler().nowNanos();
    if (!RelayGroups.areNeeded(controller) || !controller.clusterRuns(Release.V0_5)) {
      messenger.send(leader, complaint);
    } else if (receipt.isDone()) {
      receiptAskedNanos = now;
      receipt =
          messenger.call(leader, complaint, PeerComplaint.class, Timings.LEADER_TIMEOUT_NANOS);
      receipt.always(this::tellGathered);
    } else if (complaint.getSlowNanos() == 0) {
      gathered.mergeFrom(complaint);
    } else if (now - receiptAskedNanos < Lateness.TICK_NANOS) {
      messenger.send(leader, complaint);
    }
  }

  private void tellGathered() {
    PeerComplaint all = gathered.build();
    gathered.clear();
    Address leader = controller.leader();
    if (leader != null && all.getSerializedSize() > 0) {
      tell(
          leader,
          all.toBuilder()
              .clearLate()
              .addAllLate(new LinkedHashSet<>(all.getLateList()))
              .clearStuck()
              .addAllStuck(new LinkedHashSet<>(all.getStuckList()))
              .clearReset()
              .addAllReset(new LinkedHashSet<>(all.getResetList()))
              .build());
    }
  }

  private @Nullable Address address(String name) {
    Roster.Host host = roster.host(name);
    return host == null ? null : host.peer().address();
  }
}
