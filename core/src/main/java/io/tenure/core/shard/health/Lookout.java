package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * On every host: compares its peers with each other, and tells the {@link Judge} of any that stands
 * out. So when all are late, because the cluster is busy or this host is the sick one, it says
 * nothing, unless its own disk hangs. Its timer runs only while a batch is unanswered, or its own
 * disk has yet to finish.
 */
public final class Lookout {
  /** After this long a peer is complained of whatever the others do. */
  private static final long STUCK_NANOS = SECONDS.toNanos(2);

  private static final int TICKS_BETWEEN_REPEATS = 3;

  private final Ports ports;
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final HostHealth health;
  private final List<PeerTimer> timers = new ArrayList<>();
  private final SlowPeers slowPeers;
  private final Map<ShardMember, Long> complainedAtTick = new HashMap<>();
  private final Set<Address> broken = new LinkedHashSet<>();
  private final OwnDisk ownDisk;
  private long ticks;
  private long tickDueNanos;
  private boolean ticking;

  public Lookout(
      Ports ports, Messenger messenger, Controller controller, Roster roster, HostHealth health) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.health = health;
    ownDisk = new OwnDisk(ports.scheduler());
    slowPeers = new SlowPeers(ports, controller, timers, ownDisk);
    messenger.onDisconnect(this::disconnected);
  }

  /** The reading is for how long the disk has been over its present write. */
  public void watchOwnDisk(LongSupplier stuckNanos) {
    ownDisk.watch(stuckNanos);
  }

  public PeerTimer timer(ShardMember peer) {
    var timer = new PeerTimer(peer, ports.scheduler(), this);
    timers.add(timer);
    return timer;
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

  void answered(PeerTimer timer, long tookNanos, long waitedNanos, boolean evidence) {
    noteOwnStall();
    slowPeers.record(timer, tookNanos);
    PeerComplaint complaint = evidence ? slowPeers.weigh(timer, tookNanos, waitedNanos) : null;
    if (complaint != null && health.verdict(timer.peer.getHost()) == null) {
      send(complaint);
    }
  }

  void tickSoon() {
    if (!ticking) {
      ticking = true;
      tickDueNanos = ports.scheduler().nowNanos() + Lateness.TICK_NANOS;
      ports.scheduler().after(Lateness.TICK_NANOS, this::tick);
    }
  }

  private void noteOwnStall() {
    if (ticking) {
      slowPeers.stoodStill(ports.scheduler().nowNanos() - tickDueNanos);
    }
  }

  private void tick() {
    noteOwnStall();
    ticking = false;
    ticks++;
    ownDisk.tick();
    timers.removeIf(PeerTimer::closed);
    complainedAtTick.values().removeIf(then -> ticks - then >= TICKS_BETWEEN_REPEATS);
    PeerComplaint.Builder complaint = PeerComplaint.newBuilder();
    timers.forEach(PeerTimer::tick);
    var usual = new Usual(timers);
    for (PeerTimer timer : timers) {
      if (timer.busy()) {
        tickSoon();
      }
      if (!complainedAtTick.containsKey(timer.peer) && noteIfQuiet(timer, usual, complaint)) {
        complainedAtTick.put(timer.peer, ticks);
      }
    }
    if (ownDisk.writingNanos() > 0) {
      tickSoon();
    }
    if (ticks % TICKS_BETWEEN_REPEATS == 0 && ownDiskHangsAlone()) {
      complaint.addStuck(Terms.member(ports.self()));
    }
    if (complaint.getLateCount() + complaint.getStuckCount() > 0) {
      send(complaint.build());
    }
  }

  /**
   * In a quiet cluster no other primary writes to this host, so only it can tell. Its backups were
   * given the same entries, and most of them must have been far quicker.
   */
  private boolean ownDiskHangsAlone() {
    long stuck = ownDisk.stuckNanos();
    if (stuck < STUCK_NANOS) {
      return false;
    }
    // The write that hangs may be the mark, which can begin after the backups have answered.
    long since = ports.scheduler().nowNanos() - ownDisk.writingNanos() - Lateness.QUIET_NANOS;
    long[] took =
        timers.stream()
            .mapToLong(timer -> timer.latestNanos(since))
            .filter(n -> n > 0)
            .sorted()
            .toArray();
    return took.length > 0 && Lateness.slowNanos(took[took.length / 2]) < stuck;
  }

  private boolean noteIfQuiet(PeerTimer timer, Usual usual, PeerComplaint.Builder into) {
    long quiet = timer.quietNanos();
    if (quiet < Lateness.QUIET_NANOS) {
      return false;
    }
    ports.probe().count("shard_peer_late");
    // A host with a slow disk is still better than none, and more so if this one's is slow too.
    boolean slowDisks = timer.labours(ports.scheduler().nowNanos()) || ownDisk.labours();
    if (timer.stuckNanos() >= (slowDisks ? 2 : 1) * STUCK_NANOS) {
      into.addStuck(timer.peer);
      return true;
    }
    if (!standsOut(timer, quiet, quietLimitNanos(timer, usual))) {
      return false;
    }
    into.addLate(timer.peer).setUsualNanos(usual.ofAny());
    return true;
  }

  /** A peer that says it is syncing is not silent, so it must also be late enough to be slow. */
  private long quietLimitNanos(PeerTimer timer, Usual usual) {
    long ofOwnDisk = ownDisk.longestNanosDuring(timer.quietNanos());
    long limit = Lateness.quietNanos(Math.max(usual.ofAny(), ofOwnDisk));
    return timer.syncing()
        ? Math.max(limit, Lateness.slowNanos(Math.max(usual.ofAny(), ownDisk.longestNanos())))
        : limit;
  }

  private boolean standsOut(PeerTimer timer, long tookNanos, long limitNanos) {
    // If this host is short of CPU, it may be the one that makes the answers late.
    if (tookNanos < limitNanos + controller.ownGraceNanos()) {
      ports.probe().count("shard_lateness_shared");
      return false;
    }
    return health.verdict(timer.peer.getHost()) == null;
  }

  private void disconnected(Address address) {
    if (broken.isEmpty()) {
      ports.scheduler().soon(this::reportBroken);
    }
    broken.add(address);
  }

  private void reportBroken() {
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
    broken.clear();
    if (complaint.getResetCount() > 0) {
      send(complaint.build());
    }
  }

  /** A silent leader cannot judge itself, so the other voters are told too. */
  private void send(PeerComplaint complaint) {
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
