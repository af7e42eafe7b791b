package io.tenure.core.session;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import org.jspecify.annotations.Nullable;

/** The game servers' sessions in this cluster, from any of its hosts. */
public interface Sessions {
  /**
   * A live session.
   *
   * @param principal who opened it, by certificate; empty without TLS
   */
  record Session(long id, String label, String principal) {}

  Async<Lease> open(String label, String principal);

  Async<Lease> renew(long session, String principal);

  Async<Done> close(long session, String principal);

  /** Null if the session is dead, or newer than this host's table. */
  @Nullable Session live(long session);

  /** Completes, at once as a rule, when {@link #live} being null means dead for good. */
  Async<Done> catchUp(long session);

  /** Called after sessions have died. */
  void onDeath(Runnable listener);

  /** Puts the notice in the owner's next renewal, if it can. */
  void tellWanted(Tenancy tenancy);

  /**
   * The same for a notice that asks the session to release the grant only if it is not using it.
   */
  void tellDoubted(Tenancy tenancy);

  /** Completes once the owner must have stopped acting on the grant: it was told, or outwaited. */
  Async<Done> revoke(Tenancy tenancy);
}
