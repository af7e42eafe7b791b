package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.HostHealth;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * On every host: compares its peers with each other, and tells the {@link Judge} of any that stands
 * out. So when all are late, because the cluster is busy or this host is the sick one, it says
 * nothing. Its timer runs only while a batch is unanswered.
 */
public final class Lookout {
  /** A peer is slow if so many of its last sixteen timed answers were. */
  private static final int SLOW_ANSWERS = 4;

  /** After this long a peer is complained of whatever the others do. */
  private static final long STUCK_NANOS = SECONDS.toNanos(2);

  /** A leader of 0.2.0 takes any complaint to mean this much. */
  private static final long QUIET_IN_0_2_NANOS = MILLISECONDS.toNanos(500);

  private static final int FEWEST_COMPARED = 4;
  private static final int TICKS_BETWEEN_REPEATS = 3;

  private final Ports ports;
  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final HostHealth health;
  private final List<PeerTimer> timers = new ArrayList<>();
  private final Map<ShardMember, Long> complainedAtTick = new HashMap<>();
  private final Set<Address> broken = new LinkedHashSet<>();
  private long ticks;
  private boolean ticking;

  public Lookout(
      Ports ports, Messenger messenger, Controller controller, Roster roster, HostHealth health) {
    this.ports = ports;
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.health = health;
    messenger.onDisconnect(this::disconnected);
  }

  public PeerTimer timer(ShardMember peer) {
    var timer = new PeerTimer(peer, ports.scheduler(), this::tickSoon);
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

  private void tickSoon() {
    if (!ticking) {
      ticking = true;
      ports.scheduler().after(Lateness.TICK_NANOS, this::tick);
    }
  }

  private void tick() {
    ticking = false;
    ticks++;
    timers.removeIf(PeerTimer::closed);
    complainedAtTick.values().removeIf(then -> ticks - then >= TICKS_BETWEEN_REPEATS);
    PeerComplaint.Builder complaint = PeerComplaint.newBuilder();
    long usual = -1;
    for (PeerTimer timer : timers) {
      long took = timer.tick();
      if (timer.busy()) {
        tickSoon();
      }
      if ((took > Lateness.slowNanos(0) || timer.quietNanos() >= Lateness.QUIET_NANOS)
          && !complainedAtTick.containsKey(timer.peer)) {
        usual = usual < 0 ? usualNanos() : usual;
        consider(timer, took, usual, complaint);
      }
    }
    if (complaint.getSlowCount() + complaint.getLateCount() + complaint.getStuckCount() > 0) {
      send(complaint.setUsualNanos(usual).build());
    }
  }

  private void consider(PeerTimer timer, long tookNanos, long usual, PeerComplaint.Builder into) {
    // If this host is short of CPU, it may be the one that makes the answers late.
    long grace = controller.ownGraceNanos();
    long quiet = timer.quietNanos();
    long often = timer.timings.longest(SLOW_ANSWERS);
    if (quiet >= Lateness.QUIET_NANOS) {
      ports.probe().count("shard_peer_late");
    }
    // A slow disk may take two long syncs to answer, and its host is still better than none.
    if (quiet >= (timer.labours(ports.scheduler().nowNanos()) ? 2 : 1) * STUCK_NANOS) {
      into.addStuck(timer.peer);
    } else if (health.verdict(timer.peer.getHost()) != null) {
      return;
    } else if (quiet >= Math.max(leastQuietNanos(), Lateness.quietNanos(usual)) + grace) {
      into.addLate(timer.peer);
    } else if (Math.min(tookNanos, often) > Lateness.slowNanos(usual) + grace) {
      into.addSlow(timer.peer).setSlowNanos(often);
    } else {
      if (often > Lateness.slowNanos(0)) {
        ports.probe().count("shard_lateness_shared");
      }
      return;
    }
    complainedAtTick.put(timer.peer, ticks);
  }

  private long leastQuietNanos() {
    return controller.clusterRuns(Release.V0_3) ? 0 : QUIET_IN_0_2_NANOS;
  }

  /**
   * The middle one of the peers' longest recent answers. It is each one's longest, so that when all
   * slow down at once, the others have shown it before any has been slow {@linkplain #SLOW_ANSWERS
   * often}. Only the half that were timed last count: a peer that is seldom asked has old news, and
   * a lost rack's hosts are not timed again.
   */
  private long usualNanos() {
    long[] longest =
        timers.stream()
            .filter(timer -> timer.longestNanos() > 0)
            .sorted(Comparator.comparingLong(PeerTimer::timedAtNanos).reversed())
            .limit(Math.max(FEWEST_COMPARED, timers.size() / 2))
            .mapToLong(PeerTimer::longestNanos)
            .sorted()
            .toArray();
    return longest.length == 0 ? 0 : longest[(longest.length - 1) / 2];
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
