package io.tenure.core;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.controller.Controller;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.shard.ShardMap;
import io.tenure.core.view.Control;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Control, on its own thread. */
record LocalControl(Controller controller, GroupMember group, ShardMap map, SessionCalls sessions)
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
  public Async<Done> contacted(Seat seat, Address contact, boolean answered) {
    group.contacted(seat, contact, answered);
    return Async.DONE;
  }

  @Override
  public Async<Boolean> isSettled(long version) {
    return Async.of(group.settled() && group.configuration().getVersion() == version);
  }

  @Override
  public Async<BiPredicate<Seat, ObjectClass>> savers() {
    return group.operator().savers();
  }

  @Override
  public Async<Configuration> change(ConfigChange change, long after, String author) {
    return group
        .operator()
        .change(new ChangeRequest(change, after, "", author, false))
        .map(ChangeOutcome::configuration);
  }

  @Override
  public void announce(List<Drained> facts) {
    group.announce(facts);
  }

  @Override
  public void announceHeadway() {
    group.announceHeadway();
  }

  @Override
  public void announceArchived(long version) {
    group.announceArchived(version);
  }
}
