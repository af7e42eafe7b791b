package io.tenure.core.backup;

import io.tenure.core.config.Group;
import io.tenure.core.controller.Controller;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.Sessions;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import io.tenure.protocol.wire.Tenancy;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The sessions as game servers' calls meet them. During a restore none opens, renews or acts, so
 * each owner is told at its next call, and the restore goes on once all have run out.
 */
public record ClosableSessions(Sessions sessions, Group group, Controller controller)
    implements Sessions {
  @Override
  public Async<Lease> open(String label, String principal) {
    // The session would be of the seat that the rebuild is about to end.
    if (controller.rebuild().pending() != null) {
      return Async.refused(
          Refusals.unavailable(
              "the cluster was just rebuilt, and has yet to open; see `tenure status`"));
    }
    return isClosed() ? Async.refused(Refusals.restoring()) : sessions.open(label, principal);
  }

  @Override
  public Async<Lease> renew(long session, String principal) {
    return isClosed() ? Async.refused(closed()) : sessions.renew(session, principal);
  }

  @Override
  public @Nullable Session live(long session) {
    return isClosed() ? null : sessions.live(session);
  }

  @Override
  public Async<Done> close(long session, String principal) {
    return sessions.close(session, principal);
  }

  @Override
  public Async<Done> catchUp(long session) {
    return isClosed() ? Async.refused(closed()) : sessions.catchUp(session);
  }

  @Override
  public boolean mayHaveOwners(IntPredicate seat) {
    return sessions.mayHaveOwners(seat);
  }

  @Override
  public void onDeath(Runnable listener) {
    sessions.onDeath(listener);
  }

  @Override
  public void tellWanted(Tenancy tenancy) {
    sessions.tellWanted(tenancy);
  }

  @Override
  public void tellDoubted(Tenancy tenancy) {
    sessions.tellDoubted(tenancy);
  }

  @Override
  public Async<Done> revoke(Tenancy tenancy) {
    return sessions.revoke(tenancy);
  }

  /**
   * Other hosts may have opened already, and their new sessions have not ended. So it is once the
   * restore is loaded, and whenever this host is behind.
   */
  private Refusal closed() {
    return group.configuration().getRestore().getLoaded()
        ? Refusals.restoring()
        : new Refusal(ErrorCode.SESSION_EXPIRED, "a restore has ended all sessions")
            .restingOn(group.configuration().getVersion());
  }

  private boolean isClosed() {
    return group.configuration().hasRestore();
  }

  @Override
  public Async<Boolean> dismiss(long session) {
    return sessions.dismiss(session);
  }

  @Override
  public Async<Done> noteOwners(int ofTable, List<Long> owners) {
    return sessions.noteOwners(ofTable, owners);
  }
}
