package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.protocol.wire.ErrorCode;

/** What a failed step means for the client's call that it was part of. */
public final class Refusals {
  private Refusals() {}

  /** For a step that grants and writes nothing: if its outcome is unknown, the call's is not. */
  public static <T> Async<T> harmless(Async<T> step) {
    return step.recover(
        refusal ->
            Async.refused(
                refusal.code() == ErrorCode.UNKNOWN ? unavailable(refusal.reason()) : refusal));
  }

  public static Refusal unavailable(String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, why);
  }

  public static Refusal superseded() {
    return unavailable("the configuration changed meanwhile");
  }
}
