package io.tenure.core.backup;

import io.tenure.core.gossip.ChainIndex;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.MusterAnswer;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One host's part of a cut. It is in memory only, so it fails if a shard changes its primary. */
final class Cut {
  /** Under half a second, even by a slow clock. */
  private static final long PAUSE_NANOS = Duration.ofMillis(450).toNanos();

  private static final long KEPT_NANOS = Duration.ofSeconds(30).toNanos();

  final long id;
  final long mark;
  final int era;
  final ChainIndex chains;
  final Async<Done> pause = new Async<>();

  private final Scheduler scheduler;
  private final long markedNanos;
  private final Map<ServedShard, ShardCut> shards = new LinkedHashMap<>();
  private long bytesLeft;
  private long keptNanos;
  private long pausedNanos;
  private boolean resumed;
  private @Nullable String whyOver;

  Cut(Ports ports, WorkScheduler work, Configuration under, long id, List<ServedShard> served) {
    this.id = id;
    scheduler = ports.scheduler();
    mark = ports.random().nextLong();
    era = under.getEra();
    chains = new ChainIndex(under);
    bytesLeft = ports.heapBytes() / 8;
    markedNanos = scheduler.nowNanos();
    keptNanos = markedNanos;
    served.forEach(shard -> shards.put(shard, new ShardCut(this, shard, work)));
    shards.forEach(ServedShard::witness);
    scheduler.after(
        PAUSE_NANOS,
        () -> {
          if (!resumed) {
            end("the shards did not all answer within the half second that writes may pause");
          }
        });
    scheduler.after(KEPT_NANOS, this::endUnlessKept);
  }

  static Refusal broken(String why) {
    return new Refusal(ErrorCode.CONFLICT, why);
  }

  boolean isOver() {
    return whyOver != null;
  }

  void keep() {
    keptNanos = scheduler.nowNanos();
  }

  /**
   * Ends the pause. Then a commit on each shard shows that no other primary has answered anything
   * meanwhile, and that the changes from before the mark can be read.
   */
  Async<MusterAnswer> resume(List<ServedShard> served, long version) {
    requireLive();
    if (!shards.keySet().containsAll(served)) {
      throw changedPrimary();
    }
    if (!resumed) {
      resumed = true;
      pausedNanos = scheduler.nowNanos() - markedNanos;
      pause.complete(Done.DONE);
    }
    var answer = MusterAnswer.newBuilder().setPausedMs((int) Math.ceilDiv(pausedNanos, 1_000_000));
    return Async.all(served.stream().map(shard -> shard.flush(version)).toList())
        .map(flushed -> answer.build());
  }

  ShardCut of(ServedShard served) {
    requireLive();
    ShardCut shard = shards.get(served);
    if (shard == null || !resumed) {
      throw changedPrimary();
    }
    keep();
    return shard;
  }

  /** Accounts for memory. When that runs out the backup fails, and never the game. */
  void charge(long bytes) {
    bytesLeft -= bytes;
    if (bytesLeft < 0) {
      end(
          "the objects that changed before they were read outgrew an eighth of a host's heap;"
              + " use a faster disk or link, or a quieter hour");
    }
  }

  void requireLive() {
    if (whyOver != null) {
      throw broken(whyOver);
    }
  }

  void end(String why) {
    if (whyOver == null) {
      whyOver = why;
      shards.keySet().forEach(served -> served.witness(null));
      shards.clear();
      pause.complete(Done.DONE);
    }
  }

  static Refusal changedPrimary() {
    return broken("a shard has changed its primary since the cut");
  }

  private void endUnlessKept() {
    long leftNanos = keptNanos + KEPT_NANOS - scheduler.nowNanos();
    if (leftNanos <= 0) {
      end("the cut was dropped, as nothing was heard of its reader for 30 s");
    } else if (!isOver()) {
      scheduler.after(leftNanos, this::endUnlessKept);
    }
  }
}
