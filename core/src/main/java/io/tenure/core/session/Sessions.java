package io.tenure.core.session;

import io.tenure.core.wire.ObjectClass;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The game servers' sessions in this cluster, from any of its hosts. */
public interface Sessions extends SessionCalls {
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
    /** Rights may follow a principal's role and name, and a renewed certificate may have others. */
    public boolean belongsTo(String caller) {
      int name = principal.indexOf(':') + 1;
      int rights = principal.indexOf(':', name) + 1;
      return rights == 0 ? principal.equals(caller) : principal.regionMatches(0, caller, 0, rights);
    }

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

  /** Null if the session is dead, or newer than this host's table. */
  @Nullable Session live(long session);

  /**
   * Whether a game server may still believe that it owns an object under one of those seats. A
   * recovered cluster has forgotten its sessions, so it says yes until they have been outwaited.
   */
  boolean mayHaveOwners(IntPredicate seat);
}
