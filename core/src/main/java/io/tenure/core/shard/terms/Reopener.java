package io.tenure.core.shard.terms;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.wire.LostShards;
import io.tenure.core.wire.ShardGivenUp;
import io.tenure.core.wire.ShardLoss;
import io.tenure.core.wire.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * On the controller's leader: has each shard that the configuration gave up start again, empty, and
 * releases those that were closed for a version that did not.
 */
public final class Reopener {
  private static final long RETRY_NANOS = Duration.ofMillis(200).toNanos();

  private final Scheduler scheduler;
  private final Controller controller;
  private final GroupMember group;
  private final ShardMap map;
  private boolean committing;

  public Reopener(Scheduler scheduler, Controller controller, GroupMember group, ShardMap map) {
    this.scheduler = scheduler;
    this.controller = controller;
    this.group = group;
    this.map = map;
  }

  public void listen() {
    group.onChange(this::review);
    controller.onLeadership(this::review);
    map.onChange(
        shards -> {
          if (shards.stream().map(map::state).anyMatch(this::isClosedInVain)) {
            scheduler.soon(this::review);
          }
        });
  }

  private void review() {
    if (committing || !controller.leading()) {
      return;
    }
    var due = new ArrayList<ShardGivenUp>();
    for (ShardLoss loss : group.configuration().getLossesList()) {
      for (LostShards lost : loss.getTablesList()) {
        for (int index : lost.getIndexesList()) {
          var shard = new ShardId(lost.getTable(), index);
          ShardState state = map.state(shard);
          if (loss.getClusterId() == controller.clusterId()
              && state != null
              && state.getGivenUpIn() < loss.getVersion()) {
            due.add(
                ShardGivenUp.newBuilder()
                    .setShard(shard.packed())
                    .setVersion(loss.getVersion())
                    .addAllRuined(ruined(lost, index))
                    .build());
          }
        }
      }
    }
    if (!due.isEmpty()) {
      await(map.giveUp(due));
    } else if (map.states().stream().anyMatch(this::isClosedInVain)) {
      await(map.noteDecided(group.configuration().getVersion()));
    }
  }

  private static List<Long> ruined(LostShards lost, int index) {
    return lost.getRuinedList().stream()
        .filter(each -> each.getIndex() == index)
        .flatMap(each -> each.getPositionsList().stream())
        .toList();
  }

  private boolean isClosedInVain(@Nullable ShardState state) {
    return state != null
        && state.getClosedFor() != 0
        && state.getClosedFor() <= group.configuration().getVersion();
  }

  private void await(Async<Done> commit) {
    committing = true;
    commit.always(() -> scheduler.after(RETRY_NANOS, this::reviewAgain));
  }

  private void reviewAgain() {
    committing = false;
    review();
  }
}
