package io.tenure.core.shard.health;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.PeerTable;
import io.tenure.core.port.Scheduler;
import io.tenure.core.wire.LoopLoad;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.ToDoubleFunction;

/**
 * Whether the cluster's loops have room for a verdict: for one host's work, and for copying its
 * shards. It goes by the latest witnesses, who share shards with the accused and would get both.
 */
final class Room {
  /** Beyond this share of a loop's time, its queue grows steeply. */
  static final double FULL = 0.9;

  private static final double REPAIRS_SHARE = 0.25;

  /** Each complaint asks, so no question may walk all hosts. */
  private static final int WITNESSES = 9;

  private static final long MEMORY_NANOS = SECONDS.toNanos(5);

  private record Word(LoopLoad load, long atNanos) {}

  private final Scheduler scheduler;
  private final PeerTable peers;
  private final SequencedMap<String, Word> latest = new LinkedHashMap<>();

  Room(Scheduler scheduler, PeerTable peers) {
    this.scheduler = scheduler;
    this.peers = peers;
  }

  void note(String witness, LoopLoad load) {
    latest.putLast(witness, new Word(load, scheduler.nowNanos()));
    if (latest.size() > WITNESSES) {
      latest.pollFirstEntry();
    }
  }

  boolean isTight() {
    int hosts = peers.up().size();
    return median(LoadMeter::busy) * hosts > (FULL - REPAIRS_SHARE) * Math.max(1, hosts - 1);
  }

  /**
   * The {@linkplain LoadMeter#speed speed} of a healthy host's loop, which also waits for cores.
   */
  double usualSpeed() {
    return median(LoadMeter::speed);
  }

  /** Zero if nobody has spoken. */
  private double median(ToDoubleFunction<LoopLoad> figure) {
    latest.values().removeIf(word -> scheduler.nowNanos() - word.atNanos() > MEMORY_NANOS);
    double[] sorted =
        latest.values().stream().map(Word::load).mapToDouble(figure).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}
