package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.shard.Terms;
import io.tenure.core.view.Views;
import io.tenure.core.wire.HealthProbe;
import io.tenure.core.wire.HealthProbeReply;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * On every host: compares its peers with each other, and tells the {@link Judge} of any that stands
 * out. So when all are late, because the cluster is busy or this host is the sick one, it says
 * nothing, unless its own disk hangs. Its timer runs only while a batch is unanswered, its own disk
 * has yet to finish, or the judge is examining it.
 */
public final class Lookout {
  /** After this long a peer is complained of whatever the others do. */
  static final long STUCK_NANOS = SECONDS.toNanos(2);

  /** A host that is overloaded says so this often. */
  static final long OWN_WORD_NANOS = SECONDS.toNanos(1);

  /** Once the judge has asked for its load, it looks out for its own stalls for so long. */
  static final long WATCH_NANOS = SECONDS.toNanos(3);

  private static final int TICKS_BETWEEN_REPEATS = 3;
  private static final int FEWEST_COMPARED = 4;

  private final Ports ports;
  private final Views views;
  private final LongSupplier ownGraceNanos;
  private final WorkScheduler work;
  private final Consumer<PeerComplaint> complain;
  private final List<PeerTimer> timers = new ArrayList<>();
  private final SlowPeers slowPeers;
  private final Map<ShardMember, Long> complainedAtTick = new HashMap<>();

  private final OwnDisk ownDisk;
  private final LoadMeter meter;
  private long watchedUntilNanos;
  private long nextOwnWordNanos;
  private long ticks;
  private long tickDueNanos;
  private boolean ticking;

  public Lookout(
      Ports ports,
      Views views,
      LongSupplier ownGraceNanos,
      WorkScheduler work,
      Consumer<PeerComplaint> complain) {
    this.ports = ports;
    this.views = views;
    this.ownGraceNanos = ownGraceNanos;
    this.work = work;
    this.complain = complain;
    nextOwnWordNanos = ports.scheduler().nowNanos();
    watchedUntilNanos = nextOwnWordNanos;
    meter = new LoadMeter(ports.scheduler());
    ownDisk = new OwnDisk(ports.scheduler());
    slowPeers = new SlowPeers(ports, ownGraceNanos, timers, ownDisk);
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

  /** This loop's part of the reply to a probe. */
  public HealthProbeReply reply(HealthProbe probe) {
    var reply = HealthProbeReply.newBuilder().setSheds(work.isShedding());
    if (probe.getOfLoad()) {
      watchedUntilNanos = ports.scheduler().nowNanos() + WATCH_NANOS;
      tickSoon();
      noteOwnStall();
      reply.addLoads(meter.load());
    }
    return reply.build();
  }

  void answered(PeerTimer timer, long tookNanos, long waitedNanos, boolean evidence) {
    noteOwnStall();
    slowPeers.record(timer, tookNanos);
    PeerComplaint complaint = evidence ? slowPeers.weigh(timer, tookNanos, waitedNanos) : null;
    if (complaint != null && !isSetAside(timer)) {
      testify(complaint.toBuilder());
    }
  }

  private void testify(PeerComplaint.Builder complaint) {
    if (views.current().clusterRuns(Release.V0_5_1)) {
      complaint.setLoad(meter.load());
    }
    complain.accept(complaint.build());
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
      meter.update(tickDueNanos);
    }
  }

  private void tick() {
    noteOwnStall();
    ticking = false;
    ticks++;
    tellOfOverload();
    ownDisk.tick();
    timers.removeIf(PeerTimer::closed);
    complainedAtTick.values().removeIf(then -> ticks - then >= TICKS_BETWEEN_REPEATS);
    PeerComplaint.Builder complaint = PeerComplaint.newBuilder();
    timers.forEach(PeerTimer::tick);
    // It sorts all peers, so it is left out while none is quiet.
    long usual = timers.stream().anyMatch(PeerTimer::isQuiet) ? usualNanos() : 0;
    for (PeerTimer timer : timers) {
      if (timer.busy()) {
        tickSoon();
      }
      if (!complainedAtTick.containsKey(timer.peer) && noteIfQuiet(timer, usual, complaint)) {
        complainedAtTick.put(timer.peer, ticks);
      }
    }
    if (ownDisk.writingNanos() > 0 || ports.scheduler().nowNanos() - watchedUntilNanos < 0) {
      tickSoon();
    }
    if (ticks % TICKS_BETWEEN_REPEATS == 0 && ownDiskHangsAlone()) {
      complaint.addStuck(Terms.member(ports.self()));
    }
    if (complaint.getLateCount() + complaint.getStuckCount() > 0) {
      testify(complaint);
    }
  }

  /**
   * Only refusals show it, since a loop with time to spare fills that with smaller batches. A host
   * that imports or backs up can take on no more either, but need give nothing up.
   */
  private void tellOfOverload() {
    long now = ports.scheduler().nowNanos();
    if (now - nextOwnWordNanos >= 0 && (work.isOverloaded() || work.isDoingBulkWork())) {
      nextOwnWordNanos = now + OWN_WORD_NANOS;
      complain.accept(
          PeerComplaint.newBuilder()
              .setOverloaded(true)
              .setFull(work.isOverloaded() && views.current().clusterRuns(Release.V0_5))
              .build());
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

  /**
   * The middle one of the peers' longest recent answers. Only the half that were timed last count:
   * a peer that is seldom asked has old news, and a lost rack's hosts are not timed again.
   */
  private long usualNanos() {
    long[] longest =
        timers.stream()
            .filter(timer -> timer.longestNanos() > 0)
            .sorted(Comparator.comparingLong(PeerTimer::lastTimedNanos).reversed())
            .limit(Math.max(FEWEST_COMPARED, timers.size() / 2))
            .mapToLong(PeerTimer::longestNanos)
            .sorted()
            .toArray();
    return longest[(longest.length - 1) / 2];
  }

  private boolean noteIfQuiet(PeerTimer timer, long usualNanos, PeerComplaint.Builder into) {
    if (!timer.isQuiet()) {
      return false;
    }
    ports.probe().count("shard_peer_late");
    // A host with a slow disk is still better than none, and more so if this one's is slow too.
    boolean slowDisks = timer.labours(ports.scheduler().nowNanos()) || ownDisk.labours();
    if (timer.stuckNanos() >= (slowDisks ? 2 : 1) * STUCK_NANOS) {
      into.addStuck(timer.peer);
      return true;
    }
    if (!standsOut(timer, timer.quietNanos(), quietLimitNanos(timer, usualNanos))) {
      return false;
    }
    into.addLate(timer.peer).setUsualNanos(usualNanos);
    return true;
  }

  /** A peer that says it is syncing is not silent, so it must also be late enough to be slow. */
  private long quietLimitNanos(PeerTimer timer, long usualNanos) {
    long ofOwnDisk = ownDisk.longestNanosDuring(timer.quietNanos());
    long limit = Lateness.quietNanos(Math.max(usualNanos, ofOwnDisk));
    return timer.syncing()
        ? Math.max(limit, Lateness.slowNanos(Math.max(usualNanos, ownDisk.longestNanos())))
        : limit;
  }

  private boolean standsOut(PeerTimer timer, long tookNanos, long limitNanos) {
    // If this host is short of CPU, it may be the one that makes the answers late.
    if (tookNanos < limitNanos + ownGraceNanos.getAsLong()) {
      ports.probe().count("shard_lateness_shared");
      return false;
    }
    return !isSetAside(timer);
  }

  private boolean isSetAside(PeerTimer timer) {
    return views.current().hints().setAside().contains(timer.peer.getHost());
  }
}
