package io.tenure.core.view;

import io.tenure.core.config.GroupMember;
import io.tenure.core.config.GroupView;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.LongMap;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Scheduler;
import io.tenure.core.session.ClusterSessions;
import io.tenure.core.session.LiveSessions;
import io.tenure.core.wire.LayoutOrders;
import io.tenure.core.wire.ShardState;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Control's side of the cut: makes a view of each change. Its cost does not grow with the cluster.
 */
public final class ViewPublisher {
  private final Controller controller;
  private final Roster roster;
  private final Views views;
  private Supplier<LiveSessions> sessions = () -> LiveSessions.NONE;
  private Supplier<@Nullable GroupView> group = () -> null;
  private LongMap<ShardState> shards = LongMap.empty();
  private LongSupplier sealedBelow = () -> 0;
  private Set<String> setAside = Set.of();
  private LayoutOrders orders = LayoutOrders.getDefaultInstance();
  private Hints hints;

  public ViewPublisher(Scheduler scheduler, Controller controller, Roster roster) {
    this.controller = controller;
    this.roster = roster;
    hints = assembleHints();
    views = new Views(scheduler, assemble());
    controller.onAdvance(this::publish);
    controller.onGrace(this::reviewHints);
    controller.onLeadership(this::reviewHints);
    controller.onUpgrade(this::reviewHints);
    roster.onChange(this::reviewHints);
  }

  public Views views() {
    return views;
  }

  /** Must come before anything listens to the {@link #views}. */
  public void follow(GroupMember member, ClusterSessions table) {
    group = member::view;
    sessions = table::frozen;
    member.onViewChange(this::publish);
    publish();
  }

  public void followSeals(LongSupplier below) {
    sealedBelow = below;
  }

  /** It is shown once the whole entry has been applied. */
  public void put(long shard, @Nullable ShardState state) {
    shards = state == null ? shards.without(shard) : shards.with(shard, state);
  }

  public void putSetAside(Set<String> hosts) {
    setAside = hosts;
    reviewHints();
  }

  public void putOrders(LayoutOrders given) {
    orders = given;
    reviewHints();
  }

  public void publish() {
    if (!controller.isApplying()) {
      views.accept(assemble());
    }
  }

  private void reviewHints() {
    Hints next = assembleHints();
    if (!next.equals(hints)) {
      hints = next;
      publish();
    }
  }

  private Hints assembleHints() {
    return new Hints(
        controller.graceNanos(),
        controller.isCutOff(),
        controller.voters(),
        controller.relays(),
        setAside,
        orders);
  }

  private ClusterView assemble() {
    return new ClusterView(
        controller.clusterId(),
        controller.position(),
        controller.shardCount(),
        controller.leastRelease(),
        controller.leader(),
        controller.isLeftBehind(),
        controller.rebuild().pending() != null,
        roster.frozen(),
        shards,
        sealedBelow.getAsLong(),
        sessions.get(),
        hints,
        group.get());
  }
}
