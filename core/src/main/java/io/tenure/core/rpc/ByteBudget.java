package io.tenure.core.rpc;

import io.tenure.protocol.wire.ErrorCode;
import java.util.function.Supplier;

/**
 * Bounds the memory that open calls hold. A limit on their number is not enough, as one may carry
 * four megabytes. Small calls are not counted, so that large ones cannot crowd them out.
 */
public final class ByteBudget {
  private static final int SMALL_BYTES = 4 << 10;

  private final long limit;
  private final String what;
  private long held;

  /** {@code what} is for the refusal, such as "states to write". */
  public ByteBudget(int mebibytes, String what) {
    limit = (long) mebibytes << 20;
    this.what = what;
  }

  /** Holds the bytes until the work ends, or throws {@code OVERLOADED} without starting it. */
  public <T> Async<T> spend(int bytes, Supplier<Async<T>> work) {
    if (bytes <= SMALL_BYTES) {
      return work.get();
    }
    if (held + bytes > limit) {
      throw new Refusal(
          ErrorCode.OVERLOADED,
          "this host already holds its limit of " + (limit >> 20) + " MiB of " + what,
          200);
    }
    Async<T> result = work.get();
    held += bytes;
    result.always(() -> held -= bytes);
    return result;
  }
}
