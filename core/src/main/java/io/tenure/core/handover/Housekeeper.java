package io.tenure.core.handover;

import io.tenure.core.config.change.ChainId;
import io.tenure.core.config.change.Places;
import io.tenure.core.directory.Keeping;
import io.tenure.core.port.Scheduler;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Pace;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.ListChain;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Sweeps one shard at a time for records of finished lists, and for loose ends that an earlier
 * primary left: a while after the shard came here, when a list of this cluster finishes, when the
 * directory begins to keep erasures, and hourly.
 */
public final class Housekeeper {
  private static final long TICK_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long ROUND_NANOS = Duration.ofHours(1).toNanos();

  private final Scheduler scheduler;
  private final Pace pace;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final Chores chores;
  private final LinkedHashSet<PrimaryHandle> due = new LinkedHashSet<>();

  /**
   * Refused, as after a cold start, or left unfinished. Letters and erasures may wait for them, so
   * they are tried at the next tick.
   */
  private final List<PrimaryHandle> putOff = new ArrayList<>();

  /** The superseded lists that this cluster is on, until they are seen to be finished. */
  private final Set<ConfigView.Superseded> watched = new LinkedHashSet<>();

  private long watchedVersion;
  private boolean sweeping;

  public Housekeeper(
      Scheduler scheduler,
      Pace pace,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards,
      Chores chores) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
    this.chores = chores;
    shards.onServe(
        primary -> {
          due.add(primary);
          primary.onEnd(() -> due.remove(primary));
        });
    configView.views().onListsChange(this::watchNewLists);
  }

  public void start() {
    scheduler.every(ROUND_NANOS, () -> due.addAll(shards.primaries()));
    scheduler.every(
        TICK_NANOS,
        () -> {
          putOff.stream().filter(PrimaryHandle::serving).forEach(due::add);
          putOff.clear();
          noticeFinishedLists();
          sweepNext();
        });
  }

  /** For a shard that is known to have garbage. */
  public void sweepSoon(PrimaryHandle primary) {
    due.add(primary);
  }

  private void watchNewLists() {
    if (watchedVersion != configView.version()) {
      watchedVersion = configView.version();
      watched.addAll(configView.unfinishedOfOurs());
    }
  }

  private void noticeFinishedLists() {
    watchNewLists();
    var tables = new BitSet();
    for (Iterator<ConfigView.Superseded> each = watched.iterator(); each.hasNext(); ) {
      ConfigView.Superseded list = each.next();
      if (configView.group().finished(list.chain(), list.list())) {
        if (leavesGarbage(list)) {
          tables.set(list.chain().getTable());
        }
        each.remove();
      }
    }
    if (!tables.isEmpty()) {
      shards.primaries().stream()
          .filter(primary -> tables.get(primary.shard().table()))
          .forEach(due::add);
    }
  }

  private boolean leavesGarbage(ConfigView.Superseded finished) {
    ListChain chain = finished.chain();
    return !ChainId.isDirectory(chain)
        || Keeping.isOver(configView, chain.getSubject(), Places.keyIndex(finished.list()));
  }

  private void sweepNext() {
    if (sweeping || due.isEmpty()) {
      return;
    }
    sweeping = true;
    PrimaryHandle primary = due.removeFirst();
    Async<Boolean> swept = Async.attempt(() -> sweep(primary));
    swept.whenDone(
        whole -> {
          if (!whole) {
            putOff.add(primary);
          }
        },
        notYet -> putOff.add(primary));
    swept.always(
        () -> {
          sweeping = false;
          scheduler.after(0, this::sweepNext);
        });
  }

  private Async<Boolean> sweep(PrimaryHandle primary) {
    ServedShard served = servedShards.at(primary.shard());
    return served == null
        ? Async.of(false)
        : new Pass(pace, served, chores.tidy(served), () -> true).run();
  }
}
