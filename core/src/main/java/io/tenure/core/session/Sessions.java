package io.tenure.core.session;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.ObjectClass;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The game servers' sessions in this cluster, from any of its hosts. */
public interface Sessions {
  /**
   * A live session.
   *
   * @param principal who opened it, by certificate; empty without TLS
   * @param standingTables a {@link #bit} for each class that had {@code survive: cluster} when it
   *     was opened, or in which it has no {@linkplain EarlyGrants early grant}
   * @param unmetTables one for each other class in which no sweep has met a grant of its. Both are
   *     empty if a release before 0.3.1 had a hand in its opening
   */
  record Session(long id, String label, String principal, long standingTables, long unmetTables) {
    static long bit(ObjectClass type) {
      return bit(type.getTable());
    }

    static long bit(int table) {
      return 1L << (table - 1);
    }

    Session metIn(int table) {
      return new Session(id, label, principal, standingTables, unmetTables & ~bit(table));
    }

    Session swept(long tables) {
      return new Session(
          id, label, principal, standingTables | (unmetTables & tables), unmetTables & ~tables);
    }

    /**
     * Whether every grant that this session has or gets in the class says that it needs standing.
     */
    public boolean alwaysNeedsStanding(ObjectClass type) {
      return type.getAlwaysSurvivedCluster() || (standingTables & bit(type)) != 0;
    }
  }

  Async<Lease> open(String label, String principal);

  Async<Lease> renew(long session, String principal);

  Async<Done> close(long session, String principal);

  /** Null if the session is dead, or newer than this host's table. */
  @Nullable Session live(long session);

  /** Completes, at once as a rule, when {@link #live} being null means dead for good. */
  Async<Done> catchUp(long session);

  /**
   * Whether a game server may still believe that it owns an object under one of those seats. A
   * recovered cluster has forgotten its sessions, so it says yes until they have been outwaited.
   */
  boolean mayHaveOwners(IntPredicate seat);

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
