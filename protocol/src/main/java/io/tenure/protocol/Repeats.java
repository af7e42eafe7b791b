package io.tenure.protocol;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;

/** Which failures are worth a repeat, and what the failure of a repeat may be said to prove. */
public final class Repeats {
  private Repeats() {}

  /** A refusal says nothing about an earlier attempt that went unanswered. */
  public static Failure afterUnknown(Failure last) {
    if (last.getCode() == ErrorCode.UNKNOWN) {
      return last;
    }
    return last.toBuilder()
        .setCode(ErrorCode.UNKNOWN)
        .setMessage(
            "an attempt may have taken effect; the last got "
                + last.getCode()
                + ": "
                + last.getMessage())
        .build();
  }

  /** Whether the same request may soon fare better. */
  public static boolean passing(Failure failure) {
    ErrorCode code = failure.getCode();
    return code == ErrorCode.UNKNOWN
        || code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.OVERLOADED;
  }

  /** Whether the host expects the class's rules to be met again. */
  public static boolean mending(Failure failure) {
    return failure.getCode() == ErrorCode.RULES_UNMET && failure.getRetryAfterMs() > 0;
  }

  /**
   * Any post may repeat one that was delivered, even by another process. So only a verdict on the
   * post itself or on its receiver is reported as a refusal.
   */
  public static Failure ofPost(Failure last) {
    return isVerdict(last) ? last : afterUnknown(last);
  }

  /** Whether it is about the request or its object, so that no repeat will fare better. */
  public static boolean isVerdict(Failure failure) {
    return switch (failure.getCode()) {
      case INVALID, TOO_LARGE, FORBIDDEN, FULL, TOO_OLD, NOT_FOUND, LOST -> true;
      default -> false;
    };
  }
}
