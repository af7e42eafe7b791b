package io.tenure.core;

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

/** Control, as the shard loop reaches it. What the loop's own view answers wakes no thread. */
record RemoteControl(Views views, Hop hop, Control control) implements Control {
  @Override
  public Async<Done> catchUp(long position) {
    return views.current().position() >= position
        ? Async.DONE
        : hop.ask(() -> control.catchUp(position));
  }

  @Override
  public Async<Done> catchUpWithLeader() {
    return hop.ask(control::catchUpWithLeader);
  }

  @Override
  public Async<Done> catchUpWithGroup(long version) {
    return views.current().group().configuration().getVersion() >= version
        ? Async.DONE
        : hop.ask(() -> control.catchUpWithGroup(version));
  }

  @Override
  public Async<Boolean> isLatest(long version) {
    return hop.ask(() -> control.isLatest(version));
  }

  @Override
  public Async<Done> contacted(Seat seat, Address contact, boolean answered) {
    return answered && views.current().group().reach().expectsAnswerFrom(seat, contact)
        ? Async.DONE
        : hop.ask(() -> control.contacted(seat, contact, answered));
  }

  @Override
  public void announce(List<Drained> facts) {
    hop.tell(() -> control.announce(facts));
  }

  @Override
  public void announceHeadway() {
    hop.tell(control::announceHeadway);
  }

  @Override
  public void announceArchived(long version) {
    hop.tell(() -> control.announceArchived(version));
  }

  @Override
  public Async<Boolean> isSettled(long version) {
    return hop.ask(() -> control.isSettled(version));
  }

  @Override
  public Async<BiPredicate<Seat, ObjectClass>> savers() {
    return hop.ask(control::savers);
  }

  @Override
  public Async<Configuration> change(ConfigChange change, long after, String author) {
    return hop.ask(() -> control.change(change, after, author));
  }

  @Override
  public Async<Done> checkDisks() {
    return hop.ask(control::checkDisks);
  }

  @Override
  public void confirm(Refusal refusal, Consumer<Refusal> send) {
    if (refusal.restsOn().isEmpty()) {
      send.accept(refusal);
    } else {
      hop.tell(() -> control.confirm(refusal, sure -> hop.back().tell(() -> send.accept(sure))));
    }
  }

  @Override
  public SessionCalls sessions() {
    return new RemoteSessions(hop, control.sessions());
  }

  private record RemoteSessions(Hop hop, SessionCalls calls) implements SessionCalls {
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
