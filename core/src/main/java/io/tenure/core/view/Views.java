package io.tenure.core.view;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Hop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** The latest view that one thread has, and word of how it differs from the last. */
public final class Views {
  private final Scheduler scheduler;
  private final List<BiConsumer<ClusterView, ClusterView>> listeners = new ArrayList<>();
  private volatile ClusterView current;

  public Views(Scheduler scheduler, ClusterView first) {
    this.scheduler = scheduler;
    current = first;
  }

  /**
   * The same views for the shard loop, which may skip some. It takes the latest as each of its
   * tasks begins. So a task that is under way when control moves on counts as having run just
   * before, with its output late, which every protocol allows for. See journal/control-thread.md.
   */
  @SuppressWarnings("ReferenceEquality")
  public Views followedBy(Scheduler loop, Hop toLoop) {
    var follower = new Views(loop, current);
    onChange((_, _) -> toLoop.wake());
    loop.beforeEachTask(
        () -> {
          ClusterView latest = current;
          if (latest != follower.current) {
            loop.freshNanos();
            follower.accept(latest);
          }
        });
    return follower;
  }

  public ClusterView current() {
    return current;
  }

  /** The clock that a view's deadlines are on. */
  public long nowNanos() {
    return scheduler.nowNanos();
  }

  public void accept(ClusterView next) {
    ClusterView last = current;
    current = next;
    listeners.forEach(listener -> listener.accept(last, next));
  }

  /** Given the last view and the new one, at once. It should only note what there is to do. */
  public void onChange(BiConsumer<ClusterView, ClusterView> listener) {
    listeners.add(listener);
  }

  /** Told at once of each shard whose state has changed, by packed id. */
  public void onShardChange(LongConsumer listener) {
    onChange(
        (last, next) ->
            next.shards().forEachNotIn(last.shards(), (shard, _) -> listener.accept(shard)));
  }

  /** Told at once. */
  public void onHostsChange(Runnable listener) {
    onChange(
        (last, next) -> {
          if (!next.hosts().equals(last.hosts())) {
            listener.run();
          }
        });
  }

  /** Told at once. */
  public void onLeaderChange(Runnable listener) {
    onChange(
        (last, next) -> {
          if (!Objects.equals(next.leader(), last.leader())) {
            listener.run();
          }
        });
  }

  /** Told at once of each session that has ended. */
  public void onSessionEnd(LongConsumer listener) {
    onChange(
        (last, next) ->
            last.sessions()
                .byId()
                .forEachNotIn(
                    next.sessions().byId(),
                    (id, _) -> {
                      if (next.sessions().live(id) == null) {
                        listener.accept(id);
                      }
                    }));
  }

  /** Told at once of a new configuration, and soon of lists that have finished. */
  public void onListsChange(Runnable listener) {
    onChange(
        (last, next) -> {
          if (next.group().configuration().getVersion()
              != last.group().configuration().getVersion()) {
            listener.run();
          } else if (!next.group().hasSameLists(last.group())) {
            scheduler.soon(listener);
          }
        });
  }
}
