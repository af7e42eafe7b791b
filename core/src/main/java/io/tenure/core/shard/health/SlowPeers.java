package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Ports;
import io.tenure.core.wire.PeerComplaint;
import io.tenure.core.wire.ShardMember;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The part of a {@link Lookout} that finds the peers which answer, but later than the others. */
final class SlowPeers {
  private static final long REPEAT_NANOS = MILLISECONDS.toNanos(250);
  private static final long LATELY_NANOS = SECONDS.toNanos(1);
  private static final long MOST_APART_NANOS = SECONDS.toNanos(5);

  private final Ports ports;
  private final LongSupplier ownGraceNanos;
  private final List<PeerTimer> timers;
  private final OwnDisk ownDisk;
  private final RecentAnswers recent = new RecentAnswers();
  private final Map<ShardMember, Long> complainedAtNanos = new HashMap<>();
  private long answeredNanos;
  private long apartNanos;
  private long stallNanos;
  private long stalledAtNanos;

  SlowPeers(Ports ports, LongSupplier ownGraceNanos, List<PeerTimer> timers, OwnDisk ownDisk) {
    this.ports = ports;
    this.ownGraceNanos = ownGraceNanos;
    this.timers = timers;
    this.ownDisk = ownDisk;
    answeredNanos = ports.scheduler().nowNanos();
  }

  void record(PeerTimer timer, long tookNanos) {
    recent.add(timer, tookNanos);
    long now = ports.scheduler().nowNanos();
    apartNanos += (Math.min(now - answeredNanos, MOST_APART_NANOS) - apartNanos) / 8;
    answeredNanos = now;
  }

  /** This host's own timer ran late. Its grace shows that only at a beat, which may be too late. */
  void stoodStill(long nanos) {
    if (nanos > Math.max(Lateness.TICK_NANOS, latestStallNanos())) {
      stallNanos = nanos;
      stalledAtNanos = ports.scheduler().nowNanos();
    }
  }

  private long latestStallNanos() {
    return ports.scheduler().nowNanos() - stalledAtNanos < LATELY_NANOS ? stallNanos : 0;
  }

  /**
   * Null unless the answer is late itself, so that a peer is not accused of its past.
   *
   * @param tookNanos the part of the wait that is held against the peer
   */
  @Nullable PeerComplaint weigh(PeerTimer timer, long tookNanos, long waitedNanos) {
    long usual = tookNanos > Lateness.slowNanos(0) ? recent.usualNanos(timer) : 0;
    if (usual == RecentAnswers.UNKNOWN) {
      return null;
    }
    usual = Math.max(usual, ownDisk.longestNanosDuring(waitedNanos));
    // If this host is short of CPU, it may be the one that makes the answers late.
    // And if it rests between turns, a peer most likely does too, before and after its sync.
    long limit =
        Lateness.slowNanos(usual)
            + 2 * ports.scheduler().restNanos()
            + Math.max(ownGraceNanos.getAsLong(), latestStallNanos());
    if (tookNanos <= limit) {
      if (tookNanos > Lateness.slowNanos(0)) {
        ports.probe().count("shard_lateness_shared");
      }
      timer.suspicion.prompt();
      return null;
    }
    double severity = (double) tookNanos / limit;
    timer.suspicion.late(severity);
    boolean slow = timer.suspicion.enough();
    if (manyOthersAreLate(timer) || (!slow && severity < Suspicion.MARKED)) {
      return null;
    }
    PeerComplaint.Builder complaint =
        PeerComplaint.newBuilder()
            .setSlowNanos(tookNanos)
            .setUsualNanos(usual)
            .setApartNanos(apartNanos)
            .setSeverity((float) timer.suspicion.severity());
    if (!slow) {
      return complaint.addSuspected(timer.peer).build();
    }
    return due(timer.peer) ? complaint.addSlow(timer.peer).build() : null;
  }

  /** A third of them. The cause is then load, and moving shards would add to it. */
  private boolean manyOthersAreLate(PeerTimer accused) {
    long since = ports.scheduler().nowNanos() - LATELY_NANOS;
    long late =
        timers.stream()
            .filter(timer -> !timer.equals(accused) && timer.lastTimedNanos() - since > 0)
            .filter(timer -> timer.suspicion.raised())
            .count();
    return 3 * late >= timers.size() - 1;
  }

  private boolean due(ShardMember peer) {
    long now = ports.scheduler().nowNanos();
    complainedAtNanos.values().removeIf(then -> now - then >= REPEAT_NANOS);
    return complainedAtNanos.putIfAbsent(peer, now) == null;
  }
}
