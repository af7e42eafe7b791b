package io.tenure.client;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;

/** Why a client stopped owning an object that it had not released. */
public enum Loss {
  SESSION_ENDED(ErrorCode.SESSION_EXPIRED, "its session ended"),
  CLIENT_CLOSED(ErrorCode.SESSION_EXPIRED, "the client was closed"),
  STANDING_ENDED(ErrorCode.STALE_EPOCH, "its cluster was cut off or retired"),
  TAKEN(ErrorCode.STALE_EPOCH, "another claimant took it"),
  TAKEN_HERE(ErrorCode.STALE_EPOCH, "another claimant on this same client took it"),
  WRITE_UNKNOWN(ErrorCode.STALE_EPOCH, "it was given up while the outcome of a write was unknown");

  private final ErrorCode code;
  private final String cause;

  Loss(ErrorCode code, String cause) {
    this.code = code;
    this.cause = cause;
  }

  Failure failure(ObjectName name) {
    return Failures.of(code, name + " is no longer owned, as " + cause + "; activate it again");
  }
}
