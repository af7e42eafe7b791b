package io.tenure.core.record;

import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterOutcome;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/** The refusals that several protocols share. */
public final class Refusals {
  /** An owner's call has met an envelope, and is to be made again by those who know them. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // A refusal has no stack trace.
  public static final Refusal WRAPPED = unavailable("the object has letters or open tickets");

  private Refusals() {}

  /** For a step that grants and writes nothing: if its outcome is unknown, the call's is not. */
  public static <T> Async<T> harmless(Async<T> step) {
    return step.recover(
        refusal ->
            Async.refused(
                refusal.code() == ErrorCode.UNKNOWN ? unavailable(refusal.reason()) : refusal));
  }

  /** The result of one of several steps that share an answer. It is never refused. */
  public static Async<ClusterOutcome> outcome(Supplier<Async<ClusterAnswer>> step) {
    return harmless(Async.attempt(step))
        .handle(
            answer -> Async.of(ClusterOutcome.newBuilder().setAnswer(answer).build()),
            refusal -> Async.of(ClusterOutcome.newBuilder().setFailure(refusal.failure()).build()));
  }

  public static void checkId(String id) {
    if (id.isEmpty()) {
      throw new Refusal(ErrorCode.INVALID, "an object's id may not be empty");
    }
    if (!Ids.isUnicode(id)) {
      throw new Refusal(ErrorCode.INVALID, Ids.NOT_UNICODE);
    }
    if (id.length() * 3 > Limits.ID_BYTES
        && id.getBytes(StandardCharsets.UTF_8).length > Limits.ID_BYTES) {
      throw new Refusal(
          ErrorCode.TOO_LARGE, "an object's id is at most " + Limits.ID_BYTES + " bytes of UTF-8");
    }
  }

  public static void checkState(int bytes) {
    if (bytes > Limits.STATE_BYTES) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a state is at most " + Limits.STATE_BYTES + " bytes");
    }
  }

  /**
   * This host has no dealings with a cluster that was left behind, but one of 0.4.1 could pass an
   * envelope on to it. That would show it as the state, and drop it at the next write.
   */
  public static void requireEnvelopes(ConfigView configView) {
    if (!configView.groupRuns(Release.V0_4)) {
      throw unavailable(
          "letters, posts, looks and atomic writes begin once every host of the group runs release"
              + " 0.4.0; `tenure status` shows which do not");
    }
  }

  public static Refusal unavailable(String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, why);
  }

  public static Refusal sessionExpired() {
    return new Refusal(
        ErrorCode.SESSION_EXPIRED,
        "the session has ended, or is not of this cluster; open another");
  }

  public static Refusal notFound() {
    return new Refusal(ErrorCode.NOT_FOUND, "there is no such object");
  }

  public static Refusal lost() {
    return new Refusal(
        ErrorCode.LOST,
        "the object was lost with a cluster or shard that was given up; acceptLoss starts it again, empty");
  }

  public static Refusal onItsWay() {
    return unavailable("the object is on its way between clusters");
  }

  public static Refusal restoring() {
    return new Refusal(
        ErrorCode.UNAVAILABLE, "the group is closed while a backup is being restored", 500);
  }

  public static Refusal superseded() {
    return unavailable("the configuration changed meanwhile");
  }
}
