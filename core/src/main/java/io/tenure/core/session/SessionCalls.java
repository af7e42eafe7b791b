package io.tenure.core.session;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.util.List;

/** What any host can ask of its cluster's sessions. */
public interface SessionCalls {
  Async<Lease> open(String label, String principal);

  Async<Lease> renew(long session, String principal);

  Async<Done> close(long session, String principal);

  /** Completes, at once as a rule, when its not being live means that it is dead for good. */
  Async<Done> catchUp(long session);

  /** Puts the notice in the owner's next renewal, if it can. */
  void tellWanted(Tenancy tenancy);

  /**
   * The same for a notice that asks the session to release the grant only if it is not using it.
   */
  void tellDoubted(Tenancy tenancy);

  /** Completes once the owner must have stopped acting on the grant: it was told, or outwaited. */
  Async<Done> revoke(Tenancy tenancy);

  /**
   * Has the leader refuse a session's renewals, so that it ends with its lease. Ending it at once
   * would be safe only if its game server were certainly dead.
   *
   * @return whether it has ended
   */
  Async<Boolean> dismiss(long session);

  /** Completes once the controller knows that a sweep has met grants of these in the table. */
  Async<Done> noteOwners(int ofTable, List<Long> owners);
}
