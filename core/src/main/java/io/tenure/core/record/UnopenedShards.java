package io.tenure.core.record;

import io.tenure.core.config.GroupMember;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.shard.Shards;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.ShardState;
import java.util.concurrent.TimeUnit;

/**
 * Answers a survey for a shard that has never had a primary, as in a cluster that cannot place its
 * class. Only a primary brings an object to its seat, so the controller's leader can say that
 * nothing has come.
 */
public final class UnopenedShards {
  private final Messenger messenger;
  private final Controller controller;
  private final GroupMember group;
  private final ConfigView configView;
  private final Shards shards;
  private final ShardMap map;

  public UnopenedShards(
      Messenger messenger,
      Controller controller,
      GroupMember group,
      ConfigView configView,
      Shards shards,
      ShardMap map) {
    this.messenger = messenger;
    this.controller = controller;
    this.group = group;
    this.configView = configView;
    this.shards = shards;
    this.map = map;
  }

  /** As far as this host knows. */
  boolean includes(ShardId shard) {
    ShardState state = map.state(shard);
    return state != null && Terms.neverHadOne(state) && controller.rebuild().pending() == null;
  }

  Async<ClusterAnswer> peek(ShardId shard, ClusterRequest request) {
    if (controller.leading()) {
      return controller.confirmLeadership().then(leading -> blanks(shard, request));
    }
    Address leader = controller.leader();
    if (leader == null || request.getForwarded()) {
      throw Refusals.unavailable(shards.whyUnavailable(shard));
    }
    return messenger.call(
        leader,
        request.toBuilder().setForwarded(true).build(),
        ClusterAnswer.class,
        TimeUnit.MILLISECONDS.toNanos(request.getTimeoutMs()));
  }

  private Async<ClusterAnswer> blanks(ShardId shard, ClusterRequest request) {
    if (request.getPeek().getSeatsCount() == 0) {
      return blank(shard, request.getSubject());
    }
    return Async.all(
            request.getPeek().getSeatsList().stream()
                .map(seat -> Refusals.outcome(() -> blank(shard, seat)))
                .toList())
        .map(outcomes -> ClusterAnswer.newBuilder().addAllOutcomes(outcomes).build());
  }

  /**
   * An inherited seat has its records elsewhere. A settled version stands in for {@link
   * ServedShard#pin}: the first primary will act under no earlier one.
   */
  private Async<ClusterAnswer> blank(ShardId shard, int seat) {
    if (!includes(shard) || !group.active() || !group.settled() || seat != configView.ownSeat()) {
      throw Refusals.unavailable(shards.whyUnavailable(shard));
    }
    return Async.of(ClusterAnswer.newBuilder().setVersion(configView.version()).build());
  }
}
