package io.tenure.core.rpc;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;

/** An expected failure, fit to show a client. Any other exception is a bug and stops the host. */
public final class Refusal extends RuntimeException {
  /** A message may quote its caller's input, and must still fit in a frame. */
  private static final int MAX_CHARACTERS = 8 << 10;

  private final Failure failure;

  public Refusal(Failure failure) {
    super(failure.getMessage(), null, false, false);
    this.failure = failure;
  }

  public Refusal(ErrorCode code, String message) {
    this(code, message, 0);
  }

  public Refusal(ErrorCode code, String message, int retryAfterMs) {
    this(
        Failure.newBuilder()
            .setCode(code)
            .setMessage(
                message.length() > MAX_CHARACTERS
                    ? message.substring(0, MAX_CHARACTERS) + "..."
                    : message)
            .setRetryAfterMs(retryAfterMs)
            .build());
  }

  public Failure failure() {
    return failure;
  }

  public ErrorCode code() {
    return failure.getCode();
  }

  public String reason() {
    return failure.getMessage();
  }
}
