package io.tenure.core;

import io.tenure.core.config.Group;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.view.Control;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.function.Consumer;

/** Control, as the shards that share its thread reach it. */
record LocalControl(Controller controller, Group group, ShardMap map, SessionCalls sessions)
    implements Control {
  @Override
  public Async<Done> catchUp(long position) {
    return controller.catchUp(position);
  }

  @Override
  public Async<Done> catchUpWithLeader() {
    return map.catchUp();
  }

  @Override
  public Async<Done> catchUpWithGroup(long version) {
    return group.catchUp(version);
  }

  @Override
  public Async<Boolean> isLatest(long version) {
    return group.isLatest(version);
  }

  @Override
  public void confirm(Refusal refusal, Consumer<Refusal> send) {
    group.confirm(refusal, send);
  }

  @Override
  public Async<Done> checkDisks() {
    return group.disksChecked();
  }

  @Override
  public void contacted(Seat seat, Address contact, boolean answered) {
    group.contacted(seat, contact, answered);
  }

  @Override
  public void announce(List<Drained> facts) {
    group.announce(facts);
  }

  @Override
  public void announceHeadway() {
    group.announceHeadway();
  }
}
