package io.tenure.core.handover;

import io.tenure.core.port.Scheduler;
import io.tenure.core.record.Atlas;
import io.tenure.core.record.Desk;
import io.tenure.core.record.Desks;
import io.tenure.core.record.Pace;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Primary;
import io.tenure.core.shard.Shards;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Sweeps one shard at a time for records of finished lists, and for loose ends that an earlier
 * primary left: a while after the shard came here, when a list of this cluster finishes, and
 * hourly.
 */
public final class Housekeeper {
  private static final long TICK_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long ROUND_NANOS = Duration.ofHours(1).toNanos();

  private final Scheduler scheduler;
  private final Pace pace;
  private final Atlas atlas;
  private final Shards shards;
  private final Desks desks;
  private final Chores chores;
  private final LinkedHashSet<Primary> due = new LinkedHashSet<>();
  private List<List<Integer>> unfinished = List.of();
  private boolean sweeping;

  public Housekeeper(
      Scheduler scheduler, Pace pace, Atlas atlas, Shards shards, Desks desks, Chores chores) {
    this.scheduler = scheduler;
    this.pace = pace;
    this.atlas = atlas;
    this.shards = shards;
    this.desks = desks;
    this.chores = chores;
    shards.onServe(
        primary -> {
          due.add(primary);
          primary.onEnd(() -> due.remove(primary));
        });
    atlas.group().onChange(this::noticeFinishedLists);
  }

  public void start() {
    scheduler.every(ROUND_NANOS, () -> due.addAll(shards.primaries()));
    scheduler.every(TICK_NANOS, this::sweepNext);
  }

  private void noticeFinishedLists() {
    List<List<Integer>> now =
        atlas.unfinishedOfOurs().stream()
            .map(
                it -> List.of(it.chain().getTable(), it.chain().getSubject(), it.list().getIndex()))
            .toList();
    unfinished.stream()
        .filter(list -> !now.contains(list))
        .map(List::getFirst)
        .distinct()
        .forEach(
            table ->
                shards.primaries().stream()
                    .filter(primary -> primary.shard().table() == table)
                    .forEach(due::add));
    unfinished = now;
  }

  private void sweepNext() {
    if (sweeping || due.isEmpty()) {
      return;
    }
    sweeping = true;
    Primary primary = due.removeFirst();
    Async.attempt(() -> sweep(primary))
        .always(
            () -> {
              sweeping = false;
              scheduler.after(0, this::sweepNext);
            });
  }

  private Async<Boolean> sweep(Primary primary) {
    Desk desk = desks.at(primary.shard());
    return desk == null
        ? Async.of(false)
        : new Pass(pace, desk, chores.tidy(desk), () -> true).run();
  }
}
