package io.tenure.host.http;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import org.jspecify.annotations.Nullable;

/** The body of every answer with a 4xx or 5xx status. */
public record Problem(
    ErrorCode error,
    String message,
    @Nullable Integer retryAfterMs,
    @Nullable String ownerLabel,
    @Nullable String ownerCluster,
    @Nullable String position) {

  public static Problem of(Failure failure) {
    boolean owned = failure.getCode() == ErrorCode.OWNED;
    return new Problem(
        failure.getCode(),
        failure.getMessage(),
        failure.getRetryAfterMs() > 0 ? failure.getRetryAfterMs() : null,
        owned ? failure.getOwnerLabel() : null,
        owned ? failure.getOwnerCluster() : null,
        failure.getPosition() > 0 ? Long.toString(failure.getPosition()) : null);
  }

  int status() {
    return switch (error) {
      case INVALID -> 400;
      case FORBIDDEN -> 403;
      case NOT_FOUND -> 404;
      case OWNED,
          STALE_EPOCH,
          WRONG_VERSION,
          CHANGE_PENDING,
          MIXED_CHANGE,
          CONFLICT,
          FULL,
          TOO_OLD,
          NOT_EMPTY ->
          409;
      case SESSION_EXPIRED, LOST -> 410;
      case TOO_LARGE -> 413;
      case OVERLOADED -> 429;
      case NOT_JOINED, UNAVAILABLE, STRANDED, RULES_UNMET -> 503;
      case UNKNOWN, UNRECOGNIZED -> 504;
    };
  }
}
