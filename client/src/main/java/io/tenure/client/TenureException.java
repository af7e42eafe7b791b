package io.tenure.client;

import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;

/** A call that failed. Unless the code is {@code UNKNOWN}, it granted and wrote nothing. */
public final class TenureException extends RuntimeException {
  private final Failure failure;

  public TenureException(Failure failure) {
    super(failure.getCode() + ": " + failure.getMessage());
    this.failure = failure;
  }

  public ErrorCode code() {
    return failure.getCode();
  }

  /** The details: with {@code OWNED}, the owner's label and cluster. */
  public Failure failure() {
    return failure;
  }
}
