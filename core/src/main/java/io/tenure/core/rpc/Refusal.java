package io.tenure.core.rpc;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.OptionalLong;

/** An expected failure, fit to show a client. Any other exception is a bug and stops the host. */
public final class Refusal extends RuntimeException {
  /** A message may quote its caller's input, and must still fit in a frame. */
  private static final int MAX_CHARACTERS = 8 << 10;

  private final Failure failure;
  private final OptionalLong restsOn;

  public Refusal(Failure failure) {
    this(failure, OptionalLong.empty());
  }

  private Refusal(Failure failure, OptionalLong restsOn) {
    super(failure.getMessage(), null, false, false);
    this.failure = failure;
    this.restsOn = restsOn;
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

  /**
   * Marks a final answer that holds only if this version of the configuration is the latest. The
   * gateway and the HTTP server find that out before they pass it on.
   */
  public Refusal restingOn(long version) {
    return new Refusal(failure, OptionalLong.of(version));
  }

  public OptionalLong restsOn() {
    return restsOn;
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
