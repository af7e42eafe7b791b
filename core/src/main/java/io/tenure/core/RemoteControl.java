package io.tenure.core;

import io.tenure.core.config.ChangeOutcome;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.GroupMember;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.view.Control;
import io.tenure.core.view.Views;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Control, as any thread reaches it. What that thread's own view answers sends no task. */
record RemoteControl(Views views, Hop hop, Node node, SessionCalls sessions) implements Control {
  @Override
  public Async<Done> catchUp(long position) {
    return views.current().position() >= position
        ? Async.DONE
        : hop.ask(() -> node.controller().catchUp(position));
  }

  @Override
  public Async<Done> catchUpWithLeader() {
    return hop.ask(() -> node.shards().map().catchUp());
  }

  @Override
  public Async<Done> catchUpWithGroup(long version) {
    return views.current().group().configuration().getVersion() >= version
        ? Async.DONE
        : hop.ask(() -> node.group().catchUp(version));
  }

  @Override
  public Async<Boolean> isLatest(long version) {
    return hop.ask(() -> node.group().isLatest(version));
  }

  @Override
  public Async<Done> contacted(Seat seat, Address contact, boolean answered) {
    return answered && views.current().group().reach().expectsAnswerFrom(seat, contact)
        ? Async.DONE
        : hop.ask(
            () -> {
              node.group().contacted(seat, contact, answered);
              return Async.DONE;
            });
  }

  @Override
  public void announce(List<Drained> facts) {
    hop.tell(() -> node.group().announce(facts));
  }

  @Override
  public void announceHeadway() {
    hop.tell(node.group()::announceHeadway);
  }

  @Override
  public void announceArchived(long version) {
    hop.tell(() -> node.group().announceArchived(version));
  }

  @Override
  public Async<Boolean> isSettled(long version) {
    GroupMember group = node.group();
    return hop.ask(
        () -> Async.of(group.settled() && group.configuration().getVersion() == version));
  }

  @Override
  public Async<BiPredicate<Seat, ObjectClass>> savers() {
    return hop.ask(() -> node.group().operator().savers());
  }

  @Override
  public Async<Configuration> change(ConfigChange change, long after, String author) {
    var request = new ChangeRequest(change, after, "", author, false);
    return hop.ask(() -> node.group().operator().change(request).map(ChangeOutcome::configuration));
  }

  @Override
  public Async<Done> checkDisks() {
    return hop.ask(node.group()::disksChecked);
  }

  @Override
  public void confirm(Refusal refusal, Consumer<Refusal> send) {
    if (refusal.restsOn().isEmpty()) {
      send.accept(refusal);
    } else {
      hop.tell(
          () -> node.group().confirm(refusal, sure -> hop.back().tell(() -> send.accept(sure))));
    }
  }

  record RemoteSessions(Hop hop, SessionCalls calls) implements SessionCalls {
    @Override
    public Async<Lease> open(String label, String principal) {
      return hop.ask(() -> calls.open(label, principal));
    }

    @Override
    public Async<Lease> renew(long session, String principal) {
      return hop.ask(() -> calls.renew(session, principal));
    }

    @Override
    public Async<Done> close(long session, String principal) {
      return hop.ask(() -> calls.close(session, principal));
    }

    @Override
    public Async<Done> catchUp(long session) {
      return hop.ask(() -> calls.catchUp(session));
    }

    @Override
    public void tellWanted(Tenancy tenancy) {
      hop.tell(() -> calls.tellWanted(tenancy));
    }

    @Override
    public void tellDoubted(Tenancy tenancy) {
      hop.tell(() -> calls.tellDoubted(tenancy));
    }

    @Override
    public Async<Done> revoke(Tenancy tenancy) {
      return hop.ask(() -> calls.revoke(tenancy));
    }

    @Override
    public Async<Boolean> dismiss(long session) {
      return hop.ask(() -> calls.dismiss(session));
    }

    @Override
    public Async<Done> noteOwners(int ofTable, List<Long> owners) {
      return hop.ask(() -> calls.noteOwners(ofTable, owners));
    }
  }
}
