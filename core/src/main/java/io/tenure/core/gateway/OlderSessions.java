package io.tenure.core.gateway;

import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;

/**
 * Refuses the claims of a live session whose cluster has taken a new seat. A client drops all that
 * it holds at {@code SESSION_EXPIRED}, so that is said only once the session can do nothing more.
 */
record OlderSessions(ConfigView configView) {
  boolean includes(long session) {
    Seat own = configView.group().seat();
    return own != null && Ids.seatOf(session) < own.getId();
  }

  /**
   * Whether the session's cluster was retired, and still has each of its grants in the class that
   * is not revoked. Only with standbys can a handover end while there is one.
   */
  boolean isRetiredWithItsGrants(long session, int table) {
    Seat seat = configView.seat(Ids.seatOf(session));
    return isRetired(seat)
        && (mayStillOwn(seat) || !configView.objectClass(table).getSurvivesCluster());
  }

  /** Unless it has its minute to save, the session is ended, so that its client opens another. */
  <T> Async<T> refuseClaim(long session) {
    Seat seat = configView.seat(Ids.seatOf(session));
    boolean retired = isRetired(seat);
    if (retired && mayStillOwn(seat)) {
      throw new Refusal(
          Failure.newBuilder()
              .setCode(ErrorCode.NOT_JOINED)
              .setMessage(
                  "cluster %s was retired after this session was opened; save, and open a new session"
                      .formatted(seat.getCluster()))
              .setNeedsNewSession(true)
              .build());
    }
    return Refusals.harmless(configView.control().sessions().dismiss(session))
        .map(
            ended -> {
              // All that a retired seat's sessions held is with its heir by now.
              throw ended || retired
                  ? Refusals.sessionExpired()
                  : new Refusal(
                      ErrorCode.UNAVAILABLE,
                      "this session is from before a change to its cluster, and is ending; save, and"
                          + " open a new session",
                      500);
            });
  }

  private boolean isRetired(Seat seat) {
    return seat.getHeir() != 0 && !configView.isOurs(seat.getHeir());
  }

  private boolean mayStillOwn(Seat seat) {
    return configView.unfinishedOfOurs().stream()
        .anyMatch(
            each ->
                each.chain().getTable() != ShardId.DIRECTORY
                    && each.chain().getSubject() == seat.getId()
                    && each.list().getHolderSince() == 0);
  }
}
