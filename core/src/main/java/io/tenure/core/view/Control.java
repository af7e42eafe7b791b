package io.tenure.core.view;

import io.tenure.core.config.Operator;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * All that the code which serves shards may ask of its host's control. Each is a message: none
 * answers at once from control's state. A wait ends only once the view shows what it waited for.
 */
public interface Control {
  /** Completes once this host has applied the position, or is refused after a short while. */
  Async<Done> catchUp(long position);

  /** Completes once this host has all that was committed before the call. */
  Async<Done> catchUpWithLeader();

  /** Completes once this host has synced that configuration, or is refused after a short while. */
  Async<Done> catchUpWithGroup(long version);

  /** See {@link GroupMember#confirm}. */
  void confirm(Refusal refusal, Consumer<Refusal> send);

  /** See {@link GroupMember#isLatest}. */
  Async<Boolean> isLatest(long version);

  /** See {@link GroupMember#disksChecked}. It is needless once the view has no doubt. */
  Async<Done> checkDisks();

  /** Reports whether a call through a contact was answered, so that a silent one is passed over. */
  Async<Done> contacted(Seat seat, Address contact, boolean answered);

  /** Spreads the facts to every host, where each lasts until the configuration drops its list. */
  void announce(List<Drained> facts);

  SessionCalls sessions();

  /** See {@link GroupMember#settled}. */
  Async<Boolean> isSettled(long version);

  /** See {@link Operator#savers}. */
  Async<BiPredicate<Seat, ObjectClass>> savers();

  /** Changes the configuration that has that version. */
  Async<Configuration> change(ConfigChange change, long after, String author);

  /** On the controller's leader: tells every host that this cluster's handover is getting on. */
  void announceHeadway();

  /** Says that the archive has every change of this cluster, which was retired by that version. */
  void announceArchived(long version);
}
