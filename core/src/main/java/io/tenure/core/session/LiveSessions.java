package io.tenure.core.session;

import io.tenure.core.controller.LongMap;
import io.tenure.core.session.Sessions.Session;
import io.tenure.core.wire.Configuration;
import io.tenure.protocol.Ids;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions at one position of the controller's log. Immutable.
 *
 * @param recoveredAt the position of a recovery from before which leases may still run; otherwise 0
 */
public record LiveSessions(LongMap<Session> byId, long recoveredAt) {
  public static final LiveSessions NONE = new LiveSessions(LongMap.empty(), 0);

  /** Null if the session is dead, or newer than this table. */
  public @Nullable Session live(long session) {
    return byId.get(session);
  }

  public int count() {
    return byId.size();
  }

  /**
   * Whether a game server may still believe that it owns an object under one of those seats. A
   * recovered cluster has forgotten its sessions, so it says yes until they have been outwaited.
   */
  public boolean mayHaveOwners(IntPredicate seat) {
    return recoveredAt != 0
        || byId.values().stream().anyMatch(each -> seat.test(Ids.seatOf(each.id())));
  }

  /** Whether the id is certainly no position in the log of the cluster that has that id. */
  public static boolean isForeign(long session, Configuration configuration, long clusterId) {
    int seat = Ids.seatOf(session);
    return seat < 1
        || (seat <= configuration.getSeatsCount()
            && clusterId != 0
            && configuration.getSeats(seat - 1).getClusterId() != clusterId);
  }
}
