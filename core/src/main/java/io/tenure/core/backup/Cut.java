package io.tenure.core.backup;

import io.tenure.core.port.Ports;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Losses;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.MusterAnswer;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One host's part of a cut: the pause, the shards that keep it, and how long they do. */
final class Cut {
  /** Under half a second, even by a slow clock. */
  static final long PAUSE_NANOS = Duration.ofMillis(450).toNanos();

  /** Why a cut ends when its pause does. Other hosts know it by its words. */
  static final String TOO_LONG =
      "the shards did not all answer within the half second that writes may pause";

  /** After so much silence from its reader, a cut gives way to another backup. */
  private static final long FORSAKEN_NANOS = Duration.ofSeconds(30).toNanos();

  /** Longer than a reader waits for a cluster that has gone dark. */
  private static final long KEPT_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long DROP_AGAIN_NANOS = Duration.ofMillis(100).toNanos();

  final Ports ports;
  final WorkScheduler work;
  final Losses losses;
  final long id;

  /** The configuration that it was made under. */
  final long version;

  final long mark;
  final Async<Done> pause = new Async<>();

  private final Scheduler scheduler;
  private final Consumer<PrimaryHandle> tidy;
  private final long markedNanos;
  private final Map<ServedShard, ShardCut> shards = new LinkedHashMap<>();
  private final Set<ServedShard> untidy = new LinkedHashSet<>();
  private long keptNanos;
  private long pausedNanos;
  private @Nullable String whyOver;

  /**
   * Begins the pause.
   *
   * @param tidy clears a shard of the before-images that are no longer needed
   */
  Cut(
      Ports ports,
      WorkScheduler work,
      Losses losses,
      Consumer<PrimaryHandle> tidy,
      long id,
      long version) {
    this.ports = ports;
    this.work = work;
    this.losses = losses;
    this.tidy = tidy;
    this.id = id;
    this.version = version;
    scheduler = ports.scheduler();
    mark = ports.random().nextLong();
    markedNanos = scheduler.nowNanos();
    keptNanos = markedNanos;
    scheduler.after(
        PAUSE_NANOS,
        () -> {
          if (!pause.isDone()) {
            end(TOO_LONG);
          }
        });
    scheduler.after(KEPT_NANOS, this::endUnlessKept);
  }

  static Refusal broken(String why) {
    return new Refusal(ErrorCode.CONFLICT, why);
  }

  static Refusal changedPrimary() {
    return broken("a shard changed its primary in the moment of the cut");
  }

  static Refusal givenUpSince() {
    return broken("objects were given up since the cut, or restored; run this again");
  }

  static Refusal notKept() {
    return broken("a shard no longer has the cut: it was given up, or its reader was silent");
  }

  /** From now on the shard's changes are outside the cut. */
  void add(ServedShard served, boolean inherited) {
    var shard = new ShardCut(this, served, inherited);
    shards.put(served, shard);
    served.witness(shard);
    served.primary().onEnd(() -> shards.remove(served));
    if (whyOver != null) {
      dropAll(List.of(served));
    }
  }

  /** For a shard outside the cut that keeps records for its sake. */
  void tidyAtEnd(ServedShard served) {
    untidy.add(served);
  }

  boolean isOver() {
    return whyOver != null;
  }

  /** Once the cut is over, frees a shard of it. False if its log is too full to be told. */
  boolean drop(ServedShard served) {
    ShardCut shard = shards.get(served);
    if (shard != null && shard.drop()) {
      shards.remove(served);
      if (served.serving() && shard.mayHaveImages()) {
        tidy.accept(served.primary());
      }
    }
    return !shards.containsKey(served);
  }

  /** Whether no shard of this host keeps it any longer. */
  boolean isGone() {
    return shards.isEmpty();
  }

  void keep() {
    keptNanos = scheduler.nowNanos();
  }

  void endIfForsaken() {
    if (scheduler.nowNanos() - keptNanos >= FORSAKEN_NANOS) {
      end("the cut gave way to another backup, as nothing was heard of its reader for 30 s");
    }
  }

  /**
   * Ends the pause, and has each shard commit the cut's mark. That shows that no other primary has
   * answered anything meanwhile, and hands the cut down to later ones.
   */
  Async<MusterAnswer> resume(List<ServedShard> served) {
    requireLive();
    if (!shards.keySet().containsAll(served)) {
      throw changedPrimary();
    }
    if (!pause.isDone()) {
      pausedNanos = scheduler.nowNanos() - markedNanos;
      pause.complete(Done.DONE);
    }
    var answer = MusterAnswer.newBuilder().setPausedMs((int) Math.ceilDiv(pausedNanos, 1_000_000));
    // Until its mark has committed, a shard that changes its primary fails the backup.
    return work.runAll(Work.URGENT, served, _ -> 0, shard -> kept(shard).commitMark())
        .map(committed -> answer.build());
  }

  ShardCut of(ServedShard served) {
    ShardCut shard = kept(served);
    if (!shard.isMarked()) {
      throw notKept();
    }
    keep();
    return shard;
  }

  private ShardCut kept(ServedShard served) {
    requireLive();
    ShardCut shard = shards.get(served);
    if (shard == null) {
      throw changedPrimary();
    }
    return shard;
  }

  void requireLive() {
    if (whyOver != null) {
      throw broken(whyOver);
    }
  }

  void end(String why) {
    if (whyOver == null) {
      whyOver = why;
      dropAll(List.copyOf(shards.keySet()));
      untidy.stream().filter(ServedShard::serving).map(ServedShard::primary).forEach(tidy);
      untidy.clear();
      pause.complete(Done.DONE);
    }
  }

  /** In slices, as a host may serve a thousand shards. */
  private void dropAll(List<ServedShard> served) {
    work.runAll(Work.BULK, served, _ -> 0, shard -> Async.of(drop(shard)))
        .always(
            () -> {
              List<ServedShard> left = served.stream().filter(shards::containsKey).toList();
              if (!left.isEmpty()) {
                scheduler.after(DROP_AGAIN_NANOS, () -> dropAll(left));
              }
            });
  }

  private void endUnlessKept() {
    long leftNanos = keptNanos + KEPT_NANOS - scheduler.nowNanos();
    if (leftNanos <= 0) {
      end("the cut was dropped, as nothing was heard of its reader for five minutes");
    } else if (whyOver == null) {
      scheduler.after(leftNanos, this::endUnlessKept);
    }
  }
}
