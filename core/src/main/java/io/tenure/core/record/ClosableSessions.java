package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.session.SessionCalls;
import io.tenure.core.session.Sessions;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import org.jspecify.annotations.Nullable;

/**
 * The sessions as game servers' calls meet them. During a restore none opens, renews or acts, so
 * each owner is told at its next call, and the restore goes on once all have run out.
 */
public record ClosableSessions(ConfigView configView) {
  public Async<Lease> open(String label, String principal) {
    // The session would be of the seat that the rebuild is about to end.
    if (configView.view().rebuilding()) {
      return Async.refused(
          Refusals.unavailable(
              "the cluster was just rebuilt, and has yet to open; see `tenure status`"));
    }
    return isClosed() ? Async.refused(Refusals.restoring()) : calls().open(label, principal);
  }

  public Async<Lease> renew(long session, String principal) {
    return isClosed() ? Async.refused(closed()) : calls().renew(session, principal);
  }

  public Async<Done> close(long session, String principal) {
    return calls().close(session, principal);
  }

  /** Null if the session is dead, or newer than this host's view. */
  public Sessions.@Nullable Session live(long session) {
    return isClosed() ? null : configView.view().sessions().live(session);
  }

  /** See {@link ConfigView#catchUpWithSession}. */
  public Async<Done> catchUp(long session) {
    return isClosed() ? Async.refused(closed()) : configView.catchUpWithSession(session);
  }

  /**
   * Other hosts may have opened already, and their new sessions have not ended. So it is once the
   * restore is loaded, and whenever this host is behind.
   */
  private Refusal closed() {
    return configView.group().configuration().getRestore().getLoaded()
        ? Refusals.restoring()
        : new Refusal(ErrorCode.SESSION_EXPIRED, "a restore has ended all sessions")
            .restingOn(configView.version());
  }

  private boolean isClosed() {
    return configView.group().configuration().hasRestore();
  }

  private SessionCalls calls() {
    return configView.control().sessions();
  }
}
