package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Response;

/** Failures that the client itself reports, and what each kind of failure allows. */
final class Failures {
  static final Failure CLOSED = of(ErrorCode.INVALID, "the client is closed");
  static final Failure CANCELLED = of(ErrorCode.INVALID, "the claim was cancelled");

  static final Failure NO_TRANSFERS_YET =
      of(
          ErrorCode.UNAVAILABLE,
          "letters, posts, looks and atomic writes begin once every host of the group runs release"
              + " 0.4.0; `tenure status` shows which do not");

  static final Failure NO_TAG =
      of(
          ErrorCode.UNAVAILABLE,
          "the tag is empty, as a look's is until every host of the group runs release 0.5.0;"
              + " `tenure status` shows which do not");

  private Failures() {}

  static Failure of(ErrorCode code, String message) {
    return Failure.newBuilder().setCode(code).setMessage(message).build();
  }

  static Response response(ErrorCode code, String message) {
    return response(of(code, message));
  }

  static Response response(Failure failure) {
    return Response.newBuilder().setFailure(failure).build();
  }

  static Failure tooLarge(ByteString state) {
    return of(ErrorCode.TOO_LARGE, "a state has at most 4 MiB, not " + state.size() + " B");
  }

  /**
   * A call is sent only once its lease says that the cluster knows it. So a host that does not has
   * left the cluster, and its word is no verdict.
   */
  static Failure asMeant(Failure ofHost) {
    return ofHost.getCode() == ErrorCode.INVALID
            && ofHost.getMessage().startsWith(Requests.UNKNOWN_CALL)
        ? of(
            ErrorCode.UNAVAILABLE,
            ofHost.getMessage() + "; stop it if it was removed or declared lost")
        : ofHost;
  }

  static boolean is(Response response, ErrorCode code) {
    return response.hasFailure() && response.getFailure().getCode() == code;
  }

  /** Whether the object is no more, and with it whatever an earlier activation did. */
  static boolean gone(Failure failure) {
    return failure.getCode() == ErrorCode.NOT_FOUND || failure.getCode() == ErrorCode.LOST;
  }

  /** What a call is told that was not sent, because the repeat of an earlier write failed so. */
  static Failure behindUnknownWrite(Failure last) {
    return last.toBuilder()
        .setCode(last.getCode() == ErrorCode.UNKNOWN ? ErrorCode.UNAVAILABLE : last.getCode())
        .setMessage("an earlier write is still of unknown outcome: " + last.getMessage())
        .build();
  }

  /** Whether a refusal of a call on a held object shows that the grant is void. */
  static boolean endsGrant(Failure failure) {
    ErrorCode code = failure.getCode();
    return code == ErrorCode.STALE_EPOCH
        || code == ErrorCode.SESSION_EXPIRED
        || code == ErrorCode.NOT_FOUND;
  }
}
